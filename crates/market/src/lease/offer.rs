//! Making an offer, and letting it lapse.

use bytes::Bytes;
use coppice_proof::{Address, JobId};

use super::{Lease, Phase};
use crate::schedule::TimeLimits;
use crate::{Amount, Event, LeaseId, LeaseOutcome, LeaseTime, Market};

/// How many of a job's lapsed offers are kept for a late claim.
const MAX_LAPSED: usize = 4;

impl Market {
    pub(crate) fn offer(
        &mut self,
        job: JobId,
        prover: Address,
        limits: TimeLimits,
        reward: Amount,
    ) {
        self.book_check();
        let now = self.clock.lease_time();
        let batch = self.rollups.batch_mut(job.batch);
        let system = batch.profile.system;
        self.checkers.book(system, now);
        let id = LeaseId { job, attempt: batch.contest_mut(job.position).next_attempt };
        let lease = Lease {
            attempt: id.attempt,
            prover,
            reward,
            bond: self.rules.bond(&batch.manifest, job.position),
            offered_at: now,
            lapses_at: now + limits.to_claim,
            due_at: now + limits.due,
            time_allowed: limits.allowed,
            // It holds nothing until it enters its first phase, below.
            phase: Phase::Lapsed,
            overdue: false,
            hinted_by: None,
            reprieved_until: LeaseTime::default(),
            claim: Bytes::new(),
            unchecked: None,
        };
        self.events.push(Event::Offered(Box::new(lease.assignment(id, batch))));
        batch.open_leases += 1;
        let contest = batch.contest_mut(job.position);
        contest.next_attempt += 1;
        contest.leases.reserve_exact(1);
        contest.leases.push(lease);
        self.enter_phase(id, Phase::Offered);
        self.fleet
            .update(prover, &self.rules, |it| it.career_mut(system).last_offer_at = Some(now));
    }

    /// Frees the job and pauses the prover, which has probably gone away.
    pub(super) fn lapse(&mut self, id: LeaseId) {
        let prover = self.lease_mut(id).prover;
        self.update_prover(prover, |prover| prover.paused_by = Some(id));
        self.enter_phase(id, Phase::Lapsed);
        self.learn_from_lapse(id);
        self.rollups.contest_mut(id.job).note_failure(prover);
        self.events.push(Event::Lapsed { lease: id, prover });

        let leases = &self.rollups.contest_mut(id.job).leases;
        let mut lapsed = leases.iter().rev().filter(|lease| lease.phase == Phase::Lapsed);
        if let Some(attempt) = lapsed.nth(MAX_LAPSED).map(|oldest| oldest.attempt) {
            self.end_lease(LeaseId { attempt, ..id }, LeaseOutcome::Lapsed, None);
        }
    }
}
