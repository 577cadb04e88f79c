//! Long blobs that wait in memory for their one reader.
//!
//! A proof is read once, by its merge's prover, and from one holder of three. That read comes seconds
//! later, long after a cache of recent blobs has lost it, and on a busy disk it takes the place of a
//! write. So the holder that readers ask first keeps it until it is read. When the budget is used up,
//! new blobs are left out: the oldest are the next to be read.

use std::collections::HashMap;

use bytes::Bytes;
use coppice_proof::Digest;

/// At 250 kB, about three seconds' worth for one of five coordinators on a saturated machine.
const BUDGET_BYTES: usize = 384 << 20;
/// A few huge witnesses must not keep everything else out.
const LONGEST_BYTES: usize = BUDGET_BYTES / 32;

#[derive(Default)]
pub(super) struct Unread {
    /// Nothing depends on this map's order.
    blobs: HashMap<Digest, Bytes>,
    used: usize,
}

impl Unread {
    pub(super) fn get(&self, digest: &Digest) -> Option<Bytes> {
        self.blobs.get(digest).cloned()
    }

    pub(super) fn insert(&mut self, digest: Digest, bytes: Bytes) {
        let length = bytes.len();
        if length <= LONGEST_BYTES
            && self.used + length <= BUDGET_BYTES
            && self.blobs.insert(digest, bytes).is_none()
        {
            self.used += length;
        }
    }

    pub(super) fn remove(&mut self, digest: &Digest) {
        self.used -= self.blobs.remove(digest).map_or(0, |bytes| bytes.len());
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(&Digest) -> bool) {
        let gone = self.blobs.extract_if(|digest, _| !is_kept(digest));
        self.used -= gone.map(|(_, bytes)| bytes.len()).sum::<usize>();
    }
}
