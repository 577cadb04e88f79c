//! A lease's life in its pool: its terms, its start, and what happens to it.
//!
//! A lease has an [attempt](Attempt) at each job of its row. Each event goes to all of them, and teaches once.

use coppice_proof::{BatchId, JobId, JobSpan, LeaseId, LeaseTime, Position, Span};

use crate::attempt::{Attempt, Known, State};
use crate::batch::Batch;
use crate::check_queue::Delivery;
use crate::forecast::Forecast;
use crate::learn::{Learner, Lesson};
use crate::limits::Limits;
use crate::pool::Pool;
use crate::shape::{Part, Shape, lead};
use crate::{Ending, LeaseEvent, MachineId, Offer, Policy, Purpose, Ratio, placement, race};

/// One job's attempt.
#[derive(Clone, Copy)]
struct Seat {
    job: JobId,
    span: JobSpan,
    number: u32,
}

impl Pool {
    pub(crate) fn single_terms(&self, job: JobId, machine: MachineId, purpose: Purpose) -> Offer {
        let forecast = self.forecast(job.batch.rollup);
        let shape =
            forecast.shape(&forecast.rollup.batches[&job.batch], JobSpan::single(job.position), 1);
        self.terms(job.batch, shape, machine, purpose)
    }

    pub(crate) fn terms(
        &self,
        id: BatchId,
        shape: Shape,
        machine: MachineId,
        purpose: Purpose,
    ) -> Offer {
        let forecast = self.forecast(id.rollup);
        let Limits { mut to_due, to_expiry, to_reissue, is_longest } =
            forecast.limits(&forecast.rollup.batches[&id], shape, machine);
        if purpose == Purpose::Trial {
            // A trial runs to its end, even if it is outrun, or it would measure nothing.
            let score = self.fleet.score(machine, &self.params);
            to_due = to_due.min(forecast.trial_time(shape.work, score));
        }
        // A window that is too tight races whatever the budget says, so it is the first to pay.
        let is_too_tight = self.shares.get(id.rollup).demand.is_too_tight;
        let least = premium(shape).scaled(1, if is_too_tight { 2 } else { 1 }).max(Span(1));
        let is_owed = self.fleet.get(machine).record.lost_work >= least;
        let has_premium = purpose == Purpose::Race
            || is_owed && forecast.rollup.terms.hurry && self.network.policy == Policy::Race;
        Offer {
            job: id.job(shape.span.top),
            height: shape.span.height,
            slots: shape.slots,
            machine,
            purpose,
            has_premium,
            to_due,
            to_expiry,
            to_reissue,
            is_longest,
            is_overtime: false,
            work: shape.work.max(shape.declared),
        }
    }

    /// The attempt that speaks for a new lease.
    fn lead_attempt(
        &self,
        offer: &Offer,
        shape: Shape,
        number: u32,
        offered_at: LeaseTime,
    ) -> Attempt {
        let (&Offer { job: id, machine, purpose, .. }, params) = (offer, &self.params);
        let (forecast, at) = (self.forecast(id.batch.rollup), lead(shape.span));
        let (batch, score) =
            (&forecast.rollup.batches[&id.batch], self.fleet.score(machine, params));
        let known = match (self.fleet.get(machine).record.pace.get(), self.fleet.first_pace.get()) {
            (Some(_), _) => Known::Machine,
            (None, Some(_)) => Known::Others,
            (None, None) => Known::Nobody,
        };
        let all = shape.total.scaled(shape.work.0, shape.declared.0.max(1));
        let cost = if purpose == Purpose::Race { all } else { Span::ZERO };
        let demand = self.shares.get(id.batch.rollup).demand;
        Attempt {
            number,
            serial: self.offers,
            machine,
            capabilities: self.fleet.get(machine).capabilities,
            purpose,
            offered_at,
            score,
            expected_at: offered_at + forecast.expected(shape.work, score),
            charged: cost.min(forecast.rollup.race_allowance),
            is_short: !offer.is_overtime
                && self.reserve.size(forecast, time_held(forecast, batch, shape), demand)
                    == Ratio::ZERO,
            is_long: race::seems_hard(forecast, batch, at),
            in_overtime: self.fleet.speed(machine, params).times(offer.is_overtime.into()),
            known,
            state: State::Timely,
            is_claimed: false,
            is_renewed: false,
            is_silent: false,
            spared_until: LeaseTime::default(),
            in_transit_until: LeaseTime::default(),
            delivery: Delivery::Awaited,
            part: (!shape.span.is_single()).then_some(Part { shape, seat: 0 }),
        }
    }

