//! Merges have notices, and a delivery may be its lease's claim. At the switch there is none of either.

use ciborium::Value;

use super::tree::{MARKET, each_lease, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    let notices = format!("{MARKET}.scheduler.pools.*.rollups.*.batches.*.notices");
    insert(state, &notices, Value::Map(Vec::new()))?;
    each_lease(state, &mut |lease| insert(lease, "is_claimed_by_delivery", false))
}
