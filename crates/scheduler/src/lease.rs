//! The life of a lease: its terms, its start, and each event until its end.

use coppice_proof::{JobId, LeaseId, LeaseTime, Span};

use crate::job::{Attempt, State};
use crate::pool::Pool;
use crate::{Ending, LeaseEvent, MachineId, Offer, Policy, Purpose, Ratio};

/// The market's premium is half of a job's reward, so it pays for half of its work.
fn premium(declared: Span) -> Span {
    Span((declared.0 / 2).max(1))
}

impl Pool {
    pub(crate) fn terms(&self, job: JobId, machine: MachineId, purpose: Purpose) -> Offer {
        let (forecast, known) = (self.forecast(job.batch), self.fleet.get(machine));
        let [mut to_due, to_expiry] = forecast.limits(job.position, machine);
        // It soon binds its prover, so that it runs to its end and measures the machine even if outrun.
        let is_new = known.score.is_none() && self.fleet.usual.weight >= self.params.evidence();
        if purpose == Purpose::Trial || is_new {
            let usual = forecast.expected(forecast.work(job.position), self.fleet.usual_pace());
            let is_first = forecast.batch.jobs.get(&job.position).is_none_or(|it| it.offers == 0);
            to_due = to_due.min(usual * self.params.trial_due.times(is_first.into()));
        }
        let is_owed = known.record.lost_work >= premium(forecast.batch.declared(job.position));
        let has_premium = purpose == Purpose::Race
            || is_owed && forecast.rollup.terms.hurry && self.network.policy == Policy::Race;
        Offer { job, machine, purpose, has_premium, to_due, to_expiry }
    }

    pub(crate) fn lease_started(&mut self, offer: &Offer, number: u32, offered_at: LeaseTime) {
        let &Offer { job: id @ JobId { position, .. }, machine, purpose, .. } = offer;
        let (forecast, known) = (self.forecast(id.batch), self.fleet.get(machine));
        let score = self.fleet.score(machine, &self.params);
        // A trial is often of a machine with many misses, so its job counts on the score.
        let pace = known.record.pace.get().filter(|_| purpose != Purpose::Trial).unwrap_or(score);
        let attempt = Attempt {
            number,
            machine,
            purpose,
            offered_at,
            score,
            expected_at: offered_at + forecast.expected(forecast.work(position), pace),
            is_measured: known.record.pace.get().is_some(),
            state: State::Timely,
            is_claimed: false,
            is_silent: false,
            delivered_at: None,
        };
        // A leaf's wait in the queue moves its batch's target in full.
        let is_first = forecast.batch.jobs.get(&position).is_none_or(|job| job.offers == 0);
        let origin = (is_first && position.is_leaf()).then(|| forecast.origin_with(position));
        let (declared, is_race) = (forecast.batch.declared(position), purpose == Purpose::Race);
        let refund = if offer.has_premium && !is_race { premium(declared) } else { Span::ZERO };

        self.live_leases += 1;
        self.calendar.set(&attempt, true);
        self.shares.take_slot(id.batch.rollup, Ratio::ONE / score);
        self.fleet.note_offer(machine, refund, self.now.lease);
        (!position.is_leaf()).then(|| self.fleet.sample_best_pace(&self.params));
        let batch = self.batch_mut(id.batch);
        batch.origin = origin.unwrap_or(batch.origin);
        batch.trials_left -= u64::from(purpose == Purpose::Trial);
        if is_race && position.is_leaf() {
            batch.raced_leaf_work = batch.raced_leaf_work + declared;
        }
        let job = batch.jobs.entry(position).or_default();
        (job.offers, job.was_deferred) = (job.offers + 1, false);
        job.attempts.reserve_exact(1);
        job.attempts.push(attempt);
        self.review(id);
    }

    fn attempt_mut(&mut self, id: LeaseId) -> Option<&mut Attempt> {
        let job = self.batch_mut(id.job.batch).jobs.get_mut(&id.job.position)?;
        job.attempts.iter_mut().find(|attempt| attempt.number == id.attempt)
    }

    pub(crate) fn lease_changed(&mut self, id: LeaseId, event: LeaseEvent) {
        let now = self.now.lease;
        let Some(attempt) = self.attempt_mut(id) else { return };
        let (machine, delay) = (attempt.machine, now - attempt.offered_at);
        match event {
            LeaseEvent::Claimed => {
                attempt.is_claimed = true;
                return self.timing.claimed_after(delay, self.network.tick, &self.params);
            }
            LeaseEvent::Silent => {
                let is_believed = self.fleet.get(machine).record.false_alarm == 0;
                self.attempt_mut(id).into_iter().for_each(|it| it.is_silent |= is_believed);
            }
            LeaseEvent::Delivered => attempt.delivered_at = Some(now),
            LeaseEvent::Expired => {
                self.advance(id, State::Expired, true);
                self.job_mut(id.job).expiries += 1;
            }
            LeaseEvent::GivenBack => {
                self.advance(id, State::GivenBack, true);
                self.job_mut(id.job).note_failure(machine);
            }
            LeaseEvent::Ended(ending) => self.end(id, ending),
        }
        self.review(id.job);
    }

    /// Moves an attempt on to `state`, and frees what it held. Returns the attempt as it was.
    pub(crate) fn advance(&mut self, id: LeaseId, state: State, is_miss: bool) -> Attempt {
        let attempt = self.attempt_mut(id).expect("the caller has found it");
        let before = *attempt;
        attempt.state = state.max(before.state);
        if before.state == State::Timely {
            self.calendar.set(&before, false);
            if is_miss && before.delivered_at.is_none() {
                self.on_overdue(id.job, &before);
            }
        }
        if before.state < State::Expired && state >= State::Expired {
            self.live_leases -= 1;
            let speed = Ratio::ONE / before.score;
            self.shares.update(id.job.batch.rollup, |share| share.held = share.held - speed);
        }
        before
    }

    fn end(&mut self, id: LeaseId, ending: Ending) {
        let (attempt, job) = (self.advance(id, State::Expired, false), self.job_mut(id.job));
        job.attempts.retain(|attempt| attempt.number != id.attempt);
        let is_win = ending == Ending::Proved && !std::mem::replace(&mut job.is_over, true);
        if matches!(ending, Ending::Declined | Ending::Expired | Ending::Forged) {
            job.note_failure(attempt.machine);
        } else if is_win {
            let batch = self.batch_mut(id.job.batch);
            batch.mark_proved(id.job.position);
            batch.lowest_unproved().is_none().then(|| self.learn_slowdown(id.job.batch));
        }
        self.on_end(id.job, &attempt, ending, is_win);
    }
}
