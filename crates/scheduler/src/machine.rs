//! What the scheduler knows of one machine.

use coppice_proof::{Capabilities, LeaseTime};
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::{MachineId, Ratio, Slots};

/// A machine, with its score.
pub(crate) type Scored = (Ratio, MachineId);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Machine {
    pub slots: Slots,
    pub capabilities: Capabilities,
    pub record: Record,
    /// When it was last offered a job, or when it is owed its first.
    pub used_at: LeaseTime,
    pub is_offered: bool,
    /// When its turn on [standby](crate::standby) began.
    pub on_standby_since: Option<LeaseTime>,
    /// The rest is its place in the indexes. It has no score while nothing is known of it.
    pub score: Option<Ratio>,
    pub trial_at: LeaseTime,
    /// Drawn anew at each change, so that no choice of name buys a better chance.
    pub ticket: u64,
}

impl Machine {
    pub(crate) fn all_slots(&self) -> u64 {
        u64::from(self.slots.busy) + u64::from(self.slots.free)
    }

    /// The most jobs in the row of a span of its own: two for each slot, if it has several and takes spans.
    pub(crate) fn longest_row(&self) -> u32 {
        let slots = self.slots.busy.saturating_add(self.slots.free);
        let is_server = slots > 1 && self.capabilities.contains(Capabilities::SPANS);
        if is_server { slots.saturating_mul(2) } else { 1 }
    }

    /// See [`Sizes`](crate::tiers::Sizes).
    pub(crate) fn size(&self) -> u8 {
        (self.longest_row() / 2).max(1).ilog2() as u8
    }
}
