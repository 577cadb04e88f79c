//! Which prover gets a job.
//!
//! Fast provers are scarce, so a job gets the slowest one that it can afford:
//!
//! | the job | its prover |
//! |---|---|
//! | one leaf in eight | a newcomer, or whoever has been passed over for longest: a *trial* |
//! | another leaf in eight | one of the reserve, which would earn too little from races alone |
//! | any other leaf | the best outside the reserve |
//! | a merge with time for it | one that has only ever lost races, being slower than the fleet |
//! | any other merge with time to spare | the slowest that is not much worse than usual |
//! | a merge in a hurry, or a job's second offer | the best of all |
//! | any later offer | the best of a few drawn by lot |
//!
//! In a busy fleet the only idle prover is the one that has just finished, so a slow one would be
//! handed the next merge up, and the next, all the way to the root. A job in a hurry *passes*
//! instead: the slow prover gets a leaf, and the job takes the next slot that comes free.

use coppice_proof::{Address, JobId, Position};

use super::lots::Lots;
use super::pace::Pace;
use super::pool::Pool;
use crate::Market;
use crate::batch::{Batch, Contest};

const LEAVES_PER_TRIAL: u64 = 8;
/// How many provers are drawn for a job that has not failed yet. Each failure halves it.
const DRAWS: usize = 32;
/// How often one job may pass, which bounds its wait if the faster provers have all gone.
const MAX_PASSES: u8 = 8;

pub(super) enum Choice {
    Prover(Address),
    /// A prover chosen regardless of its record, which so says nothing about the usual pace.
    Trial(Address),
    /// A better prover than any that is idle should be free soon enough.
    Wait,
    /// The same, but the jobs behind it should have those that are idle.
    Pass,
    /// No idle prover would add to the job's chances.
    Nobody,
}

/// The idle provers, as one job sees them.
struct Candidates<'a> {
    market: &'a Market,
    batch: &'a Batch,
    contest: &'a Contest,
    pool: &'a Pool,
}

impl Market {
    pub(super) fn choose(&self, job: JobId, lots: &mut Lots) -> Choice {
        let batch = self.rollups.batch(job.batch);
        let untouched = Contest::default();
        let contest = batch.contest(job.position).unwrap_or(&untouched);
        let pool = self.fleet.pool(batch.profile.system);
        Candidates { market: self, batch, contest, pool }.choose(job.position, lots)
    }
}

