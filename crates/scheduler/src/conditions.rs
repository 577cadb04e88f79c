//! Which work each machine has said in advance that it will not take.
//!
//! Such work is never offered to it, so its record is not touched.

use std::ops::Bound::{Excluded, Unbounded};

use coppice_pages::{PagedMap, PagedSet};
use coppice_proof::RollupName;
use serde::{Deserialize, Serialize};

use crate::MachineId;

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

    pub(crate) fn get(&self, id: MachineId) -> &MachineConditions {
        static NONE: MachineConditions =
            MachineConditions { min_price: 0, refused_rollups: Vec::new() };
        self.by_machine.get(&id).unwrap_or(&NONE)
    }

    /// Each rollup that some machine refuses.
    pub(crate) fn refused_rollups(&self) -> impl Iterator<Item = RollupName> {
        let last = MachineId { prover: u32::MAX, index: u16::MAX };
        let next = move |&name: &_| {
            self.by_rollup.range((Excluded((name, last)), Unbounded)).next().map(|it| it.0)
        };
        std::iter::successors(self.by_rollup.first().map(|it| it.0), next)
    }

    /// Whether any machine declines a batch of this `rollup` and `price`.
    pub(crate) fn exclude_any(&self, rollup: RollupName, price: u64) -> bool {
        let mut refusals = self.by_rollup.range((rollup, MachineId::default())..);
        self.by_price.last().is_some_and(|&(highest, _)| highest > price)
            || refusals.next().is_some_and(|&(refused, _)| refused == rollup)
    }
}
