//! In release 0.1 every member kept every proof. So a migrated batch lists no holders and no missing
//! inputs. No lease of that release is spared a race for its bytes.

use ciborium::Value;

use super::tree::{MARKET, each_batch, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    each_batch(state, &mut |batch| {
        insert(batch, "holders", Value::Map(Vec::new()))?;
        insert(batch, "missing_inputs", Value::Map(Vec::new()))
    })?;
    let attempts = format!("{MARKET}.scheduler.pools.*.rollups.*.batches.*.jobs.*.attempts.*");
    insert(state, &format!("{attempts}.in_transit_until"), 0)
}
