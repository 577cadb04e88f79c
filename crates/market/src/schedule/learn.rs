//! What each turn in a lease's life teaches about its prover and its rollup.

use coppice_proof::{Address, JobId, Work};

use super::Timing;
use super::record::Miss;
use crate::lease::Lease;
use crate::time::scale;
use crate::{LeaseId, LeaseOutcome, Market, Span};

impl Market {
    /// Notes the kind of prover that this rollup's jobs can get.
    pub(super) fn learn_from_offer(
        &mut self,
        job: JobId,
        is_first_leaf: bool,
        chosen: Option<Address>,
    ) {
        let pool = self.fleet.pool(self.rollups.batch(job.batch).profile.system);
        let record = |prover| self.fleet.get(prover).record;
        let (best, chosen) = (pool.best_first().next().map(record), chosen.map(record));
        let timing = self.timing_mut(job);
        timing.leaves_offered += u64::from(is_first_leaf);
        match (is_first_leaf, chosen, best) {
            (true, Some(chosen), _) if !chosen.is_new() => {
                timing.usual.approach(chosen.pace, 1, 128);
                timing.usual_score.approach(chosen.score().unwrap_or(chosen.pace), 1, 128);
            }
            (false, _, Some(best)) => timing.brisk.approach(best.pace, 1, 32),
            _ => {}
        }
    }

    pub(crate) fn learn_from_claim(&mut self, id: LeaseId) {
        let delay = self.clock.lease_time() - self.lease_mut(id).offered_at;
        self.congestion.claimed_after(delay, self.clock.lease_time(), &self.rules);
        let tick = self.rules.reading_interval;
        self.timing_mut(id.job).claimed_after(delay, tick);
    }

    pub(crate) fn learn_from_lapse(&mut self, prover: Address) {
        self.update_prover(prover, |prover| prover.record.missed(Miss::Lapsed));
    }

    /// The miss counts at once. Waiting for expiry would let a hoarder collect jobs meanwhile.
    pub(crate) fn learn_from_overdue(&mut self, id: LeaseId) {
        let (prover, level) = (self.lease_mut(id).prover, id.job.position.level);
        if self.fleet.get(prover).record.is_new() {
            let timing = self.timing_mut(id.job);
            timing.newcomers.approach(timing.usual.scaled(3, 1), 1, 32);
        }
        self.update_prover(prover, |prover| prover.record.missed(Miss::Overdue { level }));
    }

    pub(crate) fn learn_from_end(&mut self, id: LeaseId, lease: &Lease, outcome: LeaseOutcome) {
        self.count_work(id.job, lease, outcome);
        if let Some(term) = lease.phase.term() {
            let held = self.clock.lease_time().min(term.expires_at) - lease.offered_at;
            let reference = self.reference_time(id.job);
            self.timing_mut(id.job).slot_freed(held, reference);
        }
        match outcome {
            LeaseOutcome::Won { .. } | LeaseOutcome::Discharged => {
                self.learn_from_proof(id.job, lease)
            }
            LeaseOutcome::Forged { .. } => {
                let miss = Miss::Forged { level: id.job.position.level };
                self.update_prover(lease.prover, |prover| prover.record.missed(miss));
                self.timing_mut(id.job).lease_ended(true);
            }
            LeaseOutcome::Expired { .. } => self.timing_mut(id.job).lease_ended(true),
            LeaseOutcome::Cancelled | LeaseOutcome::Lapsed => {}
        }
    }

    fn learn_from_proof(&mut self, job: JobId, lease: &Lease) {
        let (level, reference) = (job.position.level, self.reference_time(job));
        let taken = self.clock.lease_time() - lease.offered_at;
        let held_back = self.was_held_back(lease);
        let before = self.fleet.get(lease.prover).record;
        let overhead = self.timing_mut(job).overhead();
        self.update_prover(lease.prover, |prover| {
            prover.record.timed(taken, reference, overhead);
            prover.record.delivered(lease.hinted_by.is_some());
            if !lease.overdue {
                prover.record.was_on_time(level);
            } else if before.is_new() || !held_back {
                prover.record.excuse(Miss::Overdue { level });
            }
        });

        let pace = self.fleet.get(lease.prover).record.pace;
        let timing = self.timing_mut(job);
        timing.lease_ended(held_back);
        if before.is_new() && !lease.overdue {
            timing.newcomers.approach(pace, 1, 32);
        } else if !before.is_new() && !held_back {
            timing.proof_arrived(job.position, timing.expected(before.pace, reference), taken);
        }
    }

    /// Sets the work that won against the honest work that lost.
    fn count_work(&mut self, job: JobId, lease: &Lease, outcome: LeaseOutcome) {
        let batch = self.rollups.batch(job.batch);
        let (work, whole) = (batch.manifest.work(job.position), batch.work);
        let wasted = match outcome {
            LeaseOutcome::Won { .. } => return self.timing_mut(job).budget.won(work, whole),
            LeaseOutcome::Discharged if !self.was_held_back(lease) => work,
            LeaseOutcome::Cancelled
                if lease.phase.term().is_some() && lease.hinted_by.is_none() =>
            {
                let needed =
                    self.fleet.get(lease.prover).record.pace.over(self.reference_time(job));
                let started = lease.offered_at + self.timing(batch).overhead().scaled(1, 2);
                Work(scale(work.0, (self.clock.lease_time() - started).min(needed).0, needed.0))
            }
            _ => return,
        };
        self.timing_mut(job).budget.wasted(wasted, whole);
    }

    /// A proof that ran a little long is noise. One that took twice its time was held back, and
    /// must not stretch what is expected of everyone else.
    fn was_held_back(&self, lease: &Lease) -> bool {
        self.clock.lease_time() > lease.due_at + (lease.due_at - lease.offered_at)
    }

    pub(super) fn reference_time(&self, job: JobId) -> Span {
        self.rules.time_for(self.rollups.batch(job.batch).manifest.work(job.position))
    }

    fn timing_mut(&mut self, job: JobId) -> &mut Timing {
        &mut self.rollups.get_mut(job.batch.rollup).timing
    }
}
