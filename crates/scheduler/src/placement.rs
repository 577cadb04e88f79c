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
//! | a job that has slack | the best outside the *reserve*, which is one slot for each likely miss |
//! | a job's third offer, and later ones | the best of a few by lot, so that no owner holds every copy |

use coppice_proof::{JobId, Span};

use crate::batch::{Batch, Job, Place};
use crate::calendar::Calendar;
use crate::forecast::Forecast;
use crate::shares::Shares;
use crate::{MachineId, Purpose, Ratio, race};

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
        // The target will move by as long as a leaf has waited for its first offer.
        let start = if position.is_leaf() && job.offers == 0 { batch.origin } else { now.lease };
        // The budget is left out. It is there to save races, and a slower machine saves none.
        let time_left = race::last_call(forecast, batch, position, Ratio::ZERO) - start;
        let has_time = |score| forecast.expected(work, score) < time_left;
        if job.offers == 0
            && batch.trials_left > 0
            && (position.level == batch.depth().min(1)
                || !position.is_leaf() && has_time(forecast.usual_pace() * params.slack_margin))
            && let Some(machine) = fleet.owed_a_trial(now.lease)
        {
            return Some(Decision::Offer(id, machine, Purpose::Trial));
        }

        let involved = || job.holders().chain(job.failed_by.iter().copied());
        let is_other_owner = |it: MachineId| involved().all(|other| other.prover != it.prover);
        let Some((score, best)) = self.best(job, is_other_owner) else {
            return Some(Decision::Defer(id));
        };
        let by_lot = |draws| fleet.by_lot(params).take(draws).filter(|it| is_other_owner(it.1));
        let leaves_room = |score| self.leaves_room(id, work, score);
        let mut slowest = score * params.far_slower;
        if place.is_race {
            let useful = forecast.fresh_start(batch, position) * params.useful_copy;
            slowest = Ratio::of((useful - forecast.overhead()).0, work.0);
            if score > slowest {
                return None;
            }
        } else if !forecast.rollup.terms.hurry || !leaves_room(score) {
            let merges = batch.merge().scaled((batch.depth() - position.level).into(), 1);
            let (needed, time) = (
                (work + merges) * params.thrift_margin,
                forecast.time_until(batch, params.lend_until),
            );
            let fits = |&(score, _): &_| needed * score <= time && leaves_room(score);
            if let Some((_, machine)) = by_lot(params.draws).find(fits) {
                return Some(Decision::Offer(id, machine, Purpose::Prove));
            }
        }
        // A few misses put a machine behind its equals. They are no reason to leave it idle.
        let pace =
            fleet.get(best).record.pace.get().unwrap_or(score).max(score / params.far_slower);
        if !leaves_room(score)
            || !place.is_race && self.calendar.is_sooner(forecast, work, pace, rank)
        {
            return None;
        }

        let spare = match fleet.get(best).score {
            Some(_) => fleet.after_reserve(score, forecast.timing.miss_rate, params),
            None => None,
        };
        let mut spare = spare.unwrap_or((score, best));
        if job.offers == 0 && !position.is_leaf() {
            let slowest = forecast.usual_pace() * params.slack_machine;
            let fits = |it: &(Ratio, _)| {
                it.0 >= spare.0 && it.0 <= slowest && has_time(it.0 * params.slack_margin)
            };
            spare = by_lot(params.draws / 4).find(fits).unwrap_or(spare);
        }
        let machine = match job.offers {
            0 if has_time(spare.0) => spare.1,
            0 | 1 => best,
            _ => {
                let drawn = by_lot((params.draws >> job.failures().min(8)).max(2)).min();
                drawn
                    .filter(|drawn| {
                        drawn.0 <= slowest
                            || job.failures() > 1 && drawn.0 <= score * params.far_slower
                    })
                    .map_or(best, |drawn| drawn.1)
            }
        };
        let purpose = if place.is_race { Purpose::Race } else { Purpose::Prove };
        Some(Decision::Offer(id, machine, purpose))
    }

    /// The best machine of another owner, unless one of the same owner is far better. A machine that
    /// has failed the job is the last resort.
    fn best(&self, job: &Job, is_other: impl Fn(MachineId) -> bool) -> Option<(Ratio, MachineId)> {
        let Forecast { params, fleet, .. } = self.forecast;
        let is_free = |machine| job.holders().all(|holder| holder != machine);
        let fresh = fleet.best(params, |it| is_free(it) && !job.failed_by.contains(&it));
        let Some((score, _)) = fresh else { return fleet.best(params, is_free) };
        let other = fleet.best(params, is_other);
        other.filter(|other| other.0 <= score * params.far_slower).or(fresh)
    }

    /// Machines far slower than the typical are of no use to a short window, so they keep no room.
    fn leaves_room(&self, job: JobId, work: Span, score: Ratio) -> bool {
        let Forecast { params, fleet, .. } = self.forecast;
        let room = self.shares.room(job.batch.rollup, work);
        let is_slow = fleet.usual_pace.get().is_some_and(|pace| score > pace * params.far_slower);
        room == Ratio::ZERO || is_slow || fleet.capacity(params)[1] >= room + Ratio::ONE / score
    }
}
