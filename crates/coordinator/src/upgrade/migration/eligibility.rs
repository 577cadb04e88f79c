//! The calendar names each lease's machine, and each objection has an end. The market works both out afresh.

use ciborium::Value;

use super::edits::{MARKET, insert, remove};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let calendar = format!("{MARKET}.scheduler.pools.*.calendar");
    remove(state, &calendar)?;
    insert(state, &calendar, Value::Map(Vec::new()))?;
    insert(state, &format!("{MARKET}.scheduler.retries"), Value::Array(Vec::new()))
}
