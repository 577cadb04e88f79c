//! An offer that is over, while a proof that was sent as its claim may still be under a check.
//!
//! Its prover can end an offer in several ways that no majority has cleared: by a give-back, by a claim
//! that is declined, or by letting newer offers lapse. Such an offer is *withdrawn*. It holds nothing and
//! cannot be claimed, but takes a forgery's verdicts for as long as an [uncleared](super::uncleared) lease does.

use coppice_scheduler::LeaseEvent;

use super::{Lease, Phase};
use crate::{Event, LeaseId, LeaseOutcome, Market};

/// The most withdrawn offers that one job keeps, since no bond bounds them. Beyond that the oldest ends.
/// It keeps as many older ones besides, if receipts speak of their proofs.
const MAX_WITHDRAWN: usize = 64;

impl Market {
    /// Ends an unclaimed offer with this `outcome`, once no forgery can come to light.
    /// The caller calls `job_changed` afterwards.
    pub(crate) fn withdraw_offer(&mut self, id: LeaseId, outcome: LeaseOutcome) {
        let (now, lease) = (self.clock.lease_time(), self.rollups.lease_mut(id));
        let &mut Lease { phase, prover, machine, machine_name, .. } = lease;
        lease.quit_at = if phase == Phase::Lapsed { lease.lapses_at.min(now) } else { now };
        if lease.awaits_verdicts_until(&self.rules) <= now {
            return self.end_lease(id, outcome, None);
        }
        lease.withdrawn_as = Some(outcome);
        if phase == Phase::Offered {
            let (_, lease) = self.rollups.find_lease(id).expect("it has just been seen");
            let ending = self.ending(id, lease, outcome, None);
            self.scheduler.lease_changed(id, LeaseEvent::Ended(ending));
            self.enter_phase(id, Phase::Lapsed);
            self.events.push(Event::Lapsed { lease: id, prover, machine: machine_name });
        }
        self.update_prover(prover, |it, _| it.expect_no_claim(machine, id));
        let leases = self.rollups.contest_mut(id.job).leases.iter().rev();
        let withdrawn = leases.filter_map(|it| {
            Some((it.attempt, it.withdrawn_as?, it.receipts.mention_a_delivery()))
        });
        let (with_proofs, idle): (Vec<_>, Vec<_>) =
            withdrawn.skip(MAX_WITHDRAWN).partition(|&(.., has_proof)| has_proof);
        for (attempt, outcome, _) in with_proofs.into_iter().skip(MAX_WITHDRAWN).chain(idle) {
            self.end_lease(LeaseId { attempt, ..id }, outcome, None);
        }
    }
}
