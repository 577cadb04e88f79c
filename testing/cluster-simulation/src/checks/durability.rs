//! A node that says it is whole has written again whatever an earlier run failed to sync.
//!
//! Stranded bytes do harm only if enough other copies are lost too. This sees them at once.

use anyhow::{Result, ensure};
use coppice_coordinator::Node;

use crate::host::Host;

pub(super) fn inspect(host: &Host, node: &Node) -> Result<()> {
    // A node whose own sync has just failed is about to stop.
    if !host.has_had_failing_disk && host.disks.storage.with(|disk| disk.has_stranded_writes()) {
        let status = node.status();
        let is_whole = status.ready && status.repairing.is_none();
        ensure!(
            !is_whole,
            "node {} is whole, but a reboot would lose its failed sync",
            host.number
        );
    }
    Ok(())
}
