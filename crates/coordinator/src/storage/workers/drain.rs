//! When a draining worker may go, and its disk be deleted.
//!
//! A worker ends its drain once a few sweeps in a row find nothing there. Only its coordinator knows
//! all that is needed. So that decides, on its own evidence, and a sweep is its leave to go:
//!
//! 1. From the moment that it hears of the drain, it counts no new copy on that worker.
//! 2. Repair moves every blob that has its place there, whatever needs that blob.
//! 3. It sends no sweep while any is left, or while it lacks anything: what has no known place may be there.

use std::collections::BTreeSet;

use coppice_market::Blob;
use coppice_worker::Abstention;

use super::{State, WorkerHandle, Workers};

impl WorkerHandle {
    /// Fails if the worker drains. Asked under the lock that notes a copy, so no leave comes in between.
    pub(super) fn stays(&self) -> Result<(), Abstention> {
        let drains = self.is_remote() && self.worker.status().is_draining;
        if drains { Err(Abstention::Unreachable) } else { Ok(()) }
    }
}

impl State {
    /// Whether no blob has its place on this worker, and none is without a place.
    pub(super) fn can_do_without(&self, number: u64) -> bool {
        self.lost.is_empty() && !self.places.values().any(|it| it.is_synced && it.number == number)
    }
}

impl Workers {
    /// The numbers of the workers that drain.
    pub(super) fn draining(&self) -> BTreeSet<u64> {
        let draining = self.remote().filter(|(_, status)| status.is_draining);
        draining.filter_map(|(at, _)| at.number).collect()
    }

    /// The blobs whose place is on a draining worker.
    pub(in crate::storage) fn leaving(&self) -> Vec<Blob> {
        let (draining, state) = (self.draining(), self.state.lock());
        let there =
            state.places.iter().filter(|(_, it)| it.is_synced && draining.contains(&it.number));
        there.map(|(&digest, place)| Blob { digest, size: place.size }).collect()
    }
}
