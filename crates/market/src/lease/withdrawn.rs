//! An offer that is over, while a proof that was sent as its claim may still be under a check.
//!
//! Its prover can end an offer in several ways that no majority has cleared: by a give-back, by a claim
//! that is declined, or by letting newer offers lapse. Such an offer is *withdrawn*. It holds nothing and
//! cannot be claimed, but takes a forgery's verdicts for as long as an [uncleared](super::uncleared) lease does.

use coppice_scheduler::LeaseEvent;

use super::{Cause, Lease, State};
use crate::{Event, LeaseId, Market};

/// The most withdrawn offers that one job keeps, since no bond bounds them. Beyond that the oldest ends.
/// It keeps as many older ones besides, if arrivals speak of their proofs.
const MAX_WITHDRAWN: usize = 64;

impl Market {
    /// Ends an unclaimed offer for this `cause`, once no forgery can come to light.
    /// The caller calls `job_changed` afterwards.
    pub(crate) fn withdraw_offer(&mut self, id: LeaseId, cause: Cause) {
        let (now, lease) = (self.clock.lease_time(), self.rollups.lease(id));
        let &Lease { prover, machine, machine_name, .. } = lease;
        let (since, has_lapsed) = match lease.state {
            State::Lapsed { lapses_at, .. } => (lapses_at.min(now), true),
            _ => (now, false),
        };
        if lease.awaits_verdicts_until(since, &self.rules) <= now {
            self.end_lease(id, cause);
            return;
        }
        let settlement = self.settlement(id, cause);
        if !has_lapsed {
            self.scheduler.lease_changed(id, LeaseEvent::Ended(settlement.ending));
            self.events.push(Event::Lapsed { lease: id, prover, machine: machine_name });
        }
        self.enter_state(id, State::Withdrawn { since, outcome: settlement.outcome });
        self.update_prover(prover, |it, _| it.expect_no_claim(machine, id));
        let leases = self.rollups.contest_mut(id.job).leases.iter().rev();
        let withdrawn = leases.filter(|it| matches!(it.state, State::Withdrawn { .. }));
        let older =
            withdrawn.skip(MAX_WITHDRAWN).map(|it| (it.attempt, it.arrivals.mention_a_delivery()));
        let (with_proofs, idle): (Vec<_>, Vec<_>) = older.partition(|&(_, has_proof)| has_proof);
        for (attempt, _) in with_proofs.into_iter().skip(MAX_WITHDRAWN).chain(idle) {
            self.end_lease(LeaseId { attempt, ..id }, Cause::Lapsed);
        }
    }
}