    pub(crate) fn lease_started(&mut self, offer: &Offer, number: u32, offered_at: LeaseTime) {
        let (&Offer { job: top, height, slots, machine, purpose, .. }, params) =
            (offer, self.params);
        let (id, span) = (top.batch, JobSpan { top: top.position, height });
        let forecast = self.forecast(id.rollup);
        let batch = &forecast.rollup.batches[&id];
        let (shape, row) = (forecast.shape(batch, span, slots), span.row(batch.tree()));
        let (first, time) = (
            self.lead_attempt(offer, shape, number, offered_at),
            time_held(forecast, batch, shape),
        );
        let is_first = batch.jobs.get(&lead(span)).is_none_or(|job| job.offers == 0);
        if is_first && span.row_level() == 0 {
            self.note_first_leaves(id, shape, machine);
        }

        let held = first.capacity().times(slots.into());
        self.shares.take_slots(id.rollup, held);
        let mut rooms = std::mem::take(&mut self.shares.narrow_rooms);
        rooms.iter_mut().for_each(|room| room.take(self.forecast(id.rollup), machine, time, held));
        self.shares.narrow_rooms = rooms;
        let is_refund = offer.has_premium && purpose != Purpose::Race;
        let refund = if is_refund { premium(shape) } else { Span::ZERO };
        self.fleet.note_offer(machine, refund, span.row_level() > 0, self.now.lease, &params);
        let rollup = self.rollup_mut(id.rollup);
        rollup.race_allowance = rollup.race_allowance - first.charged;
        let batch = rollup.batch_mut(id);
        batch.trials_left = batch.trials_left.saturating_sub((purpose == Purpose::Trial).into());

        for (seat, at) in (0..).zip(row.clone()) {
            let part = first.part.map(|part| Part { seat, ..part });
            let charged = if seat == 0 { first.charged } else { Span::ZERO };
            self.seat(id.job(at), Attempt { serial: self.offers, part, charged, ..first });
        }
        if is_first && purpose == Purpose::Prove {
            self.give_notice(top, machine);
        }
        row.for_each(|at| _ = self.review(id.job(at)));
        self.regroup(top);
    }

    fn seat(&mut self, id: JobId, attempt: Attempt) {
        self.offers += 1;
        self.live_leases += u64::from(attempt.holds_slot());
        self.calendar.set(&attempt, true);
        self.in_overtime = self.in_overtime + attempt.in_overtime;
        self.reserve.held = self.reserve.held + attempt.in_reserve();
        let job = self.job_mut(id);
        (job.offers, job.was_deferred) = (job.offers + 1, false);
        job.attempts.reserve_exact(1);
        job.attempts.push(attempt);
    }

    /// Leaves are about to have their first offer. Their wait in the queue moves their batch's target in full,
    /// and so does the time that their span adds.
    fn note_first_leaves(&mut self, id: BatchId, shape: Shape, machine: MachineId) {
        let forecast = self.forecast(id.rollup);
        let batch = &forecast.rollup.batches[&id];
        let (path, first) = (forecast.path_from(batch, 0), lead(shape.span));
        let ways = shape.span.row(batch.tree()).map(|it| forecast.way_to_root(batch, it));
        let wait = forecast.now.lease + ways.max().unwrap_or_default() - (batch.origin + path);
        let way = forecast.sprint_of(shape) + forecast.way_above(batch, shape.span.top);
        let lag = forecast.now.lease + way - (batch.origin + wait + path);
        let tiers = forecast
            .tiers(batch)
            .filter(|_| placement::is_dealt_to(forecast, &self.shares, batch, machine));
        let dealt = tiers.map(|it| Position { level: it.top(0), index: first.index >> it.top(0) });

        let is_lone = shape.span.is_single()
            && forecast.tiers(batch).is_some()
            && !self.fleet.is_small(machine);

        let batch = self.batch_mut(id);
        batch.lone_leaves += u16::from(is_lone);
        batch.origin = batch.origin + wait;
        batch.dealt = dealt.map(JobSpan::subtree).or(batch.dealt);
        if !shape.span.is_single() {
            batch.longest_span = batch.longest_span.max(shape.work);
            batch.span_lag = batch.span_lag.max(lag);
        }
    }

