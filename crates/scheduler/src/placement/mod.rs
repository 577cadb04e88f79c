//! Which job an idle machine gets, if any.
//!
//! A job goes where it will finish soonest, as in HEFT (Topcuoglu et al., 2002): to the best idle
//! machine, unless faster ones will come free and get through the queue before that one would finish.
//! A slow machine then looks further back in the queue, where the wait is longer.
//!
//! | except | its machine |
//! |---|---|
//! | a merge with a [notice](crate::notices) | the one that has the notice |
//! | a batch's first few merges, which have the most slack | one that is owed a trial |
//! | a job that finds only slow machines idle | one that is owed a trial, and may be fast |
//! | a job whose best machine has an untried sibling | that sibling |
//! | a job that the trusted machines would make late | a far faster one, whatever its misses |
//! | a job that has failed three times, or seems hard | that of any prover with few misses and time for it, by lot |
//! | a thrifty batch's job | any that has time for it, by lot |
//! | a merge with time to spare | one of about the usual pace, by lot |
//! | a job of a row in a [crowded](rows) fleet | a server with room for the row, or a small machine if the row is being [dealt](dealing) |
//! | a job's third offer, and later ones | the best of a few by lot, so that no owner holds every copy |

mod dealing;
mod price;
mod rows;
mod trials;
mod widening;

use coppice_proof::{BatchId, JobId, Span};

use crate::batch::{Batch, Job, Need, Place};
use crate::calendar::Calendar;
use crate::forecast::Forecast;
use crate::idle::Idle;
use crate::machine::Scored;
use crate::reserve::Reserve;
use crate::room::{Room, Taking, Vacancy};
use crate::shape::Shape;
use crate::shares::Shares;
use crate::{MachineId, Purpose, Ratio, race};

pub(crate) use dealing::is_dealt_to;
pub(crate) use widening::widen;

pub(crate) enum Decision {
    Offer(JobId, MachineId, Purpose),
    /// No idle machine may take this job. It should not hold up those behind it.
    Defer(JobId),
}

/// The first of a rollup's jobs that should start now, with `ahead` jobs in front of them.
pub(crate) fn decide(
    forecast: Forecast<'_>,
    shares: &Shares,
    reserve: &Reserve,
    calendar: &Calendar,
    mut ahead: u64,
) -> Option<Decision> {
    let untouched = Job::default();
    for id in forecast.rollup.waiting.iter().take(forecast.params.search_limit) {
        let batch = &*forecast.rollup.batches[id];
        let head = *batch.queue.first().expect("a waiting batch has a job in its queue");
        let candidate =
            |place| Candidate::new(forecast, shares, reserve, (*id, batch), place, &untouched);
        let is_dealt_whole = batch.dealt.is_some() && rows::is_crowded(forecast, shares, batch);
        if is_dealt_whole
            && let Some(leaf) = batch.next_dealt()
            && let Some(machine) = candidate(leaf).small_taker()
        {
            return Some(Decision::Offer(id.job(leaf.position), machine, Purpose::Prove));
        }
        let idle = idle_for(forecast, shares, batch, head);
        if idle.is_empty()
            || !forecast.may_all_take(*id, batch)
                && any_eligible(forecast, idle, *id, batch).is_none()
        {
            continue;
        }
        let decide = |place, rank| candidate(place).decide(calendar, rank);
        let first = batch.next_place(|| {
            !is_dealt_whole
                && (!rows::has_queue(forecast, shares) || dealing::has_small_taker(forecast, idle))
        });
        let decision =
            decide(first, ahead + u64::from(batch.queued[usize::from(first.position.level)]));
        ahead += batch.queue.len() as u64;
        let last = batch
            .queue
            .iter()
            .rev()
            .find(|place| place.need == Need::Machine)
            .filter(|&&it| it != first);
        if let Some(decision) = decision.or_else(|| decide(*last?, ahead)) {
            return Some(decision);
        }
    }
    None
}

/// The idle machines that are open to the job at this `place`.
fn idle_for<'a>(forecast: Forecast<'a>, shares: &Shares, batch: &Batch, place: Place) -> Idle<'a> {
    let all = forecast.fleet.idle(batch.needs());
    if forecast.is_tight(batch) || forecast.rollup.reach.is_some() {
        return all;
    }
    let all = Idle { has_standby: false, ..all };
    let Some(tiers) = forecast.tiers(batch) else { return all };
    rows::fit_for(forecast, shares, (batch, tiers), place, all)
}

