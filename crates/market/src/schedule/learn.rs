//! What each turn in a lease's life teaches about its prover and its rollup.

use coppice_proof::{Address, JobId, Work};

use super::doubt::Miss;
use super::pace::Pace;
use super::{Record, Timing};
use crate::lease::Lease;
use crate::time::scale;
use crate::{Blob, LeaseId, LeaseOutcome, Market, Span};

impl Market {
    /// Notes the kind of prover that this rollup's jobs can get.
    pub(super) fn learn_from_offer(
        &mut self,
        job: JobId,
        is_first_leaf: bool,
        chosen: Option<Address>,
    ) {
        let system = self.rollups.system(job);
        let (pool, record) = (self.fleet.pool(system), |prover| *self.fleet.record(prover, system));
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
        let delay = self.learn_from_any_claim(id);
        let tick = self.rules.reading_interval;
        self.timing_mut(id.job).claimed_after(delay, tick);
    }

    /// Claims that came too late count as well, or the worst congestion would look like none.
    pub(crate) fn learn_from_any_claim(&mut self, id: LeaseId) -> Span {
        let delay = self.clock.lease_time() - self.lease_mut(id).offered_at;
        self.congestion.claimed_after(delay, self.clock.lease_time(), &self.rules);
        delay
    }

    pub(crate) fn learn_from_lapse(&mut self, id: LeaseId) {
        self.learn_from_miss(id, Miss::Lapsed);
    }

    /// The miss counts at once. Waiting for expiry would let a hoarder collect jobs meanwhile.
    pub(crate) fn learn_from_overdue(&mut self, id: LeaseId) {
        let (prover, level) = (self.lease_mut(id).prover, id.job.position.level);
        let is_new = self.fleet.record(prover, self.rollups.system(id.job)).is_new();
        let timing = self.timing_mut(id.job);
        if is_new && !timing.is_warming_up() {
            timing.newcomers.approach(timing.usual.scaled(3, 1), 1, 32);
        }
        self.learn_from_miss(id, Miss::Overdue { level });
    }

    /// Its proof could not be checked, although others' could.
    pub(crate) fn learn_from_strike(&mut self, id: LeaseId) {
        self.learn_from_miss(id, Miss::Forged { level: id.job.position.level });
    }

    fn learn_from_miss(&mut self, id: LeaseId, miss: Miss) {
        let now = self.clock.lease_time();
        let &mut Lease { prover, offered_at, .. } = self.lease_mut(id);
        self.update_record(id.job, prover, |record| record.doubt.missed(miss, offered_at, now));
    }

    /// It was the coordinators that kept the job waiting, which says nothing of its prover.
    pub(crate) fn learn_from_outage(&mut self, id: LeaseId) {
        let (&mut Lease { prover, overdue, .. }, level) =
            (self.lease_mut(id), id.job.position.level);
        if overdue {
            self.update_record(id.job, prover, |record| {
                record.doubt.excuse(Miss::Overdue { level })
            });
        }
    }

    pub(crate) fn learn_from_end(
        &mut self,
        id: LeaseId,
        lease: &Lease,
        outcome: LeaseOutcome,
        proof: Option<Blob>,
    ) {
        self.count_work(id.job, lease, outcome);
        if let Some(term) = lease.phase.term() {
            let held = self.clock.lease_time().min(term.expires_at) - lease.offered_at;
            let reference = self.reference_time(id.job);
            self.timing_mut(id.job).slot_freed(held, reference);
        }
        let was_stuck = proof.is_some_and(|proof| lease.is_stuck_on(proof, self.clock.quorum()));
        match outcome {
            LeaseOutcome::Won { .. } | LeaseOutcome::Discharged if was_stuck => {
                self.learn_from_outage(id)
            }
            LeaseOutcome::Won { .. } | LeaseOutcome::Discharged => {
                self.learn_from_proof(id.job, lease)
            }
            LeaseOutcome::Forged { .. } => {
                self.learn_from_miss(id, Miss::Forged { level: id.job.position.level });
                self.timing_mut(id.job).lease_ended(true);
            }
            LeaseOutcome::Expired { .. } => self.timing_mut(id.job).lease_ended(true),
            LeaseOutcome::Cancelled
            | LeaseOutcome::Lapsed
            | LeaseOutcome::Excused
            | LeaseOutcome::GivenBack => {}
        }
    }

    fn learn_from_proof(&mut self, job: JobId, lease: &Lease) {
        let (level, reference) = (job.position.level, self.reference_time(job));
        let taken = self.clock.lease_time() - lease.offered_at;
        let held_back = self.was_held_back(lease);
        let overhead = self.rollups.get(job.batch.rollup).timing.overhead();
        let (mut before, mut pace) = <(Record, Pace)>::default();
        self.update_record(job, lease.prover, |record| {
            before = *record;
            record.timed(taken, reference, overhead);
            record.delivered(lease.hinted_by.is_some());
            if !lease.overdue {
                record.doubt.was_on_time(level);
            } else if before.is_new() || !held_back {
                record.doubt.excuse(Miss::Overdue { level });
            }
            pace = record.pace;
        });

        let timing = self.timing_mut(job);
        timing.lease_ended(held_back && !before.is_new());
        timing.warm_up(pace);
        if before.is_new() {
            timing.newcomers.approach(pace, 1, 32);
        } else if !held_back {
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
                let needed = self
                    .fleet
                    .record(lease.prover, batch.profile.system)
                    .pace
                    .over(self.reference_time(job));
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
        self.clock.lease_time() > lease.due_at + lease.time_to_due()
    }

    pub(super) fn reference_time(&self, job: JobId) -> Span {
        self.rules.time_for(self.rollups.batch(job.batch).manifest.work(job.position))
    }

    /// Changes the prover's record in the job's proof system.
    fn update_record(&mut self, job: JobId, prover: Address, change: impl FnOnce(&mut Record)) {
        let system = self.rollups.system(job);
        self.fleet.update(prover, &self.rules, |it| change(&mut it.career_mut(system).record));
    }

    fn timing_mut(&mut self, job: JobId) -> &mut Timing {
        &mut self.rollups.get_mut(job.batch.rollup).timing
    }
}
