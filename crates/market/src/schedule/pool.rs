//! The idle provers of one proof system, indexed for each way in which one is chosen.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use super::pace::Pace;
use crate::LeaseTime;

const LONGEST_WALK: u64 = 1_024;

/// A prover's place in each index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Listing {
    /// Nothing for a prover that has never been tried.
    pub score: Option<Pace>,
    /// Drawn anew at each listing, so that no choice of address buys a better chance.
    pub ticket: u64,
    pub trial: Trial,
    /// Whether it has delivered a valid proof and yet never won a job.
    pub is_unpaid: bool,
}

/// A prover's turn for a leaf, whatever its score.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Trial {
    /// First trials go first, in order of joining, so that no stream of new names can overtake one.
    First {
        joined_at: LeaseTime,
    },
    Later {
        owed_at: LeaseTime,
    },
}

/// Orders provers best first, and equals by chance.
type Rank = (Pace, u64, Address);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pool {
    listings: BTreeMap<Address, Listing>,
    /// The best few, kept back for jobs that cannot wait. All of them rank above all the `rest`.
    reserve: BTreeSet<Rank>,
    rest: BTreeSet<Rank>,
    unpaid: BTreeSet<Rank>,
    untried: BTreeSet<(u64, Address)>,
    by_ticket: BTreeMap<(u64, Address), Option<Pace>>,
    by_trial: BTreeSet<(Trial, u64, Address)>,
}

impl Pool {
    pub(super) fn is_empty(&self) -> bool {
        self.listings.is_empty()
    }

    pub(super) fn insert(&mut self, address: Address, listing: Listing) {
        let Listing { score, ticket, trial, is_unpaid } = listing;
        let rank = score.map(|score| (score, ticket, address));
        self.unpaid.extend(rank.filter(|_| is_unpaid));
        match rank {
            Some(rank) if self.reserve.last() > Some(&rank) => self.reserve.insert(rank),
            Some(rank) => self.rest.insert(rank),
            None => self.untried.insert((ticket, address)),
        };
        self.by_ticket.insert((ticket, address), score);
        self.by_trial.insert((trial, ticket, address));
        self.listings.insert(address, listing);
    }

    pub(super) fn remove(&mut self, address: Address) {
        let Listing { score, ticket, trial, .. } =
            self.listings.remove(&address).expect("an idle prover is listed");
        self.unpaid.remove(&(score.unwrap_or_default(), ticket, address));
        match score.map(|score| (score, ticket, address)) {
            Some(rank) => self.reserve.remove(&rank) || self.rest.remove(&rank),
            None => self.untried.remove(&(ticket, address)),
        };
        self.by_ticket.remove(&(ticket, address));
        self.by_trial.remove(&(trial, ticket, address));
    }

    /// Panics unless every index holds exactly these provers, with these scores.
    pub(super) fn assert_lists(&self, idle: impl Iterator<Item = (Address, Option<Pace>)>) {
        assert!(idle.eq(self.listings.iter().map(|(&address, listing)| (address, listing.score))));
        let mut afresh = Pool::default();
        self.listings.iter().for_each(|(&address, &listing)| afresh.insert(address, listing));
        afresh.keep_in_reserve(self.reserve.len() as u64);
        assert_eq!(*self, afresh);
    }

    /// Moves the line between the reserve and the rest.
    pub(super) fn keep_in_reserve(&mut self, count: u64) {
        while self.reserve.len() as u64 > count {
            self.rest.extend(self.reserve.pop_last());
        }
        while (self.reserve.len() as u64) < count && !self.rest.is_empty() {
            self.reserve.extend(self.rest.pop_first());
        }
    }

    pub(super) fn is_in_reserve(&self, address: Address) -> bool {
        let Listing { score, ticket, .. } = self.listings[&address];
        score.is_some_and(|score| self.reserve.contains(&(score, ticket, address)))
    }

    pub(super) fn trial_of(&self, address: Address) -> Trial {
        self.listings[&address].trial
    }

    /// One of the reserve, but not of its best quarter, which races keep busy. The walk to it is
    /// bounded, which leaves out more than that quarter in a fleet of over 20,000.
    pub(super) fn idle_in_reserve(&self, draw: u64) -> Option<Address> {
        let idle = (self.reserve.len() as u64 * 3 / 4).min(LONGEST_WALK);
        self.reserve.iter().nth_back(draw.checked_rem(idle)? as usize).map(|rank| rank.2)
    }

    pub(super) fn best_first(&self) -> impl Iterator<Item = Address> {
        self.reserve.iter().chain(&self.rest).map(|rank| rank.2)
    }

    /// The best outside the reserve, and then the worst inside it.
    pub(super) fn nearest_the_reserve(&self) -> impl Iterator<Item = Address> {
        self.rest.first().into_iter().chain(self.reserve.last()).map(|rank| rank.2)
    }

    pub(super) fn slowest_within(&self, limit: Pace) -> Option<Address> {
        self.rest.range(..(limit, 0, Address::ZERO)).next_back().map(|rank| rank.2)
    }

    pub(super) fn best_unpaid(&self) -> Option<Address> {
        self.unpaid.first().map(|rank| rank.2)
    }

    pub(super) fn untried(&self) -> impl Iterator<Item = Address> {
        self.untried.iter().map(|entry| entry.1)
    }

    pub(super) fn owed_a_trial(&self, now: LeaseTime) -> Option<Address> {
        self.by_trial
            .first()
            .filter(|entry| entry.0 <= Trial::Later { owed_at: now })
            .map(|entry| entry.2)
    }

    /// Every prover and its score, in the order of their tickets from `draw` round.
    pub(super) fn by_lot(&self, draw: u64) -> impl Iterator<Item = (Address, Option<Pace>)> {
        let start = (draw, Address::ZERO);
        let round = self.by_ticket.range(start..).chain(self.by_ticket.range(..start));
        round.map(|(&(_, address), &score)| (address, score))
    }
}
