//! What the passing of time does to a pool.
//!
//! The log waits for each command, so one command does a bounded part of what is due. The next
//! commands do the rest. A small pool never reaches the bounds.

use coppice_proof::{JobId, RollupName};

use crate::attempt::State;
use crate::demand::Demand;
use crate::pool::{Outage, Pool};
use crate::{Now, Ratio};

/// How many jobs one command reviews for their alarms.
const MAX_ALARMS: usize = 512;
/// The demand of a rollup with more batches than this changes slowly, and is dear to work out.
const LONG_BACKLOG: usize = 8;
/// So such rollups take turns. A refresh starts on no more of them once it has read so many of their batches.
const MAX_BATCHES: usize = 256;
/// An outage spares no lease for longer past its expected end than one part in so many of its window.
const SPARINGS_PER_WINDOW: u64 = 10;

impl Pool {
    pub(crate) fn tick(&mut self, now: Now) {
        if now.lease != self.now.lease {
            (self.is_settled, self.declined) = (false, None);
        }
        self.now = now;
        if self.waiting_jobs > 0 && !self.fleet.conditions.is_empty() {
            // A machine that takes what most decline is found by lot, so the lots must change.
            self.fleet.random.draw();
        }
        self.ring_alarms();
        if now.lease >= self.shares.refreshed_at + self.params.share_interval {
            self.refresh_shares();
        }
    }

    pub(crate) fn ring_alarms(&mut self) {
        for _ in 0..MAX_ALARMS {
            let Some(job) = self.due_alarm() else { return };
            self.spare(job);
            self.mark_overdue(job);
            self.review(job);
        }
    }

    pub(crate) fn due_alarm(&self) -> Option<JobId> {
        self.alarms.first().filter(|(at, _)| *at <= self.now.lease).map(|&(_, job)| job)
    }

    /// Spares the job's attempts that were timely in the latest outage. Only those are spared, so a run
    /// of outages shelters no staller for long. Call it before anything else reads or changes them.
    pub(crate) fn spare(&mut self, id: JobId) {
        let Outage { offers, spared_until } = self.outage;
        if spared_until <= self.now.lease {
            return;
        }
        let batch = self.batch_mut(id.batch);
        let most = batch.window.scaled(1, SPARINGS_PER_WINDOW);
        let Some(job) = batch.jobs.get_mut(&id.position) else { return };
        for attempt in job.attempts.iter_mut().filter(|it| it.serial < offers) {
            if attempt.state == State::Timely && !attempt.is_silent {
                attempt.spared_until = spared_until.min(attempt.expected_at + most);
            }
        }
    }

    fn refresh_shares(&mut self) {
        let resting = self.refused_and_resting();
        self.refresh_reaches(&resting);
        let (now, demands) = (self.now.lease, self.next_demands());
        let [busy, free] = self.fleet.capacity(&self.params);
        let slot = Ratio::ONE / self.fleet.main_score().unwrap_or(self.fleet.reference_pace());
        self.shares.refresh(demands, [busy + free, slot], now, &self.params);
        self.refresh_narrow_rooms(&resting);
        self.refresh_standby();
        self.reserve.refresh(self.shares.iter().map(|(_, share)| share.demand));
        if self
            .shares
            .iter()
            .any(|(name, it)| it.is_waiting && !self.rollups[&name].bars.is_empty())
        {
            // A machine that has not objected among many that have is found by lot, so the lots must change.
            self.fleet.random.draw();
        }
        let recent = self.shares.iter().filter(|(_, share)| share.is_recent(now, &self.params));
        self.timing.judge_fleet(&Vec::from_iter(recent.map(|it| &self.rollups[&it.0].timing)));
        (self.is_settled, self.declined) = (false, None);
    }

    /// The demands of the active rollups, less those with long backlogs whose turn has not come.
    fn next_demands(&mut self) -> Vec<(RollupName, Demand)> {
        let first = self.next_demand;
        let mut names = Vec::from_iter(self.shares.iter().map(|(name, _)| name));
        let earlier = names.partition_point(|&name| Some(name) < first);
        names.rotate_left(earlier);
        let (mut demands, mut batches, mut skipped) = (Vec::new(), 0, None);
        for name in names {
            let forecast = self.forecast(name);
            let backlog = forecast.rollup.batches.len();
            if backlog > LONG_BACKLOG {
                if batches >= MAX_BATCHES {
                    skipped.get_or_insert(name);
                    continue;
                }
                batches += backlog;
            }
            demands.push((name, Demand::of(forecast)));
        }
        self.next_demand = skipped;
        demands
    }
}
