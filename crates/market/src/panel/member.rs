//! One member of a panel, and the provers from which members are drawn.

use coppice_proof::{Address, SystemName};
use coppice_scheduler::Requirements;
use serde::{Deserialize, Serialize};

use super::lottery::Weight;
use crate::LeaseTime;
use crate::provers::Provers;
use crate::rollup::Rollups;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Seat {
    pub number: u32,
    pub prover: Address,
    pub drawn_by: Weight,
    pub turn: Turn,
    /// From this time on it is silent, unless it has reported.
    pub awaited_until: LeaseTime,
    /// Whether it has had its turn, and is being asked again. That buys it no more time.
    pub is_reminded: bool,
    /// Whether it has claimed the job, and let that lease expire with no word.
    pub has_stalled: bool,
}

impl Seat {
    /// It has the job, or is about to. The next roll call finds when its lease is due.
    pub(super) fn ask(&mut self) {
        self.turn = Turn::Asked;
        self.await_until(LeaseTime(u64::MAX));
    }

    pub(super) fn await_until(&mut self, time: LeaseTime) {
        if !self.is_reminded {
            self.awaited_until = time;
        }
    }

    pub(super) fn pass_over(&mut self) {
        (self.turn, self.awaited_until) = (Turn::Unwilling, LeaseTime::default());
    }
}

/// How far the asking of a member has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Turn {
    /// It waits for one of its machines to have a free slot.
    NeedsSlot,
    /// It had one, but the job had as many leases as it may, or the fleet as much overtime.
    NeedsRoom,
    /// It has had an offer of the job.
    Asked,
    /// None of its idle machines may take the job at present. Its time runs on.
    Barred,
    /// None of its machines is willing to take the job. While that lasts it counts for nothing.
    Unwilling,
}

/// The provers, as far as they could be asked about one batch.
#[derive(Clone, Copy)]
pub(super) struct Candidates<'a> {
    pub provers: &'a Provers,
    pub rollups: &'a Rollups,
    pub system: SystemName,
    pub requirements: Requirements,
    /// A machine that has been out of service from before this time has gone for good.
    pub since: LeaseTime,
}

impl Candidates<'_> {
    pub(super) fn willing_machines(self, prover: Address) -> impl Iterator<Item = u16> {
        self.provers.get(prover).willing_machines(self.system, self.requirements, self.since)
    }

    pub(super) fn is_willing(self, prover: Address) -> bool {
        self.willing_machines(prover).next().is_some()
    }

    pub(super) fn is_in_overtime(self, prover: Address) -> bool {
        self.provers.get(prover).works_only_overtime(self.rollups)
    }
}