    pub(crate) fn mark_overdue(&mut self, job: JobId) {
        let forecast = self.forecast(job.batch.rollup);
        let batch = &forecast.rollup.batches[&job.batch];
        let work = forecast.work(batch, job.position);
        let attempts = batch.jobs[&job.position].attempts.iter();
        let timely = attempts.filter(|attempt| attempt.state == State::Timely);
        let overdue =
            timely.filter(|attempt| forecast.due_at(batch, work, attempt) <= self.now.lease);
        let seat = |it: &Attempt| Seat { job, span: it.span(job.position), number: it.number };
        for seat in Vec::from_iter(overdue.map(seat)) {
            self.advance(seat, State::Overdue, true);
        }
    }

    /// Moves an attempt on to `state`, and frees what it held. Returns the attempt as it was.
    fn advance(&mut self, seat @ Seat { job, .. }: Seat, state: State, is_miss: bool) -> Attempt {
        let attempt = self.attempt_mut(seat);
        let before = *attempt;
        attempt.state = state.max(before.state);
        if before.state == State::Timely {
            self.calendar.set(&before, false);
            if is_miss && before.is_lead() {
                let lesson = Lesson::of(self.forecast(job.batch.rollup), job, before);
                self.learner(job.batch).on_overdue(&lesson);
            }
        }
        if before.is_live() && state >= State::Expired && before.holds_slot() {
            self.live_leases -= 1;
            self.in_overtime = self.in_overtime - before.in_overtime;
            self.reserve.held = self.reserve.held - before.in_reserve();
            self.shares
                .update(job.batch.rollup, |share| share.held = share.held - before.capacity());
        }
        before
    }

    fn attempt_mut(&mut self, Seat { job, span, number }: Seat) -> &mut Attempt {
        let mut attempts = self.job_mut(job).attempts.iter_mut();
        let found = attempts.find(|it| it.number == number && it.span(job.position) == span);
        found.expect("a lease has an attempt at each job of its row")
    }

