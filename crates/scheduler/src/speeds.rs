//! How fast a proof system's fleet is, for the market. No answer here reads a machine.

use coppice_proof::SystemName;

use crate::{Ratio, Scheduler};

impl Scheduler {
    /// How many reference provers the system's slots are worth, busy or free.
    pub fn total_speed(&self, system: SystemName) -> Ratio {
        let pool = &self.pools[&system];
        pool.fleet.total_speed(&pool.params)
    }

    /// The pace of the machines that get the system's leaves.
    pub fn usual_pace(&self, system: SystemName) -> Ratio {
        let fleet = &self.pools[&system].fleet;
        fleet.usual_pace.get().unwrap_or(fleet.prior_pace())
    }
}
