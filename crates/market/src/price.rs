//! The price of a second of work follows the load. Each proof system has its own, which is posted once a minute.
//!
//! ```text
//! load  = work of the jobs won / capacity of the willing machines    (means over 15 minutes)
//! floor = the least price that half of the working stake accepts
//! price = max(rules.price x load / 0.6, floor), kept between rules.price and rules.highest_price()
//! ```
//!
//! It never depends on the last price, so nothing compounds. Only paid work counts, so submitting and
//! abandoning moves nothing. A batch keeps the price of its admission.

use std::collections::BTreeMap;

use coppice_proof::{Address, SystemName, Work, scale};
use serde::{Deserialize, Serialize};

use crate::{Amount, LeaseTime, Market, Pot, Rules};

/// The time between postings, on the reference prover.
const INTERVAL: Work = Work(60_000);
/// How many intervals the means remember.
const MEMORY: u64 = 15;
/// The load above which the price rises, in millionths.
const TARGET_LOAD: u64 = 600_000;

/// Work that was won, and that could have been, in microseconds of the reference prover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Usage {
    won: u64,
    capacity: u64,
}

/// What one proof system's price follows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Meter {
    /// Since the last posting. The price does not depend on it.
    running: Usage,
    /// Exponentially weighted sums, as of that posting.
    recent: Usage,
    floor: Amount,
}

impl Meter {
    /// The price. A floor that an amendment has put out of reach counts for nothing.
    fn price(&self, rules: &Rules) -> Amount {
        let (Usage { won, capacity }, highest) = (self.recent, rules.highest_price());
        let load = if capacity == 0 { 0 } else { scale(1_000_000, won, capacity) };
        let floor = if self.floor <= highest { self.floor } else { Amount::ZERO };
        rules.price.scaled(load, TARGET_LOAD).max(floor).clamp(rules.price, highest)
    }

    /// With no working stake there is no `floor`. The last one then stands, or a batch that came while the
    /// provers were away would keep a price for which none of them works.
    fn post(&mut self, floor: Option<Amount>) {
        let (running, recent) = (std::mem::take(&mut self.running), &mut self.recent);
        // A fleet's first minute is not a mean over fifteen, so it is taken to have been idle before.
        if recent.capacity == 0 {
            recent.capacity = running.capacity.saturating_mul(MEMORY);
        }
        let add = |sum: u64, sample| (sum - sum.div_ceil(MEMORY)).saturating_add(sample);
        recent.won = add(recent.won, running.won);
        recent.capacity = add(recent.capacity, running.capacity);
        self.floor = floor.unwrap_or(self.floor);
    }
}

/// The least of these floors that half of their stake accepts.
fn median(mut floors: Vec<(Amount, Amount)>) -> Option<Amount> {
    floors.sort_unstable();
    let mut rest: Amount = floors.iter().map(|&(_, stake)| stake).sum();
    let half = rest.scaled(1, 2);
    let reaches_half = |&(_, stake): &(Amount, Amount)| {
        rest -= stake;
        rest <= half
    };
    floors.into_iter().find(reaches_half).map(|(floor, _)| floor)
}

impl Market {
    /// What a second of work pays, in a batch of this `system` that is admitted now.
    pub fn price(&self, system: SystemName) -> Amount {
        self.meters.get(&system).map_or(self.rules.price, |it| it.price(&self.rules))
    }

    /// The highest [price](Market::price) of any proof system.
    pub fn highest_posted_price(&self) -> Amount {
        self.meters.values().map(|it| it.price(&self.rules)).fold(self.rules.price, Amount::max)
    }

    /// The rules by which a batch of this `system` pays, if it is admitted now.
    pub fn priced_rules(&self, system: SystemName) -> Rules {
        self.rules.at_price(self.price(system))
    }

    /// Jobs of so much declared `work` have been paid for.
    pub(crate) fn note_work_won(&mut self, system: SystemName, work: Work) {
        let won = &mut self.meters.entry(system).or_default().running.won;
        *won = won.saturating_add(work.0.saturating_mul(1_000));
    }

