//! Coordinators report what their lines carry, and the market paces offers by it.

use std::collections::BTreeMap;

use super::edits::{MARKET, each_batch, insert};
use super::tree::Tree;

/// Nobody has seen the lines full, and the leases in hand do not count.
pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    for workload in ["clock.coordinators.*.workload", "backpressure.majority"] {
        insert(state, &format!("{MARKET}.{workload}.bytes_per_second"), None::<u64>)?;
    }
    each_batch(state, &mut |batch| insert(batch, "jobs.*.contest.leases.*.terms.flow", 0))?;
    let empty =
        BTreeMap::from([("level", 0), ("drained_at", 0), ("under_lease", 0), ("moved_at", 0)]);
    insert(state, &format!("{MARKET}.backpressure.lines"), empty)?;
    let carried = BTreeMap::from([("leased", 0_u64), ("uploaded", 0)]);
    insert(state, &format!("{MARKET}.backpressure.lines.carried"), carried)?;
    insert(state, &format!("{MARKET}.backpressure.lines.flows"), BTreeMap::<u64, u64>::new())
}
