//! The search for the next offer: rollups are asked in turn whether they want an idle machine.
//!
//! In a full fleet the idle machines are the slow ones, and most rollups prefer to wait. Their answer
//! stands until time passes, a better machine is idle, or they get another job. So it is remembered,
//! and a command asks about as many rollups as it makes offers.

use coppice_proof::{Capabilities, JobId, RollupName};

use crate::idle::Idle;
use crate::placement::{self, Decision};
use crate::pool::{Declined, Pool};
use crate::race::Want;
use crate::standing::FEW_NAMES;
use crate::{Offer, Purpose, Ratio};

/// How many rollups one search asks, beyond the first `search_limit`. The next command goes on from there.
const MAX_FURTHER_ROLLUPS: usize = 96;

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

    /// See [`crate::Scheduler::next_tight_offer`].
    pub(crate) fn next_tight_offer(&mut self) -> Option<Offer> {
        let names = Vec::from_iter(self.shares.tight_in_turn().take(self.params.search_limit));
        names.into_iter().find_map(|name| {
            let forecast = self.forecast(name);
            let oldest = &forecast.rollup.batches[forecast.rollup.waiting.first()?];
            (forecast.is_tight(oldest) && self.now.time < oldest.deadline).then_some(())?;
            let decision = self.ask(name, 0)?;
            self.carry_out(decision)
        })
    }

    pub(crate) fn carry_out(&mut self, decision: Decision) -> Option<Offer> {
        match decision {
            // The batch's target may have moved while the race waited.
            Decision::Offer(job, _, Purpose::Race)
                if !matches!(self.review(job), Want::Rescue | Want::Race) => {}
            Decision::Offer(job, machine, purpose) => {
                return Some(self.single_terms(job, machine, purpose));
            }
            Decision::Defer(job) => self.defer(job),
        }
        None
    }

    /// See [`crate::Scheduler::widen`].
    pub(crate) fn widen(
        &self,
        single: Offer,
        are_offers_scarce: bool,
        allows: impl Fn(&Offer) -> bool,
    ) -> Offer {
        let (batch, forecast) = (single.job.batch, self.forecast(single.job.batch.rollup));
        let terms = |(machine, shape)| self.terms(batch, shape, machine, single.purpose);
        placement::widen(forecast, &self.shares, &self.reserve, &single, are_offers_scarce, |it| {
            allows(&terms(it))
        })
        .map_or(single, terms)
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

    pub(crate) fn ask(&self, name: RollupName, ahead: u64) -> Option<Decision> {
        placement::decide(self.forecast(name), &self.shares, &self.reserve, &self.calendar, ahead)
    }

    fn best_idle_score(&self) -> Ratio {
        let open = self.fleet.idle(Capabilities::NONE).without_gaps_or_standby();
        // Rows may be waiting for a server, which an idle machine of one slot must not hide.
        let has_singles = !self.fleet.sizes().is_some_and(|it| it.are_most_servers);
        let best = Idle { has_singles, ..open }.best(&self.params, |_| true);
        best.map_or(Ratio::MAX, |(score, _)| score)
    }
}
