//! Which job goes to which prover, and when a job goes to another one as well.
//!
//! Whenever something happens to a job it is *reviewed*: the policy says whether it wants one more
//! prover, and it joins or leaves the [`Queue`]. After every command, waiting jobs are offered to
//! idle provers from the [`Fleet`] until one or the other runs out.

mod fleet;
mod policy;
mod queue;
mod record;

use coppice_proof::JobId;

pub(crate) use self::fleet::Fleet;
pub(crate) use self::policy::Times;
pub(crate) use self::queue::Queue;
pub(crate) use self::record::Record;
use crate::{Amount, LeaseOutcome, LeaseRecord, Market};

impl Market {
    /// Queues jobs that have never been offered, without giving each a contest yet.
    pub(crate) fn enqueue_new(&mut self, jobs: impl Iterator<Item = JobId>) {
        jobs.for_each(|job| self.queue.set(job, true));
    }

    /// Brings a ready job's place in the queue, and its alarm, up to date.
    pub(crate) fn review(&mut self, job: JobId) {
        let batch = self.rollups.batch(job.batch);
        let proved = batch.proof(job.position).is_some();
        let wanted =
            !proved && policy::wants_a_prover(self.rules.policy, batch.contest(job.position));
        self.queue.set(job, wanted);
        self.set_alarm(job, None);
        if proved {
            self.close_if_settled(job.batch);
        }
    }

    pub(crate) fn make_offers(&mut self) {
        while let Some((system, job)) = self.queue.next(|system| self.fleet.has_idle(system)) {
            let batch = self.rollups.batch(job.batch);
            let contest = batch.contest(job.position);
            let free = |prover| !contest.is_some_and(|contest| contest.involves(prover));
            let fresh =
                |prover| free(prover) && !contest.is_some_and(|it| it.was_failed_by(prover));
            let chosen = self.fleet.longest_idle(system, fresh);
            let Some(prover) = chosen.or_else(|| self.fleet.longest_idle(system, free)) else {
                // Only provers that already hold this job are idle. It must not block the rest.
                self.queue.set(job, false);
                self.set_alarm(job, Some(self.clock.lease_time() + self.rules.heartbeat_interval));
                continue;
            };
            let work = batch.manifest.work(job.position);
            let times = policy::times(&self.rules, work, &self.fleet.get(prover).record, contest);
            self.queue.charge(job.batch.rollup, work);
            self.offer(job, prover, times);
            self.review(job);
        }
    }

    /// Adds the way in which a lease ended to its prover's record and tally.
    pub(crate) fn learn(&mut self, ended: &LeaseRecord) {
        let job = ended.lease.job;
        let reference =
            self.rules.time_for(self.rollups.batch(job.batch).manifest.work(job.position));
        let add = |total: &mut Amount, amount: Amount| total.0 = total.0.saturating_add(amount.0);
        self.update_prover(ended.prover, |prover| {
            let tally = &mut prover.tally;
            match ended.outcome {
                LeaseOutcome::Won { reward } => {
                    tally.won += 1;
                    add(&mut tally.rewards, reward);
                }
                LeaseOutcome::Expired { slashed } => {
                    tally.expired += 1;
                    add(&mut tally.slashed, slashed);
                }
                LeaseOutcome::Forged { slashed } => {
                    tally.forged += 1;
                    add(&mut tally.slashed, slashed);
                }
                LeaseOutcome::Discharged | LeaseOutcome::Cancelled | LeaseOutcome::Lapsed => {}
            }
            if matches!(ended.outcome, LeaseOutcome::Won { .. } | LeaseOutcome::Discharged) {
                prover.record.delivered(ended.ended_at - ended.offered_at, reference);
            }
        });
    }
}