/// An idle machine that may work on the batch, among the best few and a few drawn by lot. Without one
/// the batch is passed over whole, since deferring each of its jobs at every tick would cost too much.
fn any_eligible(
    forecast: Forecast<'_>,
    idle: Idle<'_>,
    id: BatchId,
    batch: &Batch,
) -> Option<Scored> {
    let params = forecast.params;
    let may_take = |machine| forecast.may_take(machine, id, batch);
    let by_lot = || idle.by_lot(params).take(params.draws).find(|it| may_take(it.1));
    let usual = || usual_in_reach(forecast, idle).find(|it| may_take(it.1));
    idle.best(params, may_take).or_else(by_lot).or_else(usual)
}

/// The idle machines at about the score at which a narrow rollup's reach does most of its work. A
/// few fast ones there may be behind many that are unwilling, and a lot would seldom fall on them.
fn usual_in_reach(forecast: Forecast<'_>, idle: Idle<'_>) -> impl Iterator<Item = Scored> {
    let score = forecast.rollup.reach.and_then(|reach| reach.main_score);
    score.into_iter().flat_map(move |score| idle.around(score, forecast.params))
}

/// Whether the rollup's first waiting job must leave this idle `machine` to other rollups.
pub(crate) fn must_leave(
    forecast: Forecast<'_>,
    shares: &Shares,
    reserve: &Reserve,
    machine: MachineId,
) -> bool {
    let Some(&id) = forecast.rollup.waiting.first() else { return false };
    let (batch, untouched) = (&*forecast.rollup.batches[&id], Job::default());
    let first = *batch.queue.first().expect("a waiting batch has a job in its queue");
    let candidate = Candidate::new(forecast, shares, reserve, (id, batch), first, &untouched);
    !candidate.leaves_room((forecast.fleet.score(machine, forecast.params), machine))
}

/// Whether a merge that is not ready yet will probably be a trial. Those are a batch's first few.
/// A fleet's first batch is slow enough without them. A trial that is a left child would cost the
/// merge above it a notice too, so right children are taken.
pub(crate) fn is_kept_for_trial(
    forecast: Forecast<'_>,
    shares: &Shares,
    reserve: &Reserve,
    JobId { batch: id, position }: JobId,
) -> bool {
    let (batch, untouched) = (&*forecast.rollup.batches[&id], Job::default());
    let place = batch.place(position, Need::Machine);
    position.level == 1
        && forecast.fleet.usual_pace.get().is_some()
        && (position.index % 2 == 1 || batch.leaves() < 4)
        && u64::from(position.index / 2) < batch.trials_left
        && Candidate::new(forecast, shares, reserve, (id, batch), place, &untouched)
            .trial()
            .is_some()
}

/// The room and the reserve that a lease of this `work` has to leave.
fn kept(
    forecast: Forecast<'_>,
    shares: &Shares,
    reserve: &Reserve,
    id: JobId,
    job: &Job,
    work: Span,
) -> (Vacancy, Ratio) {
    let (name, work) = (id.batch.rollup, work * job.slot_growth(forecast.params));
    (
        shares.room(name, work, forecast.params),
        reserve.size(forecast, work, shares.get(name).demand),
    )
}

/// A waiting job.
#[derive(Clone, Copy)]
struct Candidate<'a> {
    forecast: Forecast<'a>,
    shares: &'a Shares,
    batch: &'a Batch,
    /// The machines that could take it now.
    idle: Idle<'a>,
    id: JobId,
    job: &'a Job,
    is_race: bool,
    /// Its lease's time on the reference prover, and the slots that it would take.
    work: Span,
    slots: u32,
    /// The capacity that it has to leave idle.
    room: Vacancy,
    /// The capacity that has to be idle before it starts. So a fleet of a few slots keeps none.
    reserve: Ratio,
    /// That, and what short jobs hold.
    whole_reserve: Ratio,
}

