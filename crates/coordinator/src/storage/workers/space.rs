//! How the space that open batches have reserved is shared out among a coordinator's disks.
//!
//! The workers' space adds up, but only for placed blobs. All else needs the coordinator's own disk.

use coppice_market::Footprint;
use coppice_worker::{Duty, Watermark};

use super::Workers;

#[derive(Default)]
pub(super) struct Pool {
    /// What the open remote workers have for new work.
    pub(super) remote_bytes: u64,
    /// What the open batches have yet to store on all the disks.
    reserved_bytes: u64,
}

impl Workers {
    /// The part of what is `reserved` that may fall to the coordinator's own disk.
    pub(crate) fn own_part(&self, reserved: Footprint) -> u64 {
        reserved.own.max(reserved.all.saturating_sub(self.pool.lock().remote_bytes))
    }

    /// What is left for new work, beyond what is `reserved`. Every batch needs the coordinator's own
    /// disk too, so that is nothing once that disk has nothing.
    pub(crate) fn spare(&self, reserved: Footprint) -> Footprint {
        let own = self.built_in.gauge.free_above(Watermark::NewWork);
        let free = Footprint { all: own.saturating_add(self.pool.lock().remote_bytes), own };
        match free - reserved {
            Footprint { own: 0, .. } => Footprint::default(),
            Footprint { all, own } => Footprint { all, own: own.min(all) },
        }
    }

    /// Takes in what the market expects of this coordinator.
    pub(crate) fn note_reserved(&self, reserved: Footprint, is_majority_short: bool) {
        self.pool.lock().reserved_bytes = reserved.all;
        self.built_in
            .gauge
            .note_duty(Duty { reserved: self.own_part(reserved), is_majority_short });
    }

    /// Each open worker keeps an equal part of the reserved space from other programs.
    pub(super) fn duty_of_each(&self) -> Option<Duty> {
        let (duty, workers) = (self.built_in.gauge.duty()?, self.open().len().max(1));
        Some(Duty { reserved: self.pool.lock().reserved_bytes / workers as u64, ..duty })
    }
}
