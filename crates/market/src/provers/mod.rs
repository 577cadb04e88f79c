//! Provers and their machines: who may be offered a job, and what each holds.
//!
//! A prover is an account with stake. It has one machine or many, which share its stake and its hot
//! key, and each have their own slots. `leases` counts what they hold, `waste` rations the offers
//! that they do nothing with, and `names` takes machines away.
//! `view`, `report` and `outlook` tell readers how they are doing.

mod conditions;
mod leases;
mod names;
mod outlook;
mod prover;
mod report;
mod view;
mod waste;

use coppice_pages::{Page, PagedMap, PagedSet, PagedVec};
use coppice_proof::Address;
use coppice_scheduler::{Scheduler, Slots};
use serde::{Deserialize, Serialize};

pub use self::conditions::Conditions;
pub use self::outlook::Outlook;
pub use self::prover::MAX_MACHINES;
pub(crate) use self::prover::Voice;
pub(crate) use self::prover::{MAX_MACHINES_KEPT, Prover};
pub use self::report::{MachineReport, Performance, ProverPage, ProverReport, ProverSummary};
use crate::{Amount, LeaseTime, Tally};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Provers {
    by_address: PagedMap<Address, Page<Prover>>,
    /// Provers are numbered as they first announce themselves.
    by_number: Page<PagedVec<Address>>,
    totals: Totals,
    /// When to look again at each prover that rests: see `waste`.
    rests: PagedSet<(LeaseTime, Address)>,
}

/// Sums over the provers that hold a job or could be offered one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub provers: u64,
    pub slots: u64,
    pub busy_slots: u64,
}

impl Totals {
    fn count(&mut self, Slots { busy, free }: Slots, operation: fn(u64, u64) -> u64) {
        self.provers = operation(self.provers, (busy + free > 0).into());
        self.slots = operation(self.slots, (busy + free).into());
        self.busy_slots = operation(self.busy_slots, busy.into());
    }
}

impl Provers {
    pub(crate) fn find(&self, address: Address) -> Option<&Prover> {
        self.by_address.get(&address).map(|prover| &**prover)
    }

    pub(crate) fn get(&self, address: Address) -> &Prover {
        &self.by_address[&address]
    }

    pub(crate) fn address(&self, number: u32) -> Option<Address> {
        self.by_number.get(number as usize).copied()
    }

    pub(crate) fn starting_at(&self, first: Address) -> impl Iterator<Item = (Address, &Prover)> {
        self.by_address.range(first..).map(|(&address, prover)| (address, &**prover))
    }

    /// How many have ever announced themselves.
    pub(crate) fn count(&self) -> u64 {
        self.by_number.len() as u64
    }

    pub(crate) fn totals(&self) -> Totals {
        self.totals
    }

    pub(crate) fn bonded(&self, address: Address) -> Amount {
        self.find(address).map_or(Amount::ZERO, |prover| prover.bonded)
    }

    pub(crate) fn tally(&self, address: Address) -> Tally {
        self.find(address).map(|prover| prover.tally).unwrap_or_default()
    }

    /// Changes a prover, and tells the scheduler of its slots. `change` returns the machine whose
    /// slots it may have changed, if there is one. Any change to what may be bonded comes through here.
    pub(crate) fn update(
        &mut self,
        address: Address,
        now: LeaseTime,
        bondable: impl Fn(&Prover) -> bool,
        scheduler: &mut Scheduler,
        change: impl FnOnce(&mut Prover, &mut Scheduler) -> Option<u16>,
    ) -> &Prover {
        let prover = &mut **self.by_address.entry(address).or_insert_with(|| {
            self.by_number.push(address);
            Prover::new(self.by_number.len() as u32 - 1).into()
        });
        let gates =
            |prover: &Prover| (prover.solvent, prover.stuck_leases(), prover.waste.is_resting);
        let before = gates(prover);
        let machine = change(prover, scheduler);
        machine.into_iter().for_each(|index| prover.machine_mut(index).note_service(now));
        prover.solvent = bondable(prover);

        let all = if gates(prover) == before { 0 } else { prover.machines.len() as u16 };
        self.totals.count(prover.slots, u64::strict_sub);
        for index in (0..all).chain(machine) {
            prover.recount(index);
            let capabilities = prover.machine(index).capabilities;
            for (system, slots) in prover.slots_by_system(index) {
                scheduler.set_slots(system, prover.id(index), slots, capabilities);
            }
        }
        self.totals.count(prover.slots, u64::strict_add);
        prover
    }

    /// Panics unless the totals agree with the machines.
    pub(crate) fn assert_consistent(&self) {
        let mut totals = Totals::default();
        for (&address, prover) in &self.by_address {
            assert_eq!(self.address(prover.number), Some(address));
            let mut afresh = Prover::clone(prover);
            (0..prover.machines.len() as u16).for_each(|index| afresh.recount(index));
            assert_eq!(afresh, **prover);
            totals.count(prover.slots, u64::strict_add);
        }
        assert_eq!(self.totals, totals);
        let resting = self.by_address.values().filter(|prover| prover.waste.is_resting);
        assert_eq!(self.rests.len(), resting.count(), "a rest would never end");
    }
}
