//! The scheduler remembers where a bounded command stopped. At the switch, none has.
//! The space that batches reserve is a running total, which `migrate` counts once all steps have run.

use std::collections::BTreeMap;

use ciborium::Value;

use super::tree::{MARKET, each, each_batch, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    insert(state, &format!("{MARKET}.backpressure.space_reserved"), 0)?;
    each_batch(state, &mut |batch| insert(batch, "space_reserved", 0))?;
    each(state, &format!("{MARKET}.scheduler.pools.*"), &mut |pool| {
        insert(pool, "outage", BTreeMap::from([("offers", 0), ("spared_until", 0)]))?;
        insert(pool, "declined", Value::Null)?;
        insert(pool, "next_demand", Value::Null)
    })
}
