//! The blobs used most recently, within a budget of bytes.

use bytes::Bytes;
use coppice_proof::Digest;
use lru::LruCache;

const BUDGET_BYTES: usize = 32 << 20;
/// One huge batch must not push everything else out.
const LONGEST_BYTES: usize = BUDGET_BYTES / 4;
/// What an entry costs besides its bytes.
const OVERHEAD_BYTES: usize = 128;
/// A short blob is often a slice of a long network buffer, all of which it would keep alive.
const COPY_BELOW_BYTES: usize = 64 << 10;

pub(super) struct Cache {
    blobs: LruCache<Digest, Bytes>,
    used: usize,
}

impl Cache {
    pub(super) fn new() -> Self {
        Self { blobs: LruCache::unbounded(), used: 0 }
    }

    pub(super) fn get(&mut self, digest: &Digest) -> Option<Bytes> {
        self.blobs.get(digest).cloned()
    }

    pub(super) fn remove(&mut self, digest: &Digest) {
        if let Some(bytes) = self.blobs.pop(digest) {
            self.used -= bytes.len() + OVERHEAD_BYTES;
        }
    }

    pub(super) fn insert(&mut self, digest: Digest, bytes: &Bytes) {
        if bytes.len() > LONGEST_BYTES || self.blobs.contains(&digest) {
            return;
        }
        let is_short = bytes.len() < COPY_BELOW_BYTES;
        self.blobs
            .put(digest, if is_short { Bytes::copy_from_slice(bytes) } else { bytes.clone() });
        self.used += bytes.len() + OVERHEAD_BYTES;
        while self.used > BUDGET_BYTES {
            let (&oldest, _) = self.blobs.peek_lru().expect("only entries use the budget");
            self.remove(&oldest);
        }
    }
}
