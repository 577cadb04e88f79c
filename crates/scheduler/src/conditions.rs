//! Which work each machine has said in advance that it will not take.
//!
//! Such work is never offered to it, so its record is not touched.

use coppice_pages::{PagedMap, PagedSet};
use coppice_proof::{BatchId, RollupName};
use serde::{Deserialize, Serialize};

use crate::MachineId;
use crate::batch::Batch;
use crate::forecast::Forecast;

/// One machine's conditions. The default is to take any work.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineConditions {
    /// It takes no batch with a lower [price](crate::BatchWork::price).
    pub min_price: u64,
    /// It takes no batch of these.
    pub refused_rollups: Vec<RollupName>,
}

/// The machines of one proof system that have conditions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FleetConditions {
    by_machine: PagedMap<MachineId, MachineConditions>,
    by_price: PagedSet<(u64, MachineId)>,
    by_rollup: PagedSet<(RollupName, MachineId)>,
}

impl FleetConditions {
    pub(crate) fn is_empty(&self) -> bool {
        self.by_machine.is_empty()
    }

    pub(crate) fn set(&mut self, id: MachineId, conditions: MachineConditions) {
        if let Some(earlier) = self.by_machine.remove(&id) {
            self.by_price.remove(&(earlier.min_price, id));
            earlier.refused_rollups.iter().for_each(|&it| _ = self.by_rollup.remove(&(it, id)));
        }
        if conditions != MachineConditions::default() {
            self.by_price.insert((conditions.min_price, id));
            self.by_rollup.extend(conditions.refused_rollups.iter().map(|&rollup| (rollup, id)));
            self.by_machine.insert(id, conditions);
        }
    }

    /// Whether the machine declines a batch of this `rollup` and `price`.
    pub(crate) fn exclude(&self, id: MachineId, rollup: RollupName, price: u64) -> bool {
        let own = self.by_machine.get(&id);
        own.is_some_and(|it| it.min_price > price || it.refused_rollups.contains(&rollup))
    }

    /// Whether any machine does.
    pub(crate) fn exclude_any(&self, rollup: RollupName, price: u64) -> bool {
        let mut refusals = self.by_rollup.range((rollup, MachineId::default())..);
        self.by_price.last().is_some_and(|&(highest, _)| highest > price)
            || refusals.next().is_some_and(|&(refused, _)| refused == rollup)
    }
}

impl Forecast<'_> {
    /// Whether an objection, or the machine's own conditions, keep the batch from the machine.
    pub(crate) fn bars(self, machine: MachineId, id: BatchId, batch: &Batch) -> bool {
        self.rollup.bars.exclude(machine, id, self.now.lease)
            || self.fleet.conditions.exclude(machine, id.rollup, batch.price())
    }

    /// Whether that may be so of any machine.
    pub(crate) fn bars_any(self, id: BatchId, batch: &Batch) -> bool {
        !self.rollup.bars.is_empty() || self.is_declined(id, batch)
    }

    /// Whether some machine's conditions exclude the batch.
    pub(crate) fn is_declined(self, id: BatchId, batch: &Batch) -> bool {
        let conditions = &self.fleet.conditions;
        !conditions.is_empty() && conditions.exclude_any(id.rollup, batch.price())
    }
}