impl<'a> Candidate<'a> {
    /// The job at `place` in a batch's queue. One that has had no offer has the state `untouched`.
    fn new(
        forecast: Forecast<'a>,
        shares: &'a Shares,
        reserve: &Reserve,
        (id, batch): (BatchId, &'a Batch),
        place @ Place { position, need, .. }: Place,
        untouched: &'a Job,
    ) -> Candidate<'a> {
        let is_race = need != Need::Machine;
        let (id, job) = (id.job(position), batch.jobs.get(&position).unwrap_or(untouched));
        let work = forecast.work(batch, position);
        let (room, whole_reserve) = kept(forecast, shares, reserve, id, job, work);
        let reserve = whole_reserve - reserve.held;
        let idle = idle_for(forecast, shares, batch, place);
        Candidate {
            forecast,
            shares,
            batch,
            idle,
            id,
            job,
            is_race,
            work,
            slots: 1,
            room,
            reserve,
            whole_reserve,
        }
    }

    /// The same job in a lease of this shape.
    fn with_shape(&self, reserve: &Reserve, Shape { work, slots, .. }: Shape) -> Candidate<'a> {
        let (room, whole_reserve) =
            kept(self.forecast, self.shares, reserve, self.id, self.job, work);
        Candidate {
            work,
            slots,
            room,
            reserve: whole_reserve - reserve.held,
            whole_reserve,
            ..*self
        }
    }

    fn taking(&self, score: Ratio) -> Taking {
        let slot = Ratio::ONE / score;
        Taking { slot, others: slot.times((self.slots - 1).into()) }
    }

    /// What to do with it, if it is number `rank` in line for a faster machine.
    fn decide(&self, calendar: &Calendar, rank: u64) -> Option<Decision> {
        let forecast @ Forecast { params, fleet, .. } = self.forecast;
        let purpose = if self.is_race { Purpose::Race } else { Purpose::Prove };
        let offer = |(_, machine): Scored| Decision::Offer(self.id, machine, purpose);
        if let Some(noticed) = self.noticed() {
            return Some(offer(noticed));
        }
        if let Some(machine) = self.trial() {
            return Some(Decision::Offer(self.id, machine, Purpose::Trial));
        }
        if let Some(any) = self.by_head() {
            return Some(offer(any));
        }
        let Some(best @ (score, machine)) = self.best().map(|it| self.beyond_reaches(it)) else {
            return Some(Decision::Defer(self.id));
        };
        let is_patient = !forecast.rollup.terms.hurry || !self.leaves_room(best);
        if is_patient
            && !self.is_race
            && let Some(any) = self.any_with_time()
        {
            return Some(offer(any));
        }
        // A few misses put a machine behind its equals. They are no reason to leave it idle.
        let pace =
            fleet.get(machine).record.pace.get().unwrap_or(score).max(score / params.far_slower);
        let should_wait = match self.is_race {
            true => !self.is_useful(score) || self.is_too_slow(machine),
            // Whatever the queue, a machine that is too slow is the last resort.
            false => {
                let rank = if self.is_too_slow(machine) { 1 } else { rank };
                self.is_worth_waiting(calendar, pace, rank)
            }
        };
        let has_room =
            |&machine: &MachineId| self.leaves_room((fleet.score(machine, params), machine));
        let is_stuck = (self.is_race || !should_wait) && self.is_too_slow(machine);
        if let Some(machine) = self.last_hope(score, is_stuck).filter(has_room) {
            return Some(Decision::Offer(self.id, machine, purpose));
        }
        if forecast.is_slow(score)
            && let Some(machine) = self.trial_for_speed(calendar, rank).filter(has_room)
        {
            return Some(Decision::Offer(self.id, machine, Purpose::Trial));
        }
        (!should_wait && self.leaves_room(best)).then(|| match self.job.offers {
            0 => match self.trial_for_sibling(best) {
                Some(machine) => Decision::Offer(self.id, machine, Purpose::Trial),
                None => offer(self.spare(best).unwrap_or(best)),
            },
            1 => offer(best),
            _ => offer(self.best_by_lot(score).unwrap_or(best)),
        })
    }

    /// Whether the busy machines that may take it do `rank` such jobs before one of this `pace` does one.
    fn is_worth_waiting(&self, calendar: &Calendar, pace: Ratio, rank: u64) -> bool {
        calendar.is_sooner(self.forecast, self.work, pace, rank, |it| self.may_take(it))
    }

    /// The machine that may have started on it already, if that can take its first offer.
    fn noticed(&self) -> Option<Scored> {
        let Forecast { params, fleet, .. } = self.forecast;
        let (id, _) = self.forecast.notice(self.batch, self.id.position)?;
        let machine = (self.job.offers == 0).then(|| fleet.get(id))?;
        let scored = (fleet.score(id, params), id);
        let is_fit =
            machine.slots.free > 0 && self.may_take(id) && !self.forecast.is_slow(scored.0);
        (is_fit && self.leaves_room(scored)).then_some(scored)
    }

    fn is_too_slow(&self, machine: MachineId) -> bool {
        let due = self.forecast.due_on(self.work, machine);
        due.is_some_and(|due| self.forecast.is_too_slow(self.batch, self.id.position, machine, due))
    }

    /// Its own work, and that of the merges above it.
    fn path(&self) -> Span {
        self.work + self.batch.merge().scaled(self.batch.merges_above(self.id.position), 1)
    }

    /// Whether a machine of this `score` would finish it before its last call.
    fn has_slack_on(&self, score: Ratio) -> bool {
        let Candidate { forecast, batch, id: JobId { position, .. }, .. } = *self;
        // The target will move by as long as a leaf has waited for its first offer.
        let is_first = position.is_leaf() && self.job.offers == 0;
        let start = if is_first { batch.origin } else { forecast.now.lease };
        // The budget is left out. It is there to save races, and a slower machine saves none.
        let slack = race::last_call(forecast, batch, position, Ratio::ZERO) - start;
        forecast.expected(self.work, score) < slack
    }

    fn is_useful(&self, score: Ratio) -> bool {
        let useful = race::useful_time(self.forecast, self.batch, self.id.position, self.job);
        self.forecast.expected(self.work, score) <= useful
    }

    fn leaves_room(&self, scored: Scored) -> bool {
        self.leaves_room_in_fleet(scored) && self.leaves_room_in_reaches(scored)
    }

    fn leaves_room_in_reaches(&self, (score, machine): Scored) -> bool {
        let (Candidate { forecast, shares, .. }, name) = (self, self.id.batch.rollup);
        let (work, slot) = (self.work * self.job.slot_growth(forecast.params), self.taking(score));
        let kept = |room: &Room| {
            (room.against(work, shares.patience(name), forecast.params), self.whole_reserve)
        };
        shares.narrow_rooms.iter().all(|it| it.is_left_by(*forecast, (machine, slot), work, kept))
            && shares
                .neighbours
                .iter()
                .all(|it| it.is_left_by(*forecast, shares, name, (machine, slot), work))
    }

    /// Machines far slower than the usual are of no use to a short window, so they keep no room.
    /// Nor does a fleet with nothing to do, or a small one might never start the job.
    fn leaves_room_in_fleet(&self, (score, machine): Scored) -> bool {
        let Forecast { params, fleet, .. } = self.forecast;
        // A few misses pass, so they do not make a machine useless.
        let own = fleet.get(machine).record.pace.get().unwrap_or(score);
        let [busy, free] = fleet.capacity(params);
        let Taking { slot, others } = self.taking(score);
        let (room, free) = (self.room.rounded_to(slot), free - others);
        room.max(self.reserve).min(busy + others) == Ratio::ZERO
            || fleet.usual_pace.get().is_some_and(|pace| own > pace * params.far_slower)
            || free > self.reserve && (room == Ratio::ZERO || free >= room + slot)
    }

    fn may_take(&self, machine: MachineId) -> bool {
        self.forecast.may_take(machine, self.id.batch, self.batch)
    }

    fn is_free(&self, machine: MachineId) -> bool {
        self.may_take(machine) && self.job.holders().all(|holder| holder != machine)
    }

    fn is_fresh(&self, machine: MachineId) -> bool {
        self.is_free(machine) && !self.job.failed_by.contains(&machine)
    }

    fn is_other_owner(&self, machine: MachineId) -> bool {
        let mut involved = self.job.holders().chain(self.job.failed_by.iter().copied());
        self.may_take(machine) && involved.all(|other| other.prover != machine.prover)
    }

    fn by_lot(&self, draws: usize) -> impl Iterator<Item = Scored> {
        let drawn = self.idle.by_lot(self.forecast.params).take(draws);
        drawn.filter(|&(_, machine)| self.is_other_owner(machine))
    }

    /// The best machine of another owner, unless one of the same owner is far better. A machine that
    /// has failed the job is the last resort, once other jobs have had a turn at it, or if it is far
    /// faster than the rest, and they would leave no time to fail.
    fn best(&self) -> Option<Scored> {
        let (params, job) = (self.forecast.params, self.job);
        // It may be that none of the best few may take it.
        let draws =
            if self.forecast.may_all_take(self.id.batch, self.batch) { 0 } else { params.draws };
        let usual = usual_in_reach(self.forecast, self.idle).filter(|it| self.is_other_owner(it.1));
        let fresh = self.idle.best(params, |it| self.is_fresh(it));
        let fresh = fresh.or_else(|| self.by_lot(draws).chain(usual).min());
        let any = || self.idle.best(params, |it| self.is_free(it));
        let Some((score, machine)) = fresh else {
            return any().filter(|_| job.was_deferred);
        };
        let other = || self.idle.best(params, |it| self.is_other_owner(it));
        let other = if self.is_other_owner(machine) { None } else { other() };
        // Renewals cost no stake, so a fast owner could fill all of the job's room with them.
        if job.live().any(|it| it.is_put_off() && it.machine.prover == machine.prover)
            && let Some(other) = other.or_else(|| self.by_lot(usize::MAX).next())
        {
            return Some(other);
        }
        let best = other.filter(|other| other.0 <= score * params.far_slower).or(fresh)?;
        let is_at_risk = !job.failed_by.is_empty()
            && self.forecast.now.time < self.batch.deadline
            && self.forecast.expected(self.work, best.0)
                > self.forecast.time_to_fail(self.batch, self.id.position);
        let faster = if is_at_risk { any() } else { None };
        faster.filter(|it| it.0 * params.far_slower < best.0).or(Some(best))
    }

    /// The `best` machine, unless a narrow rollup needs that as its room, and another is idle.
    fn beyond_reaches(&self, best: Scored) -> Scored {
        if self.leaves_room_in_reaches(best) {
            return best;
        }
        let drawn = self.idle.by_lot(self.forecast.params).take(self.forecast.params.draws);
        let others = drawn.filter(|&it| self.is_fresh(it.1) && self.leaves_room_in_reaches(it));
        others.min().unwrap_or(best)
    }

    /// A machine on which the rest of the job's path fits well inside the time to lend.
    fn any_with_time(&self) -> Option<Scored> {
        let params = self.forecast.params;
        let path = self.path() * params.thrift_margin;
        let time = self.forecast.time_until(self.batch, params.lend_until);
        self.by_lot(params.draws).find(|&it| path * it.0 <= time && self.leaves_room(it))
    }

    /// For a merge, a machine that does not use up its slack. Slow or unlucky ones earn from these.
    fn spare(&self, (best, machine): Scored) -> Option<Scored> {
        let forecast @ Forecast { params, fleet, .. } = self.forecast;
        fleet.get(machine).score.filter(|_| !self.id.position.is_leaf())?;
        let scores = best..=forecast.usual_pace() * params.slack_machine;
        self.by_lot(params.draws / 4)
            .find(|it| scores.contains(&it.0) && self.has_slack_on(it.0 * params.slack_margin))
    }

    /// A gang can have all the best scores, but not most of the heads. So a job that the best have
    /// let down goes to any prover that has time for it.
    fn by_head(&self) -> Option<Scored> {
        let forecast @ Forecast { params, now, .. } = self.forecast;
        let is_hard = || race::seems_hard(forecast, self.batch, self.id.position);
        if self.is_race || self.job.failures() < params.failures_to_draw && !is_hard() {
            return None;
        }
        let path = self.path();
        let time = forecast.time_until(self.batch, Ratio::ONE);
        let has_time = |score| self.batch.deadline <= now.time || path * score <= time;
        self.idle
            .by_head(params)
            .find(|&it| self.is_other_owner(it.1) && has_time(it.0) && self.leaves_room(it))
    }

    /// The more a job has failed, the fewer are drawn: whoever sabotages it has a fine record.
    fn best_by_lot(&self, best: Ratio) -> Option<Scored> {
        let (params, failures) = (self.forecast.params, self.job.failures());
        let (score, machine) = self.by_lot((params.draws >> failures.min(8)).max(2)).min()?;
        let is_useful = !self.is_race || self.is_useful(score);
        (is_useful && score <= best * params.far_slower).then_some((score, machine))
    }
}
