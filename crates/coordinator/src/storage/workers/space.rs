//! How the space that open batches have reserved is shared out among a coordinator's disks.
//!
//! The workers' space adds up, but only for placed blobs. All else needs the coordinator's own disk.

use coppice_market::Footprint;
use coppice_worker::{Duty, Threshold};

use super::{Body, Workers};

#[derive(Default)]
pub(super) struct Pool {
    /// What the open remote workers have for new work.
    pub(super) remote_bytes: u64,
    /// What the open batches have yet to store.
    reserved: Footprint,
}

impl Workers {
    /// The part of what is `reserved` that may fall to the coordinator's own disk.
    pub(crate) fn own_part(&self, reserved: Footprint) -> u64 {
        reserved.own.max(reserved.all.saturating_sub(self.pool.lock().remote_bytes))
    }

    /// What is left for new work, beyond what is `reserved`. Every batch needs the coordinator's own
    /// disk too, so that is nothing once that disk has nothing.
    pub(crate) fn spare(&self, reserved: Footprint) -> Footprint {
        let own = self.built_in.gauge.to_reserve();
        let free = Footprint { all: own.saturating_add(self.pool.lock().remote_bytes), own };
        match free - reserved {
            Footprint { own: 0, .. } => Footprint::default(),
            Footprint { all, own } => Footprint { all, own: own.min(all) },
        }
    }

    /// How many bytes of placed blobs the coordinator's own disk can take in a worker's stead. They never
    /// move back, so they must leave what the open batches can store nowhere else.
    pub(crate) fn room_for_placed(&self) -> u64 {
        let needed = self.pool.lock().reserved.own;
        self.built_in.gauge.free_above(Threshold::Blobs).saturating_sub(needed)
    }

    /// Whether a new placed `body` would take more than that. A coordinator that has had no worker has
    /// reserved its own disk for it.
    pub(crate) fn would_crowd_out(&self, body: &Body) -> bool {
        let has_had_workers = self.state.lock().last_number > 0;
        has_had_workers
            && matches!(body, Body::Here(_))
            && body.blob().size > self.room_for_placed()
            && !self.built_in.blobs.doubtful(&[body.blob()]).is_empty()
    }

    /// Takes in what the market expects of this coordinator.
    pub(crate) fn note_reserved(&self, reserved: Footprint, is_majority_short: bool) {
        self.pool.lock().reserved = reserved;
        self.built_in
            .gauge
            .note_duty(Duty { reserved: self.own_part(reserved), is_majority_short });
    }

    /// Each open worker keeps an equal part of the reserved space from other programs.
    pub(super) fn duty_of_each(&self) -> Option<Duty> {
        let (duty, workers) = (self.built_in.gauge.duty()?, self.open().len().max(1));
        Some(Duty { reserved: self.pool.lock().reserved.all / workers as u64, ..duty })
    }
}
