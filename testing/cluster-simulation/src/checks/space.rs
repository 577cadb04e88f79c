//! Clients wait out `out_of_space`, so it is checked here that a short disk is its only cause.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use coppice_market::{Market, Space};

use crate::world::World;

/// The nodes whose disks have ever been short. A replica that is behind may show any past state.
#[derive(Default)]
pub(super) struct ShortDisks(BTreeSet<usize>);

impl ShortDisks {
    pub(super) fn inspect(&mut self, world: &World, market: &Market) -> Result<()> {
        for host in world.hosts() {
            if host.disks.storage.with(|disk| disk.size.is_some()) {
                self.0.insert(host.number);
            }
            let reported = market.coordinator(world.plot.address(host.number)).unwrap_or_default();
            let is_true = reported.workload.space == Space::Ample || self.0.contains(&host.number);
            ensure!(is_true, "node {} says that it lacks space", host.number);
        }
        ensure!(market.space() == Space::Ample || !self.0.is_empty(), "no disk has been short");
        Ok(())
    }
}
