//! A machine's floor under the price, and the rollups that it refuses.
//!
//! The scheduler keeps each batch from the machines that decline it. A machine whose floor is above
//! every price is *priced out*: it counts no free slot, so that no estimate relies on it.

use coppice_proof::{Address, RollupName};
use coppice_scheduler::{MachineConditions, Scheduler};
use serde::{Deserialize, Serialize};

use super::Prover;
use crate::{Amount, Market};

/// The work that a machine will not take. It is never offered any, so its record is not touched.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// It takes no job of a batch that pays less for a second of work. See [`Rules::price`](crate::Rules::price).
    pub min_price: Amount,
    /// It takes no job of these. They need not be registered yet.
    pub refused_rollups: Vec<RollupName>,
}

impl Conditions {
    /// The most rollups that a machine may refuse. Each takes memory on every replica.
    pub const MAX_REFUSED_ROLLUPS: usize = 16;

    /// Whether they allow a batch of this `rollup` and `price`.
    pub fn allow(&self, rollup: RollupName, price: Amount) -> bool {
        self.min_price <= price && !self.refused_rollups.contains(&rollup)
    }
}

/// The open batches that pay more than the price in force, since an amendment has lowered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DearerBatches {
    count: u64,
    highest_price: Amount,
}

impl Prover {
    /// Tells the scheduler of a machine's conditions, given the highest price that any job can have.
    pub(crate) fn apply_conditions(&mut self, index: u16, highest: Amount, to: &mut Scheduler) {
        let (id, machine) = (self.id(index), self.machine_mut(index));
        let Conditions { min_price, refused_rollups } = machine.conditions.clone();
        machine.is_priced_out = min_price > highest;
        // A machine that takes nothing at all must not make the scheduler search harder.
        let conditions = match machine.is_priced_out || machine.slots == 0 {
            true => MachineConditions::default(),
            false => MachineConditions { min_price: min_price.0, refused_rollups },
        };
        machine.known_systems().for_each(|it| to.set_conditions(it, id, conditions.clone()));
    }
}

impl Market {
    /// No job of an open batch, or of a new one, has a higher price.
    pub(crate) fn highest_price(&self) -> Amount {
        self.dearer_batches.map_or(self.rules.price, |it| it.highest_price)
    }

    pub(crate) fn price_changed(&mut self) {
        let prices = self.rollups.batches().map(|batch| batch.tariff.price);
        let dearer = Vec::from_iter(prices.filter(|&price| price > self.rules.price));
        let count = dearer.len() as u64;
        self.dearer_batches =
            dearer.into_iter().max().map(|highest_price| DearerBatches { count, highest_price });
        self.review_floors();
    }

    /// Notes that a batch with this `price` has closed. An amendment may close one between its cut of
    /// the price and its count, which then finds what is left.
    pub(crate) fn note_closed_batch(&mut self, price: Amount) {
        if price > self.rules.price
            && let Some(dearer) = &mut self.dearer_batches
        {
            dearer.count -= 1;
            if dearer.count == 0 {
                self.dearer_batches = None;
                self.review_floors();
            }
        }
    }

    /// It reads every machine, which happens at most twice for each change of the price.
    fn review_floors(&mut self) {
        let highest = self.highest_price();
        let crossed = self.provers.starting_at(Address::ZERO).flat_map(|(address, prover)| {
            let has_crossed = move |&index: &u16| {
                let machine = prover.machine(index);
                machine.is_priced_out != (machine.conditions.min_price > highest)
            };
            prover.indexes().filter(has_crossed).map(move |index| (address, index))
        });
        for (address, index) in Vec::from_iter(crossed) {
            self.update_prover(address, |prover, scheduler| {
                prover.apply_conditions(index, highest, scheduler);
                Some(index)
            });
        }
    }
}