    /// Counts the capacity that there has been `since` the last reading, and posts the prices if that is due.
    /// Capacity counts at every reading, so that a machine gains nothing by leaving just for the posting.
    pub(crate) fn follow_load(&mut self, since: LeaseTime) {
        let now = self.lease_time();
        if now <= since {
            return;
        }
        let elapsed = (now - since).0.saturating_mul(self.rules.speedup.into());
        for &system in self.systems.iter() {
            let more = self.scheduler.total_speed(system).thousandths().saturating_mul(elapsed);
            if more > 0 {
                let capacity = &mut self.meters.entry(system).or_default().running.capacity;
                *capacity = capacity.saturating_add(more);
            }
        }
        let interval = self.rules.time_for(INTERVAL).0.max(1);
        if now.0 / interval > since.0 / interval {
            let mut floors = self.floors();
            for &system in self.systems.iter() {
                let floor = median(floors.remove(&system).unwrap_or_default());
                self.meters.entry(system).or_default().post(floor);
            }
            self.review_floors();
        }
    }

    /// For each system, its working provers: the least price at which each has a machine for it, and its stake.
    /// One that would not work even at the highest price is left out. It reads every machine.
    fn floors(&self) -> BTreeMap<SystemName, Vec<(Amount, Amount)>> {
        let (rules, mut floors) = (&*self.rules, BTreeMap::<_, Vec<_>>::new());
        if rules.highest_price() == rules.price {
            return floors;
        }
        for (address, prover) in self.provers.starting_at(Address::ZERO) {
            let stake = self.ledger.amount(Pot::Stake(address));
            for (system, floor) in prover.floors().filter(|_| stake >= rules.working_stake()) {
                // A floor is for a second of declared work.
                let price = (u128::from(floor.0) * u128::from(Rules::FULL_WORK_SCALE))
                    .div_ceil(rules.work_scale_of(system).into());
                let price = u64::try_from(price).ok().map(Amount);
                let price = price.filter(|&it| it <= rules.highest_price());
                floors.entry(system).or_default().extend(price.map(|price| (price, stake)));
            }
        }
        floors
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_price_is_the_greater_of_what_load_and_floors_ask_within_its_band() {
        let price = |won, capacity, floor| {
            let (recent, floor) = (Usage { won, capacity }, Amount(floor));
            Meter { recent, floor, ..Meter::default() }.price(&Rules::default()).0
        };
        let by_load = [0, 60, 75, 90, 100, u64::MAX].map(|won| price(won, 100, 0));
        assert_eq!(by_load, [1_000, 1_000, 1_250, 1_500, 1_666, 1_666]);
        let by_floor = [900, 1_300, 1_666, 1_667].map(|floor| price(75, 100, floor));
        assert_eq!(by_floor, [1_250, 1_300, 1_666, 1_250]);
        assert_eq!(price(5, 0, 0), 1_000);
    }

    #[test]
    fn the_floor_stands_while_every_prover_is_away() {
        let mut meter = Meter::default();
        let prices = [Some(1_300), None, Some(0)].map(|floor| {
            meter.post(floor.map(Amount));
            meter.price(&Rules::default()).0
        });
        assert_eq!(prices, [1_300, 1_300, 1_000]);
    }

    #[test]
    fn it_takes_more_than_half_of_the_stake_to_hold_out_for_a_floor() {
        let median = |all: &[(u64, u64)]| {
            median(all.iter().map(|&(floor, stake)| (Amount(floor), Amount(stake))).collect())
                .map(|it| it.0)
        };
        assert_eq!(median(&[]), None);
        assert_eq!(median(&[(1_500, 50), (0, 50)]), Some(0));
        assert_eq!(median(&[(1_500, 51), (0, 50)]), Some(1_500));
        assert_eq!(median(&[(1_500, 1), (1_200, 1), (1_100, 1)]), Some(1_200));
    }
}
