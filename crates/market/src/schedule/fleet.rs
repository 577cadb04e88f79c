//! Every prover, and an index of those that could take a job now.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::{Address, SystemName};
use serde::{Deserialize, Serialize};

use crate::prover::Prover;
use crate::{LeaseTime, Standing};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fleet {
    /// Each prover, and when it last changed.
    provers: BTreeMap<Address, (Prover, LeaseTime)>,
    idle: BTreeSet<(SystemName, LeaseTime, Address)>,
    totals: Totals,
}

/// Sums over the provers that hold a job or could be offered one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub provers: u64,
    pub slots: u64,
    pub busy_slots: u64,
}

impl Fleet {
    pub(crate) fn find(&self, address: Address) -> Option<&Prover> {
        self.provers.get(&address).map(|(prover, _)| prover)
    }

    pub(crate) fn get(&self, address: Address) -> &Prover {
        &self.provers[&address].0
    }

    pub(crate) fn totals(&self) -> Totals {
        self.totals
    }

    /// Takes the prover out of the index and the totals, changes it, and puts it back.
    pub(crate) fn update(
        &mut self,
        address: Address,
        now: LeaseTime,
        change: impl FnOnce(&mut Prover),
    ) {
        let (prover, since) = self.provers.entry(address).or_default();
        for &system in &prover.systems {
            self.idle.remove(&(system, *since, address));
        }
        self.totals.provers -= u64::from(prover.working_slots() > 0);
        self.totals.slots -= u64::from(prover.working_slots());
        self.totals.busy_slots -= u64::from(prover.busy_slots);

        change(prover);
        *since = now;

        self.totals.provers += u64::from(prover.working_slots() > 0);
        self.totals.slots += u64::from(prover.working_slots());
        self.totals.busy_slots += u64::from(prover.busy_slots);
        if prover.standing() == Standing::Ready {
            self.idle.extend(prover.systems.iter().map(|&system| (system, now, address)));
        }
    }

    pub(super) fn has_idle(&self, system: SystemName) -> bool {
        self.longest_idle(system, |_| true).is_some()
    }

    pub(super) fn longest_idle(
        &self,
        system: SystemName,
        suits: impl Fn(Address) -> bool,
    ) -> Option<Address> {
        let from = (system, LeaseTime::default(), Address::from([0; 20]));
        let idle = self.idle.range(from..).take_while(|entry| entry.0 == system);
        idle.map(|entry| entry.2).find(|&address| suits(address))
    }
}
