//! The blobs written most recently, within budgets of bytes.
//!
//! Long blobs have a budget of their own, so that they push out no short proof and no short batch.

use std::ops::Range;

use bytes::Bytes;
use coppice_proof::Digest;
use lru::LruCache;

use super::clamp;
use crate::disk::UNCACHED_BYTES;

const SHORT_BUDGET_BYTES: usize = 32 << 20;
/// The page cache keeps no long blob. Most are read within seconds, or never.
const LONG_BUDGET_BYTES: usize = 192 << 20;
/// One huge batch must not push everything else out.
const LONGEST_BYTES: usize = 8 << 20;
/// A final proof may have the first bytes of every proof, and each would cost a read of the disk.
const HEAD_BYTES: usize = 384;
/// The heads of 8 GB of proofs of 250 kB.
const HEAD_BUDGET_BYTES: usize = 16 << 20;
/// What an entry costs besides its bytes.
const OVERHEAD_BYTES: usize = 128;

pub(super) struct Cache {
    short: Lru,
    long: Lru,
    /// The first bytes of long blobs.
    heads: Lru,
}

impl Cache {
    pub(super) fn new() -> Self {
        let budgets = [SHORT_BUDGET_BYTES, std::env::var("X_CACHE").map_or(LONG_BUDGET_BYTES, |it| it.parse::<usize>().unwrap() << 20), HEAD_BUDGET_BYTES];
        let [short, long, heads] =
            budgets.map(|budget| Lru { blobs: LruCache::unbounded(), used: 0, budget });
        Self { short, long, heads }
    }

    /// As much of `range` as the blob has.
    pub(super) fn get(&mut self, digest: &Digest, range: &Range<usize>) -> Option<Bytes> {
        let is_head = (1..=HEAD_BYTES).contains(&range.end);
        let head = is_head.then(|| self.heads.blobs.peek(digest)).flatten();
        let bytes = head
            .or_else(|| self.short.blobs.get(digest))
            .or_else(|| self.long.blobs.get(digest))?;
        Some(bytes.slice(clamp(range, bytes.len())))
    }

    pub(super) fn remove(&mut self, digest: &Digest) {
        [&mut self.short, &mut self.long, &mut self.heads]
            .into_iter()
            .for_each(|it| it.remove(digest));
    }

    pub(super) fn insert(&mut self, digest: Digest, bytes: &Bytes) {
        // A few bytes are often a slice of a long buffer, all of which they would keep alive.
        if bytes.len() < UNCACHED_BYTES {
            return self.short.insert(digest, || Bytes::copy_from_slice(bytes));
        }
        self.heads.insert(digest, || Bytes::copy_from_slice(&bytes[..HEAD_BYTES]));
        if bytes.len() <= LONGEST_BYTES {
            self.long.insert(digest, || bytes.clone());
        }
    }
}

struct Lru {
    blobs: LruCache<Digest, Bytes>,
    used: usize,
    budget: usize,
}

impl Lru {
    fn remove(&mut self, digest: &Digest) {
        if let Some(bytes) = self.blobs.pop(digest) {
            self.used -= bytes.len() + OVERHEAD_BYTES;
        }
    }

    fn insert(&mut self, digest: Digest, bytes: impl FnOnce() -> Bytes) {
        if !self.blobs.contains(&digest) {
            self.used += self.blobs.get_or_insert(digest, bytes).len() + OVERHEAD_BYTES;
        }
        while self.used > self.budget {
            let (&oldest, _) = self.blobs.peek_lru().expect("only entries use the budget");
            self.remove(&oldest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blobs::WHOLE;

    #[test]
    fn long_blobs_push_out_only_each_other_and_leave_their_heads() {
        let (mut cache, digest) = (Cache::new(), |number: u8| Digest::of(&[number]));
        let long = Bytes::from_iter((0..LONGEST_BYTES).map(|place| place as u8));
        cache.insert(digest(0), &Bytes::from_static(b"short"));
        (1..=25).for_each(|number| cache.insert(digest(number), &long));

        assert_eq!(cache.get(&digest(0), &WHOLE).unwrap(), "short");
        assert!(cache.get(&digest(25), &WHOLE).unwrap() == long);
        assert_eq!(cache.get(&digest(1), &(7..HEAD_BYTES)), Some(long.slice(7..HEAD_BYTES)));
        assert_eq!(cache.get(&digest(1), &(0..HEAD_BYTES + 1)), None);
    }
}