impl Candidates<'_> {
    fn choose(&self, position: Position, lots: &mut Lots) -> Choice {
        let timing = self.market.timing(self.batch);
        let attempt = self.contest.next_attempt;
        if attempt == 0
            && position.is_leaf()
            && timing.leaves_offered.is_multiple_of(LEAVES_PER_TRIAL)
            && let Some(prover) = self.pool.owed_a_trial(self.market.lease_time())
        {
            return Choice::Trial(prover);
        }
        if attempt == 0
            && !position.is_leaf()
            && let Some(prover) = self.pool.best_unpaid()
            && self.has_time_for(position, self.score(prover))
        {
            return Choice::Trial(prover);
        }
        let Some(best) = self.best() else { return Choice::Nobody };
        let limit = self.worst_worth_having();
        let is_good = |prover: &Address| self.score(*prover) <= limit;
        if !is_good(&best) {
            return Choice::Wait;
        }
        if self.would_pass(position, best) {
            return Choice::Pass;
        }
        // A third copy starts last, so it has to be fast to be of any use.
        if self.contest.trusted().count() >= 2 && self.score(best) > timing.usual_score {
            return Choice::Nobody;
        }
        let thrifty = || self.pool.nearest_the_reserve().find(is_good);
        let chosen = match attempt {
            0 if position.is_leaf() && timing.leaves_offered % LEAVES_PER_TRIAL == 1 => {
                self.pool.idle_in_reserve(lots.draw()).filter(is_good).or_else(thrifty)
            }
            0 if position.is_leaf() => thrifty(),
            0 if self.has_time_for(position, timing.usual.scaled(2, 1)) => {
                self.pool.slowest_within(timing.usual.scaled(5, 4)).or_else(thrifty)
            }
            0 if self.has_time_for(position, timing.usual.scaled(3, 2)) => thrifty(),
            0 | 1 => None,
            _ => self.best_by_lot(lots).filter(is_good),
        };
        let chosen = self.or_untried(chosen.unwrap_or(best));
        if attempt == 0 || !self.is_new(chosen) {
            return Choice::Prover(chosen);
        }
        // A race is no place to try a stranger, unless there is nobody else.
        let best = self.pool.best_first().find(|&prover| self.is_fresh(prover));
        match best.filter(|prover| !self.is_new(*prover) && is_good(prover)) {
            Some(measured) => Choice::Prover(measured),
            None if self.market.has_a_head_start(self.batch, self.contest) => Choice::Nobody,
            None => Choice::Prover(chosen),
        }
    }

    /// Whether a fast prover would save the job well over the time that it takes one to come free.
    fn would_pass(&self, position: Position, best: Address) -> bool {
        let Candidates { market, batch, contest, .. } = self;
        let is_first_leaf = position.is_leaf() && contest.next_attempt == 0;
        if is_first_leaf || contest.passes == MAX_PASSES || contest.trusted().next().is_some() {
            return false;
        }
        let (timing, score) = (market.timing(batch), self.score(best));
        let time = |pace: Pace, job| pace.over(market.rules.time_for(batch.manifest.work(job)));
        let saving = time(score, position) - time(timing.usual_score.scaled(4, 5), position);
        let idle = market.fleet.get(best);
        let timely = market.fleet.totals_for(batch.profile.system).timely_slots;
        let others = timely - u64::from(idle.busy_slots - idle.overdue_slots);
        let next_slot = time(timing.usual, Position::leaf(0)).scaled(1, others.max(1));
        others > 0
            && saving > (next_slot + market.rules.reading_interval).scaled(3, 1)
            && !self.has_time_for(position, score)
    }

    /// The best that may take the job. One that failed it before is a last resort.
    fn best(&self) -> Option<Address> {
        let all = || self.pool.best_first().chain(self.pool.untried());
        let fresh = all().find(|&prover| self.is_fresh(prover));
        let best = fresh.or_else(|| all().find(|&prover| !self.contest.involves(prover)))?;
        Some(self.or_untried(best))
    }

    /// `prover`, unless newcomers have been doing better than that.
    fn or_untried(&self, prover: Address) -> Address {
        let untried = self.pool.untried().find(|&untried| self.is_fresh(untried));
        untried.filter(|&untried| self.score(untried) < self.score(prover)).unwrap_or(prover)
    }

    /// The more a job has failed, the fewer are drawn, so the less a fine record counts: whoever is
    /// sabotaging it evidently has one. No owner can count on holding every copy.
    fn best_by_lot(&self, lots: &mut Lots) -> Option<Address> {
        let draws = (DRAWS >> self.contest.failures().min(8)).max(2);
        let drawn = self.pool.by_lot(lots.draw()).take(draws).filter(|it| self.is_fresh(it.0));
        let newcomers = self.market.timing(self.batch).newcomers;
        drawn.min_by_key(|(_, score)| score.unwrap_or(newcomers)).map(|(prover, _)| prover)
    }

    /// The worst score at which starting now beats waiting for a usual prover. The wait is the time
    /// that the timely slots need to get through the queue, so a long queue puts everyone to work.
    fn worst_worth_having(&self) -> Pace {
        let system = self.batch.profile.system;
        let waiting = self.market.queue.jobs_waiting_for(system);
        match self.market.fleet.totals_for(system).timely_slots {
            0 => Pace::NEVER,
            // Two and a half times the usual, plus the wait.
            timely => self
                .market
                .timing(self.batch)
                .usual_score
                .scaled(5 * timely + 2 * waiting, 2 * timely),
        }
    }

    /// Whether the job could be done at `pace` before its last call. The budget's easing
    /// is left out: it is there to save races, and a slow prover saves none.
    fn has_time_for(&self, position: Position, pace: Pace) -> bool {
        let Candidates { market, batch, .. } = self;
        let reference = market.rules.time_for(batch.manifest.work(position));
        let done_at = market.lease_time() + market.timing(batch).expected(pace, reference);
        done_at < market.last_call(batch, position, 0)
    }

    fn is_new(&self, prover: Address) -> bool {
        self.market.fleet.record(prover, self.batch.profile.system).is_new()
    }

    fn is_fresh(&self, prover: Address) -> bool {
        !self.contest.involves(prover) && !self.contest.was_failed_by(prover)
    }

    fn score(&self, prover: Address) -> Pace {
        let score = self.market.fleet.record(prover, self.batch.profile.system).score();
        score.unwrap_or(self.market.timing(self.batch).newcomers)
    }
}
