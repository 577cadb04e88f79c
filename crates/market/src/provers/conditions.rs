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
    /// The highest price that a job of an open batch, or of a new one, has.
    pub(crate) fn find_highest_price(&self) -> Amount {
        let open = self.rollups.batches().map(|batch| batch.tariff.price);
        open.fold(self.highest_posted_price(), Amount::max)
    }

    /// Call it when the price has changed, or a batch that paid more has closed. It reads every
    /// machine, but only if the highest price is another.
    pub(crate) fn review_floors(&mut self) {
        let highest = self.find_highest_price();
        if std::mem::replace(&mut self.highest_price, highest) == highest {
            return;
        }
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
