//! What this node's disk has space for, given what the market has promised.

use coppice_market::{Blob, Copies, Footprint, Market, Space};

use super::Replica;
use crate::storage::{Gauge, Threshold, Workers};

/// The bytes that are left for new batches and orders.
pub(crate) fn spare_bytes(workers: &Workers, market: &Market) -> Footprint {
    workers.spare(market.space_reserved())
}

/// Tells the `workers` what the market expects, and gives the state that this node reports in return.
pub(crate) fn space(workers: &Workers, market: &Market) -> Space {
    workers.note_reserved(market.space_reserved(), market.space() < Space::Ample);
    if workers.built_in.gauge.is_below(Threshold::Blobs) {
        Space::Full
    } else if spare_bytes(workers, market).all == 0 {
        Space::Short
    } else {
        Space::Ample
    }
}

impl Replica {
    /// The blobs of open work that this node must have: on its own disk, and on any of its workers.
    pub(crate) fn blobs_to_hold(&self, market: &Market) -> (Vec<Blob>, Vec<Blob>) {
        let (mut own_disk, mut placed) = (Vec::new(), Vec::new());
        let holds = market.membership().holder_test(self.own);
        for (blob, copies) in market.copies_of_open_blobs() {
            match copies {
                Copies::Everywhere => own_disk.push(blob),
                Copies::Majority(holders) => placed.extend(holds(holders).then_some(blob)),
            }
        }
        (own_disk, placed)
    }

    /// The state that the market last heard of from this node.
    fn reported_space(&self, market: &Market) -> Space {
        market.coordinator(self.own).unwrap_or_default().workload.space
    }

    /// Whether to leave an entry's history to the others, and copy it from them later. Those who
    /// may do so are named by the market's state at that entry, so they are always a minority.
    pub(super) fn skips_history(&self, gauge: &Gauge, market: &Market) -> bool {
        gauge.is_below(Threshold::History)
            && self.reported_space(market) == Space::Full
            && market.space() > Space::Full
    }
}
