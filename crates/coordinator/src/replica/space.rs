//! What this node's disk has space for, given what the market has promised.

use coppice_market::{Market, Reserved, Space};
use coppice_proof::scale;

use super::Replica;
use crate::storage::{Gauge, Storage, Watermark};

/// The bytes that are left for new batches and orders, on each kind of disk.
#[derive(Clone, Copy)]
pub(crate) struct Spare {
    own: u64,
    /// If there are remote workers.
    on_workers: Option<u64>,
}

impl Spare {
    pub(crate) fn of(storage: &Storage, market: &Market) -> Spare {
        Spare::beyond(market.space_reserved(), storage)
    }

    fn beyond(reserved: Reserved, storage: &Storage) -> Spare {
        let remote = storage.workers.remote_free_bytes();
        let needed = if remote.is_some() { reserved.own } else { reserved.total() };
        Spare {
            own: storage.gauge.free_above(Watermark::NewWork).saturating_sub(needed),
            on_workers: remote.map(|free| free.saturating_sub(reserved.on_workers)),
        }
    }

    /// On the kind of disk that has less.
    pub(crate) fn bytes(self) -> u64 {
        self.own.min(self.on_workers.unwrap_or(u64::MAX))
    }

    /// What `need` costs of [`Self::bytes`]. A byte on the kind of disk that has `k` times more
    /// to spare costs `1 / k`, so whatever fits the one number fits both kinds.
    pub(crate) fn cost(self, need: Reserved) -> u64 {
        let weigh = |bytes, spare: u64| scale(bytes, self.bytes().max(1), spare.max(1));
        self.on_workers.map_or(need.total(), |on_workers| {
            weigh(need.own, self.own).saturating_add(weigh(need.on_workers, on_workers))
        })
    }
}

/// The state that this node reports to the market.
pub(crate) fn space(storage: &Storage, market: &Market) -> Space {
    let reserved = market.space_reserved();
    // The built-in worker takes what the remote ones cannot.
    let remote = storage.workers.remote_free_bytes().unwrap_or(0);
    let for_proofs = storage.gauge.free_above(Watermark::Blobs).saturating_add(remote);
    if storage.gauge.is_below(Watermark::Blobs) || for_proofs < reserved.leased {
        Space::Full
    } else if for_proofs < reserved.leased.saturating_mul(2) {
        Space::Scarce
    } else if Spare::beyond(reserved, storage).bytes() == 0 {
        Space::Short
    } else {
        Space::Ample
    }
}

impl Replica {
    /// The state that the market last heard of from this node.
    pub(crate) fn reported_space(&self, market: &Market) -> Space {
        market.coordinator(self.own).unwrap_or_default().workload.space
    }

    /// Whether to leave an entry's history to the others, and copy it from them later. Those who
    /// may do so are named by the market's state at that entry, so they are always a minority.
    pub(super) fn skips_history(&self, gauge: &Gauge, market: &Market) -> bool {
        gauge.is_below(Watermark::History)
            && self.reported_space(market) == Space::Full
            && market.space() > Space::Full
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_for_large_workers_cost_little_of_a_small_disk_and_the_reverse() {
        let need = Reserved { own: 10, on_workers: 1_000, leased: 0 };
        let cost = |own, on_workers| Spare { own, on_workers }.cost(need);
        assert_eq!(cost(500, None), 1_010);
        assert_eq!(cost(500, Some(50_000)), 10 + 10);
        assert_eq!(cost(50_000, Some(5_000)), 1 + 1_000);
        assert!(cost(50_000, Some(0)) > 0);
    }
}