    fn learner(&mut self, batch: BatchId) -> Learner<'_> {
        let rollup = self.rollups.get_mut(&batch.rollup).expect("a rollup is never removed");
        let Pool { params, now, fleet, timing, .. } = self;
        let (hurry, rollup) = (rollup.terms.hurry, &mut rollup.timing);
        Learner { params, now: now.lease, fleet, timing, rollup, hurry }
    }

    pub(crate) fn lease_changed(&mut self, id: LeaseId, event: LeaseEvent) {
        let batch = &self.rollups[&id.job.batch.rollup].batches[&id.job.batch];
        let Some((at, &first)) = batch.lead_of(id) else { return };
        let (span, number) = (first.span(at), id.attempt);
        let seats =
            span.row(batch.tree()).map(|at| Seat { job: id.job.batch.job(at), span, number });
        seats.clone().for_each(|seat| self.spare(seat.job));
        match event {
            LeaseEvent::Ended(ending) => self.end(id, seats.clone(), ending),
            _ => seats.clone().for_each(|seat| self.note(seat, event)),
        }
        // The time for a download says nothing of how long claims take.
        if event == LeaseEvent::Renewed || event == LeaseEvent::Claimed && !first.is_renewed {
            let delay = self.now.lease - first.offered_at;
            self.timing.claimed_after(delay, self.network.tick, &self.params);
        }
        if event != LeaseEvent::Claimed || first.is_renewed {
            seats.for_each(|seat| _ = self.review(seat.job));
        }
    }

    fn note(&mut self, seat: Seat, event: LeaseEvent) {
        let attempt = self.attempt_mut(seat);
        let machine = attempt.machine;
        match event {
            LeaseEvent::Claimed | LeaseEvent::Renewed => {
                (attempt.is_claimed, attempt.is_renewed) = (true, event == LeaseEvent::Renewed);
            }
            LeaseEvent::Silent => {
                let is_believed = self.fleet.get(machine).record.false_alarm == 0;
                self.attempt_mut(seat).is_silent |= is_believed;
            }
            LeaseEvent::InTransit(until) => {
                attempt.in_transit_until = attempt.in_transit_until.max(until);
            }
            LeaseEvent::Received(at) => attempt.delivery.queue(at),
            LeaseEvent::Withdrawn => attempt.delivery = Delivery::Withdrawn,
            LeaseEvent::Expired => {
                self.advance(seat, State::Expired, true);
                self.job_mut(seat.job).timeouts += 1;
            }
            LeaseEvent::GivenBack => {
                self.advance(seat, State::GivenBack, true);
                let job = self.job_mut(seat.job);
                job.note_failure(machine);
                job.goes_alone |= !seat.span.is_single();
            }
            LeaseEvent::Ended(_) => unreachable!("the whole lease ends at once"),
        }
    }

    /// Without races a job's leases fail one after another, so each such report counts twice.
    pub(crate) fn ran_out_of_time(&mut self, id: JobId) {
        let weight = if self.network.policy == Policy::Race { 1 } else { 2 };
        if let Some(job) = self.batch_mut(id.batch).jobs.get_mut(&id.position) {
            job.timeouts += weight;
            self.review(id);
        }
    }

    pub(crate) fn job_proved(&mut self, id: JobId) {
        if self.rollups[&id.batch.rollup].batches[&id.batch].needs_proof(id.position) {
            self.mark_proved(id);
            self.regroup(id);
        }
    }

    fn mark_proved(&mut self, id: JobId) {
        let batch = self.batch_mut(id.batch);
        batch.mark_proved(id.position);
        if batch.jobs.contains_key(&id.position) {
            self.review(id);
        }
    }

    fn end(&mut self, id: LeaseId, mut seats: impl Iterator<Item = Seat>, ending: Ending) {
        let (first, batch) = (seats.next().expect("a row has a job"), id.job.batch);
        let attempt = self.advance(first, State::Expired, false);
        let lesson = Lesson::of(self.forecast(batch.rollup), first.job, attempt);
        let now = self.now.lease;
        let rollup = self.rollup_mut(batch.rollup);
        rollup.race_allowance = rollup.race_allowance + attempt.unspent(now);
        let is_win = matches!(ending, Ending::Proved | Ending::Delayed)
            && rollup.batches[&batch].needs_proof(first.span.top);
        self.unseat(first, &attempt, ending);
        for seat in seats {
            let attempt = self.advance(seat, State::Expired, false);
            self.unseat(seat, &attempt, ending);
        }
        if is_win {
            let job = self.job_mut(first.job);
            let (denials, overruns) = (std::mem::take(&mut job.denied_by), job.overruns());
            self.learner(batch).on_overruns(&lesson, overruns);
            self.learner(batch).on_refuted(&lesson, &denials);
            self.cover(batch, first.span);
        }
        self.settle_notice(id, attempt.machine, is_win && !lesson.is_held_back);
        let forecast = self.forecast(batch.rollup);
        let state = &forecast.rollup.batches[&batch];
        if is_win && id.job.position.level == state.depth() {
            let taken = self.now.lease - state.origin;
            let slowdown = Ratio::of(taken.0, forecast.path_from(state, 0).0);
            self.learner(batch).on_root(slowdown);
        }
        self.learner(batch).on_end(&lesson, ending, is_win);
    }

    /// Takes an `attempt` that has ended off its job.
    fn unseat(&mut self, Seat { job, span, .. }: Seat, attempt: &Attempt, ending: Ending) {
        let now = self.now.lease;
        let job = self.job_mut(job);
        job.attempts.retain(|it| it.serial != attempt.serial);
        if matches!(ending, Ending::Declined | Ending::Expired | Ending::Forged) {
            job.note_failure(attempt.machine);
        }
        if ending == Ending::Declined && attempt.is_claimed && attempt.state == State::Timely {
            // Only one job of a span need be at fault, so the proof of another refutes nobody.
            match span.is_single() {
                true => job.note_denial(attempt.machine, now),
                false => job.goes_alone |= !attempt.is_renewed,
            }
        }
    }

    /// Every job of the span has its proof. The caller reviews those of the row.
    fn cover(&mut self, id: BatchId, span: JobSpan) {
        let work_left = |it: &Pool| {
            let forecast = it.forecast(id.rollup);
            forecast.work_left(&forecast.rollup.batches[&id])
        };
        let before = work_left(self);
        for at in span.jobs(self.batch_mut(id).tree()) {
            let batch = self.batch_mut(id);
            match batch.needs_proof(at) {
                true if at.level == span.row_level() => batch.mark_proved(at),
                true => self.mark_proved(id.job(at)),
                false => {}
            }
        }
        let (work, Pool { shares, now, params, .. }) = (before - work_left(self), self);
        shares.update(id.rollup, |it| it.burst.earn(work, now.lease, params));
    }
}

/// For how long a lease may keep its slots, as a time of the reference prover.
fn time_held(forecast: Forecast<'_>, batch: &Batch, shape: Shape) -> Span {
    let job = batch.jobs.get(&lead(shape.span));
    shape.work * job.map_or(Ratio::ONE, |job| job.slot_growth(forecast.params))
}

/// The market's premium is half of a reward, so it pays for half of the work.
fn premium(shape: Shape) -> Span {
    shape.total.scaled(1, 2).max(Span(1))
}
