//! The scheduler knows which proofs wait for their checks. At the switch it knows of none.

use std::collections::BTreeMap;

use ciborium::Value;

use super::tree::{MARKET, each, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    each(state, &format!("{MARKET}.scheduler.pools.*"), &mut |pool| {
        insert(
            pool,
            "check_queue",
            BTreeMap::from([("last_verdict_at", 0), ("checked_until", 0)]),
        )?;
        insert(pool, "rollups.*.batches.*.jobs.*.attempts.*.delivery", "Awaited")
    })
}
