//! Blobs that are in use: no sweep takes them, and an upload's bytes wait here until they are synced.

use std::collections::HashMap;
use std::sync::Arc;

use coppice_proof::Digest;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{Content, index::Index};

/// Nothing depends on this map's order.
#[derive(Default)]
pub(super) struct Pins(HashMap<Digest, Pinned>);

#[derive(Default)]
struct Pinned {
    count: usize,
    /// With the signal that they have been synced.
    staged: Option<(Content, CancellationToken)>,
}

impl Pins {
    pub(super) fn digests(&self) -> Vec<Digest> {
        self.0.keys().copied().collect()
    }

    pub(super) fn staged(&self, digest: &Digest) -> Option<&Content> {
        Some(&self.0.get(digest)?.staged.as_ref()?.0)
    }

    /// Lets go of the bytes of a blob that has been synced.
    pub(super) fn unstage(&mut self, digest: &Digest) {
        if let Some((_, synced)) = self.0.get_mut(digest).and_then(|pinned| pinned.staged.take()) {
            synced.cancel();
        }
    }
}

/// Keeps a blob from being swept, until it is dropped.
pub struct Pin {
    index: Arc<Mutex<Index>>,
    digest: Digest,
    synced: Option<CancellationToken>,
}

impl Pin {
    pub(super) fn new(index: Arc<Mutex<Index>>, digest: Digest, content: Option<Content>) -> Pin {
        let mut locked = index.lock();
        let pinned = locked.pins.0.entry(digest).or_default();
        pinned.count += 1;
        let synced = content.map(|content| {
            pinned.staged.get_or_insert_with(|| (content, CancellationToken::new())).1.clone()
        });
        drop(locked);
        Pin { index, digest, synced }
    }

    /// Waits until this pin keeps no bytes in memory.
    pub async fn unstaged(&self) {
        if let Some(synced) = &self.synced {
            synced.cancelled().await;
        }
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let pins = &mut self.index.lock().pins.0;
        let pinned = pins.get_mut(&self.digest).expect("a pin is counted");
        pinned.count -= 1;
        if pinned.count == 0 {
            pins.remove(&self.digest);
        }
    }
}
