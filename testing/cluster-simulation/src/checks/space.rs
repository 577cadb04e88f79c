//! Clients wait out `out_of_space`, so it is checked here that a short disk is its only cause.
//! Each node must also set space aside for all the open work, and not only for its usual share.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use coppice_coordinator::Node;
use coppice_market::{Footprint, Market, Space};
use coppice_worker::Worker;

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

/// Once a second: what `node` offers to new work, and all that the market has promised, fit in its free space.
pub(super) fn inspect_reservation(world: &World, node: &Node) -> Result<()> {
    if world.now().subsec_millis() == 0 {
        let (spare, free) =
            (node.status().spare_bytes, node.workers().built_in.status().spare_bytes);
        let Footprint { all, own } = node.inspect(|market, _| market.space_reserved());
        ensure!(
            spare == 0 || own < free,
            "a node offers space, and needs {own} of its {free} free bytes"
        );
        // The disks of remote workers are never short.
        ensure!(
            world.plot.has_workers() || spare <= free.saturating_sub(all),
            "a node offers {spare} of its {free} free bytes, though {all} are reserved"
        );
    }
    Ok(())
}
