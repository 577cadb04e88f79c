//! Which job an idle machine gets, if any.
//!
//! A job goes where it will finish soonest, as in HEFT (Topcuoglu et al., 2002): to the best idle
//! machine, unless faster ones will come free and get through the queue before that one would finish.
//! A slow machine then looks further back in the queue, where the wait is longer.
//!
//! | except | its machine |
//! |---|---|
//! | a batch's first few merges, which have the most slack | one that is owed a trial |
//! | a thrifty batch's job | any that has time for it, by lot |
//! | a job's third offer, and later ones | the best of a few by lot, so that no owner holds every copy |

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{JobId, LeaseTime, Span};
use serde::{Deserialize, Serialize};

use crate::batch::{Attempt, Batch, Job, Place};
use crate::forecast::Forecast;
use crate::shares::Shares;
use crate::{MachineId, Params, Purpose, Ratio};

/// When each timely lease should free its slot, with its machine's score. Scores within a factor of
/// two are kept together, so that a search for fast slots does not read slow ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Calendar(BTreeMap<u32, BTreeSet<(LeaseTime, Ratio, MachineId, u64)>>);

fn class(score: Ratio) -> u32 {
    score.times(1_000).thousandths().max(1).ilog2()
}

impl Calendar {
    pub(crate) fn set(&mut self, attempt: &Attempt, is_timely: bool) {
        let slots = self.0.entry(class(attempt.score)).or_default();
        let slot = (attempt.expected_at, attempt.score, attempt.machine, attempt.serial);
        let changed = if is_timely { slots.insert(slot) } else { slots.remove(&slot) };
        assert!(changed, "the calendar has lost track of a lease");
        if slots.is_empty() {
            self.0.remove(&class(attempt.score));
        }
    }

    /// Whether busy machines can do `jobs` of this `work` clearly before one of `score` does one.
    fn is_sooner(&self, forecast: Forecast<'_>, work: Span, score: Ratio, jobs: u64) -> bool {
        let (Params { worth_waiting, search_limit, .. }, now) =
            (forecast.params, forecast.now.lease);
        let (limit, mut done) = (forecast.expected(work, score) * *worth_waiting, 0);
        for slots in self.0.range(..=class(score * *worth_waiting)).map(|(_, slots)| slots) {
            let (mut read, mut by_these, mut wait) = (0, 0, Span::ZERO);
            for &(free_at, score, ..) in slots.iter().take(*search_limit) {
                (read, wait) = (read + 1, free_at - now);
                by_these += (limit - wait).0 / forecast.expected(work, score).0.max(1);
            }
            // The slots that were not read are taken to come free at the same rate.
            let mean_job = slots.first().map_or(limit, |slot| forecast.expected(work, slot.1));
            let in_time = Ratio::of((limit - mean_job).0, wait.0).max(Ratio::ONE);
            done += (Span(by_these) * in_time.min(Ratio::of(slots.len() as u64, read))).0;
        }
        done >= jobs
    }
}

pub(crate) enum Decision {
    Offer(JobId, MachineId, Purpose),
    /// No idle machine is of use to this job. It should not hold up those behind it.
    Defer(JobId),
}

/// One rollup's view of the machines.
pub(crate) struct Placement<'a> {
    pub forecast: Forecast<'a>,
    pub shares: &'a Shares,
    pub calendar: &'a Calendar,
}

