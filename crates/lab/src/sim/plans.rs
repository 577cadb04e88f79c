//! What a daemon will do with an offer, decided the moment that it arrives.

use std::time::Duration;

use coppice_market::{Assignment, FailureCause, SpanJob};
use coppice_proof::Digest;

use super::World;
use super::spans::{self, Course, Fate};
use crate::adversary::{Conduct, Opportunity, Plan};

/// The daemon gives a job back this long before expiry, or a tenth of the lease if that is less.
const MOST_EXPIRY_MARGIN: Duration = Duration::from_secs(3);

/// A daemon runs a program's leaf before it proves it, which is so many times quicker.
const RUNS_PER_PROOF: u32 = 20;

/// A plan, and what goes with it in the daemon's book.
#[derive(Clone, Copy)]
pub(super) struct Intent {
    pub(super) plan: Plan,
    /// How many slots are proving at once, on average.
    pub(super) width: f64,
    /// How long it waits before it claims.
    pub(super) hesitation: Duration,
    /// What it will say, if it gives the job back.
    pub(super) cause: FailureCause,
    /// A leaf and the digest of its inputs, if that is an objection.
    pub(super) objects_to: Option<(u16, Digest)>,
}

/// An honest daemon that is still proving just before expiry gives the job back for lack of time.
fn heed_expiry(plan: Plan, expires_in: Duration, allowed: Duration) -> (Plan, FailureCause) {
    let last_moment = expires_in.saturating_sub(MOST_EXPIRY_MARGIN.min(allowed / 10));
    let is_unfinished = plan.delivers_after == Some(plan.proving) && plan.proving > last_moment;
    if plan.conduct == Conduct::Honest && is_unfinished {
        (plan.given_back_after(plan.conduct, last_moment), FailureCause::OutOfTime)
    } else {
        (plan, FailureCause::OutOfMemory)
    }
}

impl World<'_> {
    /// Nothing if it declines. It can start once it is done `fetching`.
    pub(super) fn intend(
        &mut self,
        prover: usize,
        offer: &Assignment,
        fetching: Duration,
    ) -> Option<Intent> {
        let &Assignment { lease: id, time_allowed, expires_at, work, .. } = offer;
        let now = self.market.lease_time();
        let ends_at = expires_at.filter(|&at| now < at).or(self.market.make_good_until(id));
        let time_left = ends_at.map_or(time_allowed, |at| at - now);
        let expires_in = Duration::from(time_left).saturating_sub(fetching);
        let (span, group) = (offer.job_span(), &self.cast.provers[prover].group);
        let objects = span.row_level() == 0 && group.object.contains(&id.job.batch.rollup);
        let opportunity = Opportunity {
            now: self.now,
            level: self.provers[prover].character.level_for(span),
            work: self.true_work(id.job, Duration::from_millis(work.0)),
            expires_in,
            due_in: self.time_to_due(id).saturating_sub(fetching),
            is_poisoned: self.rollup_of(id.job).is_poisoned(id.job),
        };
        let plan = self.provers[prover].character.plan(opportunity);
        let (plan, width) = match self.play_span(prover, offer, expires_in) {
            None => (plan, 1.0),
            Some(course) => (plan.along(course), course.effort.div_duration_f64(course.took)),
        };
        let (plan, hesitation) = self.scheme(prover, offer, (plan, width), expires_in)?;

        let first = offer.span.as_ref().map(|it| (it.jobs[0].position(), it.jobs[0].input_digest));
        let (first, inputs) = first.unwrap_or((offer.lease.job.position, offer.input_digest));
        let objects_to = objects.then_some(first.index).zip(inputs);
        let plan = match objects_to {
            Some(_) => plan.given_back_after(Conduct::Honest, plan.proving / RUNS_PER_PROOF),
            None => plan,
        };
        let (plan, cause) = heed_expiry(plan, expires_in, time_allowed.into());
        let cause =
            self.excuse(prover).filter(|_| plan.conduct == Conduct::GiveBack).unwrap_or(cause);
        Some(Intent { plan, width, hesitation, cause, objects_to })
    }

    fn play_span(&mut self, prover: usize, offer: &Assignment, limit: Duration) -> Option<Course> {
        let (jobs, batch) = (&offer.span.as_ref()?.jobs, offer.lease.job.batch);
        let tree = self.rollup_of(offer.lease.job).tree(batch.sequence);
        let draw = |job: &SpanJob| {
            let id = batch.job(job.position());
            let work = self.true_work(id, Duration::from_millis(job.work.0));
            let is_poisoned = self.rollup_of(id).is_poisoned(id);
            let character = &mut self.provers[prover].character;
            let time =
                character.job_time(work).max(self.scenario.work.own_checks(id.position.level));
            if character.stalls_inner(self.now, id.position.level) {
                Fate::Hangs
            } else if is_poisoned {
                Fate::Failed(time / 2)
            } else {
                Fate::Proved(time.max(Duration::from_nanos(1)))
            }
        };
        Some(spans::play(offer, jobs, tree, limit, draw))
    }
}

impl Plan {
    /// The same conduct, in a span whose jobs take this `course`.
    fn along(self, Course { took, has_failed, .. }: Course) -> Self {
        let stretched = |time: Duration| took.mul_f64(time.div_duration_f64(self.proving).min(1.0));
        let plan = Self {
            proving: self.gives_back_after.map_or(took, |delay| delay.min(took)),
            delivers_after: self
                .delivers_after
                .map(|it| if it == self.proving { took } else { it.max(took) }),
            silent_after: self.silent_after.map(stretched),
            ..self
        };
        match plan.conduct {
            Conduct::Honest | Conduct::Sandbag if has_failed => {
                plan.given_back_after(plan.conduct, took)
            }
            _ => plan,
        }
    }
}
