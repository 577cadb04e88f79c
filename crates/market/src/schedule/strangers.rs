//! Racing a prover that has yet to deliver a proof, whose due time is only a guess.
//!
//! One overdue stranger has probably stalled. A whole fleet of them is probably just slow, and
//! racing them against each other would double the work and win nothing. Throwaway identities are
//! the opposite case, and are raced before they are due.

use coppice_proof::Position;

use crate::batch::{Batch, Contest};
use crate::lease::{Lease, Phase};
use crate::{LeaseTime, Market};

/// How many times its due time a stranger gets while no proof at all has come.
const PATIENCE: u64 = 4;
/// For how many times its due time a stranger is raced only by provers that have been measured.
const HEAD_START: u64 = 3;

impl Market {
    /// Until when to leave a job to a stranger, by what has been learnt since it was offered.
    pub(super) fn benefit_of_doubt(
        &self,
        batch: &Batch,
        position: Position,
        contest: &Contest,
    ) -> Option<LeaseTime> {
        let [lease] = &contest.leases[..] else { return None };
        let (now, timing) = (self.clock.lease_time(), self.timing(batch));
        if timing.doubts_newcomers() || !self.is_stranger_at_work(batch, lease) {
            return None;
        }
        let guess = lease.time_to_due();
        if !timing.has_had_a_proof() {
            let next_look = now + guess.scaled(1, 8).max(self.rules.reading_interval);
            let is_patient = now < lease.offered_at + guess.scaled(PATIENCE, 1);
            return is_patient.then_some(next_look.max(lease.due_at));
        }
        let record = self.fleet.record(lease.prover, batch.profile.system);
        let due = timing.due(record, self.rules.time_for(batch.manifest.work(position)), position);
        Some(lease.offered_at + due).filter(|&until| now < until && due > guess.scaled(11, 10))
    }

    /// Whether a stranger may well finish this job before another, starting now, could.
    pub(super) fn has_a_head_start(&self, batch: &Batch, contest: &Contest) -> bool {
        contest.leases.iter().any(|lease| {
            let lasts_until = lease.offered_at + lease.time_to_due().scaled(HEAD_START, 1);
            self.clock.lease_time() < lasts_until && self.is_stranger_at_work(batch, lease)
        })
    }

    /// While throwaway identities flood the trials, a trial's last call comes partway through it:
    /// late enough that an honest newcomer still finishes first.
    pub(super) fn trial_call(&self, batch: &Batch, contest: &Contest) -> Option<LeaseTime> {
        let [lease] = &contest.leases[..] else { return None };
        (self.timing(batch).doubts_newcomers()
            && self.fleet.record(lease.prover, batch.profile.system).is_new())
        .then(|| lease.offered_at + lease.time_to_due().scaled(3, 5))
    }

    fn is_stranger_at_work(&self, batch: &Batch, lease: &Lease) -> bool {
        matches!(lease.phase, Phase::Held(_))
            && lease.hinted_by.is_none()
            && self.timing(batch).has_tried_many()
            && self.fleet.record(lease.prover, batch.profile.system).is_new()
    }
}
