//! The leaders that the application has complained of. No I/O.

use std::collections::VecDeque;

use tokio::time::Instant;

use crate::NodeId;
use crate::timeouts::SUSPICION;

/// Each suspect and when it was last named, the latest first.
#[derive(Default)]
pub(super) struct Suspects(VecDeque<(NodeId, Instant)>);

impl Suspects {
    /// Only a minority of the `voters` can be faulty, so older suspects beyond that are dropped.
    /// That always leaves a majority to choose a leader from.
    pub(super) fn add(&mut self, suspect: NodeId, voters: usize, now: Instant) {
        self.remove(suspect);
        self.0.push_front((suspect, now));
        self.0.truncate((voters.saturating_sub(1) / 2).max(1));
    }

    pub(super) fn remove(&mut self, suspect: NodeId) {
        self.0.retain(|(id, _)| *id != suspect);
    }

    pub(super) fn contains(&self, node: NodeId, now: Instant) -> bool {
        self.0.iter().any(|&(id, named_at)| id == node && now < named_at + SUSPICION)
    }
}
