//! Which machines may take a batch's jobs. Whoever needs to know asks here.
//!
//! | a machine | if | asked by |
//! |---|---|---|
//! | is *willing* | it has the batch's capabilities, and its [conditions](crate::conditions) allow the batch | quotes, a rollup's [reach](crate::reach), and a panel's count |
//! | *may take* a job | it is willing, and not [barred](crate::bars) at present | placement, trials, the calendar, a panel's offers, and the market's check of each offer |

use coppice_proof::{BatchId, Capabilities, RollupName};

use crate::batch::Batch;
use crate::fleet::Fleet;
use crate::forecast::Forecast;
use crate::{MachineId, Requirements};

impl Requirements {
    pub(crate) fn of(id: BatchId, batch: &Batch) -> Requirements {
        Requirements { rollup: id.rollup, price: batch.price(), needs: batch.needs() }
    }

    /// Whether a machine that has announced these is willing.
    pub fn are_met_by(self, has: Capabilities, min_price: u64, refused: &[RollupName]) -> bool {
        has.contains(self.needs) && min_price <= self.price && !refused.contains(&self.rollup)
    }
}

impl Fleet {
    pub(crate) fn is_willing(&self, machine: MachineId, requirements: Requirements) -> bool {
        let (has, conditions) = (self.get(machine).capabilities, self.conditions.get(machine));
        requirements.are_met_by(has, conditions.min_price, &conditions.refused_rollups)
    }

    /// Whether every machine is known to be willing, without a look at any.
    pub(crate) fn are_all_willing(
        &self,
        Requirements { rollup, price, needs }: Requirements,
    ) -> bool {
        needs == Capabilities::NONE && !self.conditions.exclude_any(rollup, price)
    }
}

impl Forecast<'_> {
    pub(crate) fn may_take(self, machine: MachineId, id: BatchId, batch: &Batch) -> bool {
        self.may_all_take(id, batch)
            || self.fleet.is_willing(machine, Requirements::of(id, batch))
                && !self.rollup.bars.exclude(machine, id, self.now.lease)
    }

    /// Whether that is known of every machine, without a look at any.
    pub(crate) fn may_all_take(self, id: BatchId, batch: &Batch) -> bool {
        self.rollup.bars.is_empty() && self.fleet.are_all_willing(Requirements::of(id, batch))
    }
}
