//! Blobs that match their digests, and are so far only in memory.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use coppice_proof::{Address, Digest};
use tokio::sync::{Mutex, SetOnce};
use tokio::time::Instant;

use crate::blobs::Content;

/// How long a blob waits to be stored or read. A gateway waits no longer for a verdict.
pub(crate) const LIFETIME: Duration = Duration::from_secs(30);
/// The memory for the blobs of one sender. An honest gateway has at most half as much in one lane.
const BYTES_PER_SENDER: u64 = 256 << 20;

/// Keeps a blob in a worker's memory until it is dropped.
#[derive(Clone)]
pub struct Staged(pub(crate) Arc<Slot>);

#[derive(Default)]
pub(crate) struct Slot {
    pub(crate) content: SetOnce<Content>,
    /// Held during a pull, so that a blob which many want is pulled once.
    pub(crate) pulling: Mutex<()>,
}

/// The coordinator whose worker pushed a blob, or nothing if this worker's coordinator asked for it.
type Sender = Option<Address>;

#[derive(Default)]
pub(crate) struct Staging {
    slots: BTreeMap<Digest, Weak<Slot>>,
    /// The blobs for which no call holds a [`Staged`].
    parked: BTreeMap<Digest, Parked>,
    parked_bytes: BTreeMap<Sender, u64>,
}

struct Parked {
    sender: Sender,
    since: Instant,
    bytes: u64,
    _slot: Staged,
}

impl Staging {
    /// The place where the blob with this digest is, or will be.
    pub(crate) fn slot(&mut self, digest: Digest) -> Staged {
        let known = self.slots.entry(digest).or_default();
        let slot = known.upgrade().unwrap_or_default();
        *known = Arc::downgrade(&slot);
        Staged(slot)
    }

    pub(crate) fn get(&self, digest: &Digest) -> Option<Content> {
        self.slots.get(digest)?.upgrade()?.content.get().cloned()
    }

    pub(crate) fn stage(&mut self, content: Content) -> Staged {
        let slot = self.slot(content.blob().digest);
        let _is_a_copy = slot.0.content.set(content);
        slot
    }

    /// Stages a blob for its [`LIFETIME`]. A sender that overruns its memory loses its own oldest blobs.
    pub(crate) fn park(&mut self, sender: Sender, content: Content) {
        let (blob, _slot) = (content.blob(), self.stage(content));
        self.release(&blob.digest);
        // What an entry costs besides its bytes bounds the number of entries.
        let bytes = blob.size.max(8 << 10);
        while self.parked_bytes.get(&sender).is_some_and(|taken| taken + bytes > BYTES_PER_SENDER) {
            let own = self.parked.iter().filter(|(_, it)| it.sender == sender);
            let Some((&oldest, _)) = own.min_by_key(|(_, it)| it.since) else { break };
            self.release(&oldest);
        }
        *self.parked_bytes.entry(sender).or_default() += bytes;
        self.parked.insert(blob.digest, Parked { sender, since: Instant::now(), bytes, _slot });
    }

    /// Ends the lifetime of a parked blob.
    pub(crate) fn release(&mut self, digest: &Digest) {
        if let Some(Parked { sender, bytes, .. }) = self.parked.remove(digest) {
            self.parked_bytes.entry(sender).and_modify(|taken| *taken -= bytes);
        }
    }

    pub(crate) fn expire(&mut self) {
        let old = self.parked.iter().filter(|(_, it)| it.since.elapsed() >= LIFETIME);
        Vec::from_iter(old.map(|(digest, _)| *digest)).iter().for_each(|it| self.release(it));
        self.slots.retain(|_, slot| slot.strong_count() > 0);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_sender_that_floods_loses_only_its_own_blobs_and_none_stays_for_ever() {
        let bytes = Bytes::from(vec![0; BYTES_PER_SENDER as usize / 4]);
        let digest = |number: u8| Digest::of(&[number]);
        let mut staging = Staging::default();
        for number in 0..7 {
            let sender = Address([number.min(1); 20]);
            staging.park(Some(sender), Content::with_digest(digest(number), bytes.clone()));
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        let staged =
            |it: &Staging| Vec::from_iter((0..7).filter(|n| it.get(&digest(*n)).is_some()));
        assert_eq!(staged(&staging), [0, 3, 4, 5, 6]);

        let _in_use = staging.slot(digest(4));
        tokio::time::advance(LIFETIME).await;
        staging.expire();
        assert_eq!(staged(&staging), [4]);
    }
}
