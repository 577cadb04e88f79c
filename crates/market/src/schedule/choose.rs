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

use coppice_proof::{Address, JobId, Position};

use super::lots::Lots;
use super::pace::Pace;
use super::pool::Pool;
use crate::Market;
use crate::batch::{Batch, Contest};

const LEAVES_PER_TRIAL: u64 = 8;
/// How many provers are drawn for a job that has not failed yet. Each failure halves it.
const DRAWS: usize = 32;

pub(super) enum Choice {
    Prover(Address),
    /// A prover chosen regardless of its record, which so says nothing about the usual pace.
    Trial(Address),
    /// A better prover than any that is idle should be free soon enough.
    Wait,
    /// Only provers that already hold this job are idle.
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
        Choice::Prover(self.or_untried(chosen.unwrap_or(best)))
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
        let drawn = (0..draws).filter_map(|_| self.pool.by_lot(lots.draw()));
        drawn.filter(|&prover| self.is_fresh(prover)).min_by_key(|&prover| self.score(prover))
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

    fn is_fresh(&self, prover: Address) -> bool {
        !self.contest.involves(prover) && !self.contest.was_failed_by(prover)
    }

    fn score(&self, prover: Address) -> Pace {
        let score = self.market.fleet.record(prover, self.batch.profile.system).score();
        score.unwrap_or(self.market.timing(self.batch).newcomers)
    }
}
