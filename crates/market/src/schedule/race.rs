//! When a job is raced.
//!
//! A stall is only seen at its due time, and by then a whole job's time is lost. Nearly every batch
//! has one, so a batch aims for a *target*: the time at which it would finish if one job stalled
//! and were rescued. Counting back from the target gives every job a *last call*: the latest moment
//! at which a fast prover could start it afresh and still keep to the target.
//!
//! - Before its last call a job has one trusted lease, replaced when it goes overdue or silent.
//! - From its last call it has enough that they are most unlikely all to fail.
//! - Well past its last call, or when it keeps failing, it has more.
//!
//! Most jobs finish before their last call and cost nothing extra. Those on a path that has fallen
//! behind are doubled just as their slack runs out, so the twin usually runs only briefly before it
//! is cancelled. When a path falls far behind regardless, the target moves back, and every other
//! path stops paying for a race that it cannot win.

use coppice_proof::{JobId, Position, SystemName};
use serde::{Deserialize, Serialize};

use super::Want;
use super::timing::MAX_SAFE_COPIES;
use crate::batch::{Batch, Contest};
use crate::{LeaseTime, Market, Span};

// All of these are in thousandths of a batch's critical path.

/// The room in the target beyond one rescue.
const CUSHION: u64 = 42;
/// How far the slowest path may fall behind before the target follows it. Following at once would
/// give away whatever luck that path has afterwards.
const TRAIL: u64 = 100;
/// How far past its last call a job gets one lease more.
const WELL_PAST: u64 = 50;
/// How often a job that may not race for now asks again.
const SECOND_LOOK: u64 = 25;
/// How far ahead of its deadline a batch aims, if its target is not sooner anyway.
const SAFETY: u64 = 120;
/// The most that a deadline brings a target forward, which bounds what a short window can buy.
const MAX_PULL: u64 = 80;

/// The most leases that repeated failure adds.
const MAX_WIDENING: usize = 3;
/// The most live leases of one job. A doubted lease stays live until it expires, so there is room
/// for the widest race and for two such that have failed. Beyond that, the job waits for an expiry.
pub(super) const MAX_LIVE_LEASES: usize = 3 * (MAX_SAFE_COPIES + MAX_WIDENING);

/// A batch's target, told as the moment at which a leaf would have to start to finish with it. It
/// only ever moves back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Aim(LeaseTime);

impl Market {
    pub(super) fn race(&self, batch: &Batch, position: Position, contest: &Contest) -> Want {
        if let Some(until) = self.benefit_of_doubt(batch, position, contest) {
            return Want::Review(until);
        }
        let trusted = contest.trusted().count();
        if trusted == 0 {
            return Want::Prover;
        }
        let (now, timing) = (self.clock.lease_time(), self.timing(batch));
        let last_call = self.last_call(batch, position, timing.budget.ease());
        let last_call = self.trial_call(batch, contest).map_or(last_call, |at| at.min(last_call));
        if now < last_call {
            return Want::Review(last_call);
        }
        if self.is_backed_up(batch) {
            let pause = self.critical_path(batch).scaled(SECOND_LOOK, 1_000);
            return Want::Review(now + pause.max(self.rules.reading_interval));
        }
        let well_past = last_call + self.critical_path(batch).scaled(WELL_PAST, 1_000);
        let widening = contest.failures().saturating_sub(1).min(MAX_WIDENING);
        if trusted < timing.safe_copies() + widening.max(usize::from(now >= well_past)) {
            Want::Prover
        } else if now < well_past {
            Want::Review(well_past)
        } else {
            Want::Nothing
        }
    }

    /// Moves the batch's aim for a job that is starting with no other lease to count on.
    pub(super) fn take_aim(&mut self, job: JobId, is_first_leaf: bool) {
        let batch = self.rollups.batch(job.batch);
        let share = |thousandths| self.critical_path(batch).scaled(thousandths, 1_000);
        let stands = self.clock.lease_time().before(self.sprint(batch, job.position.level));
        let target = if is_first_leaf {
            let timing = self.timing(batch);
            let longest = self.rules.time_for(
                batch
                    .manifest
                    .work(coppice_proof::Position::leaf(0))
                    .max(batch.manifest.merge_work),
            );
            let one_stall =
                timing.with_margin(timing.expected(timing.usual, longest), job.position);
            stands + one_stall + share(CUSHION)
        } else {
            stands.before(share(TRAIL))
        };
        let aim = &mut self.rollups.batch_mut(job.batch).aim;
        aim.0 = aim.0.max(target);
    }

    /// The job's last call, with the target eased by `ease` thousandths of the critical path.
    pub(super) fn last_call(&self, batch: &Batch, position: Position, ease: u64) -> LeaseTime {
        let needed = self.critical_path(batch) + self.timing(batch).overhead().scaled(3, 1);
        let share = |thousandths| needed.scaled(thousandths, 1_000);
        let time_left = batch.record.admission.deadline - self.clock.now();
        let deadline = (self.clock.lease_time() + time_left).before(needed);

        let mut target = batch.aim.0 + share(ease);
        // A deadline outranks the budget until it has passed. A batch that looks too late often is
        // not, and the batches behind it are final no sooner than it is.
        if time_left > Span::ZERO {
            let soonest = batch.aim.0.before(share(MAX_PULL));
            target = target.min(deadline.before(share(SAFETY)).max(soonest));
        }
        target + self.sprint(batch, position.level)
    }

    fn critical_path(&self, batch: &Batch) -> Span {
        self.sprint(batch, batch.depth().get() + 1)
    }

    /// How long the best provers need for the lowest `levels` of a batch, with no mishap.
    fn sprint(&self, batch: &Batch, levels: u8) -> Span {
        let timing = self.timing(batch);
        // A job in a hurry has twins, and the first of them to finish beats the mean.
        let time = |work| timing.expected(timing.brisk, self.rules.time_for(work)).scaled(97, 100);
        levels.checked_sub(1).map_or(Span::ZERO, |merges| {
            time(batch.manifest.work(coppice_proof::Position::leaf(0)))
                + time(batch.manifest.merge_work).scaled(merges.into(), 1)
        })
    }

    /// Whether the fleet is overloaded, and this rollup has a queue of its own. One that has none
    /// is getting less than its share, and goes on racing however others flood the fleet.
    fn is_backed_up(&self, batch: &Batch) -> bool {
        let waiting = self.queue.jobs_waiting_in(batch.id().rollup);
        8 * waiting >= batch.depth().leaves().into() && self.is_overloaded(batch.profile.system)
    }

    /// Whether the queue is so long that a second copy of one job would be another's only copy.
    pub(super) fn is_overloaded(&self, system: SystemName) -> bool {
        2 * self.queue.jobs_waiting_for(system) > self.fleet.totals_for(system).slots
    }
}
