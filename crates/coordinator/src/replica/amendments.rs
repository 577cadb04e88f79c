//! Keeps what this node derives from the rules in step with their amendments.

use coppice_market::{Market, Rules};
use coppice_worker::Amended;

use super::Replica;
use crate::storage::Storage;

/// The rules that bound a call's size. They are read for each call, so they do not wait for the market.
#[derive(Clone, Copy)]
pub(crate) struct CallLimits {
    pub(crate) max_slots: u32,
    pub(crate) max_proof_bytes: u64,
}

impl CallLimits {
    pub(super) fn of(&Rules { max_slots, max_proof_bytes, .. }: &Rules) -> CallLimits {
        CallLimits { max_slots, max_proof_bytes }
    }
}

impl Replica {
    /// Call it before anybody can read a `market` whose rules may have changed. No request for a new
    /// proof system then reaches checkers that do not know the system.
    pub(super) fn follow_amendments(&self, market: &Market, storage: &Storage) {
        storage.workers.built_in.checkers.follow(Amended::of(market));
        *self.call_limits.lock() = CallLimits::of(market.rules());
        self.holdings.lock().follow(market.rules());
        self.switchboard.lock().follow(market.rules());
    }
}
