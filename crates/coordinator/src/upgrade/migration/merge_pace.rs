//! A machine's pace at merges. Until its next merge, it has a newcomer's leases for programs, as before.

use ciborium::Value;

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(
        state,
        &format!("{MARKET}.scheduler.pools.*.fleet.machines.*.record.merge_pace"),
        Value::Null,
    )
}
