//! The jobs that go to a machine against its score, which may be out of date or a mere guess.
//!
//! Only a job can improve a score. So a fast machine that is new, or has had a bad spell, would
//! stay idle just when the fleet is short of fast machines, since no batch has slack then.

use super::Candidate;
use crate::calendar::Calendar;
use crate::forecast::Forecast;
use crate::machine::{Machine, Scored};
use crate::{MachineId, Ratio, Slots};

/// Of a rollup's batches, and of its tight ones, which lose round trips by it.
const BATCHES_PER_TURN: [u64; 2] = [4, 16];

/// While jobs queue, a distrusted server whose last job went well may have a trial on one in so many of its slots.
const SLOTS_PER_TRIAL: u32 = 4;

/// A proven owner's new machines may be tried so many turns early. In the long run it gets no more trials by that.
const EARLY_TURNS: u64 = 64;

impl Candidate<'_> {
    /// The machine that has been owed a trial for longest, and may take this job. A barred machine gets
    /// no trial, and so stays first in line. The machines behind it are then drawn by lot.
    fn owed_a_trial(&self) -> Option<MachineId> {
        let Forecast { params, fleet, now, .. } = self.forecast;
        let first = self.idle.owed_a_trial(now.lease)?;
        if self.may_take(first) {
            return Some(first);
        }
        let turns = self.by_lot(params.draws).map(|(_, id)| (fleet.get(id).trial_at, id));
        turns.min().filter(|&(owed_since, _)| owed_since <= now.lease).map(|(_, id)| id)
    }

    /// Whether the batch is one of those that give up a span for the sake of a trial, which takes a single job.
    fn has_its_turn(&self) -> bool {
        let every = BATCHES_PER_TURN[usize::from(self.forecast.is_tight(self.batch))];
        self.id.batch.sequence.0 % every == every - 1
    }

    /// Whether the root has to stay outside a span of leaves, so that the batch has a merge for a trial.
    pub(super) fn keeps_root_for_a_trial(&self) -> bool {
        self.id.position.is_leaf()
            && self.batch.trials_left > 0
            && self.has_its_turn()
            && self.owed_a_trial().is_some()
    }

    /// For a merge with slack, the machine that has been owed a trial for longest.
    pub(super) fn trial(&self) -> Option<MachineId> {
        let (forecast, level) = (self.forecast, self.id.position.level);
        let lowest = self.batch.depth().min(1);
        let margin = if level == lowest { Ratio::ONE } else { forecast.params.slack_margin };
        let is_fit = self.job.offers == 0 && self.batch.trials_left > 0 && level >= lowest;
        let has_crown = forecast.tiers(self.batch).is_some_and(|it| it.is_usual);
        let is_fit =
            is_fit && !(has_crown && forecast.is_tight(self.batch) && !self.has_its_turn());
        let owed = is_fit.then(|| self.owed_a_trial())?;
        owed.filter(|_| {
            self.has_slack_on(forecast.usual_pace() * margin) && self.can_afford_a_trial()
        })
    }

    /// A new machine of the owner whose proven machine is the `best` for the job. The job was that owner's
    /// anyway, so this trial takes no work from a rival. An owner with misses or slow machines gets none.
    pub(super) fn trial_for_sibling(&self, (best, proven): Scored) -> Option<MachineId> {
        let Forecast { params, fleet, now, .. } = self.forecast;
        let horizon = now.lease + params.first_trial_interval.scaled(EARLY_TURNS, 1);
        let untried = self.idle.untried(proven.prover).take(params.search_limit);
        let (_, new) = untried.take_while(|it| it.0 <= horizon).find(|it| self.may_take(it.1))?;
        let is_proven = fleet.get(proven).record.confirmed_pace() == Some(best);
        let slowest = best.max(self.forecast.usual_pace()) * params.slack_machine;
        let is_alike = fleet.get(new).score.is_none_or(|it| it <= slowest);
        let has_room = || self.leaves_room((fleet.score(new, params), new));
        (is_proven && is_alike && self.can_afford_a_trial() && has_room()).then_some(new)
    }

    /// For a job that finds only slow machines idle, one that is owed a trial and may be fast. That
    /// is one that was fast before its misses, or else a new one, if the job has to wait anyway.
    pub(super) fn trial_for_speed(&self, calendar: &Calendar, rank: u64) -> Option<MachineId> {
        let forecast @ Forecast { params, fleet, now, .. } = self.forecast;
        if self.job.offers > 0 || !self.can_afford_a_trial() {
            return None;
        }
        let mut were_fast = self.idle.distrusted(params).take_while(|it| !forecast.is_slow(it.0));
        // Its wait and its own time are longer than the trial and its own time.
        let waits = || !self.is_worth_waiting(calendar, forecast.trial_pace().times(2), rank);
        // One outage can cost a server dozens of misses, which a trial now and then would never make up for.
        let may_have_more =
            |slots: Slots| (slots.busy + 1) * SLOTS_PER_TRIAL <= slots.busy + slots.free && waits();
        let is_owed = |it: &Machine| {
            it.trial_at <= now.lease || it.record.streak == 0 && may_have_more(it.slots)
        };
        let back =
            were_fast.find(|it| is_owed(fleet.get(it.1)) && self.is_free(it.1)).map(|it| it.1);
        let new = self.owed_a_trial().filter(|&it| fleet.get(it).record.pace.get().is_none());
        back.or_else(|| new.filter(|_| waits()))
    }

    /// If the trusted machines are too slow for the deadline, a distrusted one that is far faster
    /// than the `best` idle one. It may fail, but they are sure to. `is_stuck` says that the job has
    /// waited for them in vain, or has none to wait for.
    pub(super) fn last_hope(&self, best: Ratio, is_stuck: bool) -> Option<MachineId> {
        let forecast @ Forecast { params, .. } = self.forecast;
        let time = forecast.time_until(self.batch, params.finish_by);
        let is_hopeless = is_stuck || self.path() * forecast.main_score()? > time;
        // Leases that are still timely count too, or a gang would get all that the job may have.
        let tries = self.job.live().count() + self.job.failed_by.len();
        if !is_hopeless || tries >= params.failures_to_draw {
            return None;
        }
        let faster = self.idle.distrusted(params).take_while(|it| it.0 * params.far_slower < best);
        faster.map(|it| it.1).find(|&it| self.is_fresh(it))
    }

    /// Whether the deadline leaves time for a trial to fail, and for the job to start afresh.
    fn can_afford_a_trial(&self) -> bool {
        let forecast = self.forecast;
        forecast.due_at_pace(self.work, forecast.trial_pace(), Ratio::ONE)
            < forecast.time_to_fail(self.batch, self.id.position)
    }
}
