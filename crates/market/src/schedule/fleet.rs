//! Every prover, and the pools of those that could take a job now.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppice_proof::{Address, SystemName};
use serde::{Deserialize, Serialize};

use super::Record;
use super::lots::Lots;
use super::pool::{Listing, Pool, Trial};
use crate::prover::{Career, Prover};
use crate::{LeaseTime, Rules, Span};

/// One prover in this many is kept in reserve.
const PROVERS_PER_RESERVE: u64 = 16;
/// How long a prover with the reference score may be passed over before it is owed a trial.
const PATIENCE: Span = Span::seconds(60);
/// The same for one that is shut out by what may have been a single outage.
const AFTER_AN_OUTAGE: Span = Span::seconds(10);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fleet {
    /// Copies of the market share each until it changes.
    provers: BTreeMap<Address, Arc<Prover>>,
    systems: BTreeMap<SystemName, (Pool, Totals)>,
    totals: Totals,
    pub lots: Lots,
}

/// Sums over the provers that hold a job or could be offered one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub provers: u64,
    pub slots: u64,
    pub busy_slots: u64,
    /// The busy slots whose leases are not overdue, and so should be free again soon.
    pub timely_slots: u64,
}

impl Totals {
    fn count(&mut self, prover: &Prover, operation: fn(u64, u64) -> u64) {
        let slots = prover.working_slots();
        self.provers = operation(self.provers, (slots > 0).into());
        self.slots = operation(self.slots, slots.into());
        self.busy_slots = operation(self.busy_slots, prover.busy_slots.into());
        self.timely_slots =
            operation(self.timely_slots, (prover.busy_slots - prover.overdue_slots).into());
    }
}

impl Fleet {
    pub(crate) fn new(systems: impl Iterator<Item = SystemName>) -> Fleet {
        Fleet {
            systems: systems.map(|system| (system, Default::default())).collect(),
            ..Fleet::default()
        }
    }

    pub(crate) fn find(&self, address: Address) -> Option<&Prover> {
        self.provers.get(&address).map(Arc::as_ref)
    }

    pub(crate) fn get(&self, address: Address) -> &Prover {
        &self.provers[&address]
    }

    /// How many provers have ever announced themselves.
    pub(super) fn size(&self) -> u64 {
        self.provers.len() as u64
    }

    pub(super) fn starting_at(&self, first: Address) -> impl Iterator<Item = (Address, &Prover)> {
        self.provers.range(first..).map(|(&address, prover)| (address, prover.as_ref()))
    }

    pub(crate) fn record(&self, address: Address, system: SystemName) -> &Record {
        &self.get(address).career(system).record
    }

    pub(crate) fn totals(&self) -> Totals {
        self.totals
    }

    pub(crate) fn totals_for(&self, system: SystemName) -> Totals {
        self.systems[&system].1
    }

    pub(super) fn pool(&self, system: SystemName) -> &Pool {
        &self.systems[&system].0
    }

    /// Panics unless every prover passes `check`, and the pools and totals agree with the provers.
    pub(crate) fn assert_consistent(&self, mut check: impl FnMut(Address, &Prover)) {
        let mut all = Totals::default();
        for (&address, prover) in &self.provers {
            check(address, prover);
            all.count(prover, u64::strict_add);
        }
        assert_eq!(self.totals, all);
        for (system, (pool, totals)) in &self.systems {
            let provers = self.provers.iter().filter(|(_, it)| it.systems.contains(system));
            let mut sum = Totals::default();
            provers.clone().for_each(|(_, prover)| sum.count(prover, u64::strict_add));
            assert_eq!(*totals, sum);
            let idle = provers.filter_map(|(&address, it)| Some((address, it.idle_in(*system)?)));
            pool.assert_lists(idle.map(|(address, career)| (address, career.record.score())));
        }
    }

    /// Takes the prover out of the pools and the totals, changes it, and puts it back.
    pub(crate) fn update(
        &mut self,
        address: Address,
        rules: &Rules,
        change: impl FnOnce(&mut Prover),
    ) {
        let prover = Arc::make_mut(self.provers.entry(address).or_default());
        self.totals.count(prover, u64::strict_sub);
        for system in &prover.systems {
            let (pool, totals) = self.systems.get_mut(system).expect("announced systems are known");
            totals.count(prover, u64::strict_sub);
            if prover.idle_in(*system).is_some() {
                pool.remove(address);
            }
        }

        change(prover);

        self.totals.count(prover, u64::strict_add);
        for system in &prover.systems {
            let (pool, totals) = self.systems.get_mut(system).expect("announced systems are known");
            totals.count(prover, u64::strict_add);
            if let Some(career) = prover.idle_in(*system) {
                pool.insert(address, listing(career, prover.joined_at, rules, self.lots.draw()));
            }
            pool.keep_in_reserve(totals.provers / PROVERS_PER_RESERVE);
        }
    }
}

/// A newcomer is owed a leaf at once. Anyone else is owed one after a wait that grows with the
/// square of its score, so that a record can always be mended and a bad one is seldom tried.
fn listing(career: &Career, joined_at: LeaseTime, rules: &Rules, ticket: u64) -> Listing {
    let Career { record, .. } = career;
    let score = record.score();
    let wait = if record.doubt.is_pardonable() && record.is_doubted() {
        AFTER_AN_OUTAGE.scaled(1, rules.speedup.into())
    } else {
        let pace = score.unwrap_or_default();
        let patience = PATIENCE.scaled(1, rules.speedup.into());
        pace.over(pace.over(patience)).clamp(patience, patience.scaled(40, 1))
    };
    let trial = match career.last_offer_at {
        None => Trial::First { joined_at },
        Some(at) => Trial::Later { owed_at: at + wait },
    };
    Listing { score, ticket, trial, is_unpaid: !record.is_new() && !career.has_won }
}
