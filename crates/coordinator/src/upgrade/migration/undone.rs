//! A rollup knows what has been abandoned since its last admission. Of an earlier one only history knows.

use ciborium::Value;

use super::tree::{ROLLUPS, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    insert(state, &format!("{ROLLUPS}.undone"), Value::Null)
}
