//! What has been measured of one machine: how fast it is, and how often it lets a job down.
//!
//! Only the market's own clock goes into a record. Nothing that a prover says of itself does.

use coppice_proof::{LeaseTime, Span};
use serde::{Deserialize, Serialize};

use crate::estimator::Estimator;
use crate::{Params, Ratio};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// Its time over the reference prover's.
    pub pace: Estimator,
    /// Whether that is more than a fast time on jobs that may have been easier than declared.
    pub is_confirmed: bool,
    /// A guess at that, from leases that it did not finish. It counts until the first proof.
    pub unfinished_pace: Ratio,
    pub misses: MissRate,
    /// The leases that have gone overdue or been declined since its last proof. Like a circuit
    /// breaker, this stops a hoarder at once, and is reset when a machine is back from an outage.
    pub streak: u16,
    /// The work that it has lost in races, less what premiums have paid back.
    pub lost_work: Span,
    /// For how many more proofs its silence is ignored.
    pub false_alarm: u8,
}

/// A moving average of misses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct MissRate {
    pub rate: Ratio,
    /// The highest level missed since the rate was last forgiven.
    level: u8,
    /// Leases offered before this fail as one outage, as TCP counts one loss for each window.
    counted_at: LeaseTime,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Miss {
    pub gain: Ratio,
    pub level: u8,
    /// When the lease was offered, if an outage could explain the miss.
    pub offered_at: Option<LeaseTime>,
}

impl MissRate {
    pub(crate) fn add_miss(&mut self, miss: Miss, now: LeaseTime, params: &Params) {
        if miss.offered_at.is_none_or(|offered_at| offered_at >= self.counted_at) {
            let recent_level = if self.rate > params.forgiven { self.level } else { 0 };
            (self.level, self.counted_at) = (miss.level.max(recent_level), now);
            self.rate.approach(Ratio::ONE, miss.gain);
        }
    }

    pub(crate) fn add_success(&mut self, level: u8, params: &Params) {
        let is_low = level < self.level;
        let gain = if is_low { params.low_recovery_gain } else { params.recovery_gain };
        self.rate.approach(Ratio::ZERO, gain);
        self.counted_at = LeaseTime::default();
    }
}

impl Record {
    pub(crate) fn confirmed_pace(&self) -> Option<Ratio> {
        self.pace.get().filter(|_| self.is_confirmed)
    }

    /// The chance of a miss, where `floor` is that of the machine's owner.
    pub(crate) fn miss_chance(&self, floor: Ratio, params: &Params) -> Ratio {
        let step = |all_met, _| all_met * (Ratio::ONE - params.stall_gain);
        let by_streak = Ratio::ONE - (0..self.streak.min(16)).fold(Ratio::ONE, step);
        self.misses.rate.max(floor).max(by_streak)
    }
}

/// What a chance of missing multiplies a pace by. It is steep, so a habit soon outweighs any speed.
pub(crate) fn penalty(miss_chance: Ratio, params: &Params) -> Ratio {
    let chance = miss_chance.min(Ratio::of(19, 20));
    Ratio::ONE + params.miss_price * (chance - params.forgiven) * chance / (Ratio::ONE - chance)
}
