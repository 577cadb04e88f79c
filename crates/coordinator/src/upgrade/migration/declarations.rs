//! Rollups of release 0.1 have no declaration, and so keep their fees and reservations.

use ciborium::Value;

use super::tree::{MARKET, ROLLUPS, each_batch, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    insert(state, &format!("{ROLLUPS}.declaration"), Value::Null)?;
    each_batch(state, &mut |batch| insert(batch, "declaration", Value::Null))?;
    insert(state, &format!("{MARKET}.backpressure.checkers.*.mean_check_micros"), 0)?;
    insert(state, &format!("{MARKET}.backpressure.checkers.*.declared_checks"), 0)
}
