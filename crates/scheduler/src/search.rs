//! The search for the next offer: rollups are asked in turn whether they want an idle machine.
//!
//! In a full fleet the idle machines are the slow ones, and most rollups prefer to wait. Their answer
//! stands until time passes, a better machine is idle, or they get another job. So it is remembered,
//! and a command asks about as many rollups as it makes offers.

use coppice_proof::{Capabilities, JobId, RollupName, Span};
use serde::{Deserialize, Serialize};

use crate::placement::{self, Decision};
use crate::pool::Pool;
use crate::race::Want;
use crate::shares::Turn;
use crate::standing::FEW_NAMES;
use crate::{Offer, Purpose, Ratio};

/// How many rollups one search asks, beyond the first `search_limit`. The next command goes on from there.
const MAX_FURTHER_ROLLUPS: usize = 96;
/// A lease books its check at once, however long its job. So a rollup that starts very long jobs goes
/// first for a while, which must be no more than one part in this many of a waiting rollup's window.
const HORIZONS_PER_WINDOW: u64 = 8;

/// The first rollups in turn want none of the machines that are idle in this tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Declined {
    /// The score of the best of those machines.
    score: Ratio,
    /// The last of those rollups, and how many jobs they have waiting.
    through: (Turn, RollupName),
    jobs: u64,
    /// A rollup that has queued a job since.
    except: Option<RollupName>,
}

impl Declined {
    /// What still stands once this rollup has queued a job.
    pub(crate) fn except(self, name: RollupName) -> Option<Declined> {
        self.except.is_none_or(|it| it == name).then_some(Declined { except: Some(name), ..self })
    }
}

impl Pool {
    pub(crate) fn next_offer(&mut self) -> Option<Offer> {
        while !self.is_settled && self.fleet.has_free_slot() {
            let decision = self.search()?;
            if let Some(offer) = self.carry_out(decision) {
                return Some(offer);
            }
        }
        None
    }

    /// See [`crate::Scheduler::for_scarce_checks`].
    pub(crate) fn for_scarce_checks(
        &mut self,
        offer: Offer,
        cost: impl Fn(RollupName) -> u64,
    ) -> Offer {
        let first = self.params.search_limit;
        let names = Vec::from_iter(self.shares.in_turn(first).take(first).map(|(_, name)| name));
        let Some(window) = names.iter().map(|&name| self.shares.get(name).window).min() else {
            return offer;
        };
        let load = |name| self.check_load(name, cost(name), window.scaled(1, HORIZONS_PER_WINDOW));
        let own = load(offer.job.batch.rollup);
        let rivals = names.into_iter().map(|name| (load(name), name));
        let mut rivals = Vec::from_iter(rivals.filter(|(load, _)| *load < own));
        rivals.sort_by_key(|(load, _)| *load);
        for (_, name) in rivals {
            if let Some(offer) = self.ask(name, 0).and_then(|decision| self.carry_out(decision)) {
                return offer;
            }
        }
        offer
    }

    /// The microseconds of checking that the rollup's leases call for in a second, over its weight.
    /// Each calls for one check in the time that its job takes, or in the `horizon` if that is less.
    fn check_load(&self, name: RollupName, check_micros: u64, horizon: Span) -> Ratio {
        let (share, forecast) = (self.shares.get(name), self.forecast(name));
        let newest = forecast.rollup.open_batches().next_back();
        let work = newest.map(|(_, it)| forecast.work_left(it).scaled(1, it.unproved_jobs()));
        let pace = forecast.usual_pace();
        let cycle = (work.unwrap_or_default() * pace).min(horizon) + Span(check_micros / 1_000 + 1);
        (share.held * pace / share.weight()).times(check_micros).scaled(1_000, cycle.0)
    }

    fn carry_out(&mut self, decision: Decision) -> Option<Offer> {
        match decision {
            // The batch's target may have moved while the race waited.
            Decision::Offer(job, _, Purpose::Race)
                if !matches!(self.review(job), Want::Rescue | Want::Race) => {}
            Decision::Offer(job, machine, purpose) => {
                return Some(self.terms(job, machine, purpose));
            }
            Decision::Defer(job) => self.defer(job),
        }
        None
    }

    /// Takes a waiting job out of its queue for a tick, so that it holds up none behind it.
    pub(crate) fn defer(&mut self, job: JobId) {
        let (until, deferred) = (self.now.lease + self.network.tick, self.job_mut(job));
        (deferred.not_before, deferred.was_deferred) = (until, true);
        self.review(job);
    }

    fn search(&mut self) -> Option<Decision> {
        // A better machine is usually taken at once, and the answer then stands again.
        let standing = self.declined.filter(|it| it.score <= self.best_idle_score());
        if let Some(declined @ Declined { except: Some(name), through, .. }) = standing {
            // The jobs ahead of it are not counted, so it takes no machine that they have declined.
            let has_declined = self.shares.get(name).turn().is_some_and(|it| (it, name) <= through);
            if let Some(decision) = has_declined.then(|| self.ask(name, 0)).flatten() {
                return Some(decision);
            }
            self.declined = Some(Declined { except: None, ..declined });
        }

        let (first, skipped) = (self.params.search_limit, standing.map(|it| it.through));
        let (mut jobs, mut passed) = (standing.map_or(0, |it| it.jobs), None);
        let mut turns = self.shares.in_turn(first).filter(|&turn| Some(turn) > skipped);
        let decision = turns.by_ref().take(first + MAX_FURTHER_ROLLUPS).find_map(|turn| {
            let decision = self.ask(turn.1, jobs);
            if decision.is_none() {
                (jobs, passed) = (jobs + self.rollups[&turn.1].waiting_jobs, Some(turn));
            }
            decision
        });
        let is_settled = decision.is_none() && turns.next().is_none();
        drop(turns);
        self.is_settled = is_settled;
        self.shares.pass(passed);
        // A few rollups are simply asked again: a slot that comes free can change an answer in other ways.
        if let Some(through) = passed
            && self.shares.waiting_rollups() > FEW_NAMES
            && (decision.is_none() || self.declined.is_none_or(|it| it.through < through))
        {
            let score = self.best_idle_score();
            self.declined = Some(Declined { score, through, jobs, except: None });
        }
        decision
    }

    fn ask(&self, name: RollupName, ahead: u64) -> Option<Decision> {
        placement::decide(self.forecast(name), &self.shares, &self.reserve, &self.calendar, ahead)
    }

    fn best_idle_score(&self) -> Ratio {
        let best = self.fleet.idle(Capabilities::NONE).best(&self.params, |_| true);
        best.map_or(Ratio::MAX, |(score, _)| score)
    }
}