impl Placement<'_> {
    /// The first of the rollup's jobs that should start now, with `ahead` jobs in front of them.
    pub(crate) fn decide(&self, mut ahead: u64) -> Option<Decision> {
        let Forecast { rollup, params, .. } = self.forecast;
        for &id in rollup.waiting.iter().take(params.search_limit) {
            let batch = &rollup.batches[&id];
            let first = *batch.queue.first().expect("a waiting batch has a job in its queue");
            let peers = u64::from(batch.queued[usize::from(first.position.level)]);
            let decision = self.place(id.job(first.position), batch, first, ahead + peers);
            ahead += batch.queue.len() as u64;
            let last = batch.queue.iter().rev().find(|place| !place.is_race);
            let last = last.filter(|&&last| last != first);
            let by_last = || self.place(id.job(last?.position), batch, *last?, ahead);
            if let Some(decision) = decision.or_else(by_last) {
                return Some(decision);
            }
        }
        None
    }

    /// What to do with a job that would be number `rank` in line for a faster machine.
    fn place(&self, id: JobId, batch: &Batch, place: Place, rank: u64) -> Option<Decision> {
        let forecast @ Forecast { params, fleet, now, .. } = self.forecast;
        let (untouched, position) = (Job::default(), place.position);
        let job = batch.jobs.get(&position).unwrap_or(&untouched);
        let work = forecast.work(batch, position);
        let purpose = if place.is_race { Purpose::Race } else { Purpose::Prove };
        let offer = |machine| Decision::Offer(id, machine, purpose);

        if job.offers == 0
            && batch.trials_left > 0
            && position.level == batch.depth().min(1)
            && let Some(machine) = fleet.owed_a_trial(now.lease)
        {
            return Some(Decision::Offer(id, machine, Purpose::Trial));
        }

        let involved = || job.holders().chain(job.failed_by.iter().copied());
        let is_other_owner = |it: MachineId| involved().all(|other| other.prover != it.prover);
        let Some((score, best)) = self.best(job, is_other_owner) else {
            return Some(Decision::Defer(id));
        };
        let leaves_room = |score| self.leaves_room(id, work, score);
        if !place.is_race && (!forecast.rollup.terms.hurry || !leaves_room(score)) {
            let time = forecast.time_until(batch, params.lend_until);
            let merges = batch.merge().scaled((batch.depth() - position.level).into(), 1);
            let has_time = |score| (work + merges) * score * params.thrift_margin <= time;
            let mut drawn = fleet.by_lot(params).take(params.draws);
            let fits =
                |&(score, it): &_| is_other_owner(it) && has_time(score) && leaves_room(score);
            if let Some((_, machine)) = drawn.find(fits) {
                return Some(offer(machine));
            }
        }
        let useful = forecast.fresh_start(batch, position) * params.useful_copy;
        if place.is_race && (forecast.expected(work, score) > useful || !leaves_room(score)) {
            return Some(Decision::Defer(id));
        }
        if !leaves_room(score)
            || !place.is_race && self.calendar.is_sooner(forecast, work, score, rank)
        {
            return None;
        }
        let draws = if job.offers < 2 { 0 } else { (params.draws >> job.failures().min(8)).max(2) };
        let drawn = fleet.by_lot(params).take(draws).filter(|it| is_other_owner(it.1)).min();
        let is_good = |drawn: &(Ratio, _)| match place.is_race {
            true => forecast.expected(work, drawn.0) <= useful,
            false => drawn.0 <= score * params.slowest_draw,
        };
        Some(offer(drawn.filter(is_good).map_or(best, |(_, machine)| machine)))
    }

    /// The best machine of another owner, unless one of the same owner is far better. A machine that
    /// has failed the job is the last resort.
    fn best(&self, job: &Job, is_other: impl Fn(MachineId) -> bool) -> Option<(Ratio, MachineId)> {
        let Forecast { params, fleet, .. } = self.forecast;
        let is_free = |machine| job.holders().all(|holder| holder != machine);
        let fresh = fleet.best(params, |it| is_free(it) && !job.failed_by.contains(&it));
        let Some((score, _)) = fresh else { return fleet.best(params, is_free) };
        let other = fleet.best(params, is_other);
        other.filter(|other| other.0 <= score * params.slowest_draw).or(fresh)
    }

    /// Machines far slower than the typical are of no use to a short window, so they keep no room.
    fn leaves_room(&self, job: JobId, work: Span, score: Ratio) -> bool {
        let Forecast { params, fleet, .. } = self.forecast;
        let room = self.shares.room(job.batch.rollup, self.forecast.expected(work, score));
        let is_slow = fleet.typical[0].get().is_some_and(|pace| score > pace * params.slowest_draw);
        room == Ratio::ZERO || is_slow || fleet.capacity(params)[1] >= room + Ratio::ONE / score
    }
}
