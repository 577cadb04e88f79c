//! The scheduler watches for offers that get no answer. Those that are open already just lapse.

use ciborium::Value;

use super::tree::{MARKET, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    insert(state, &format!("{MARKET}.scheduler.pools.*.answers_due"), Value::Array(Vec::new()))
}
