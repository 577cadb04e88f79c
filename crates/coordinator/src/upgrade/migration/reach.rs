//! The scheduler knows each rollup's reach, which its next refresh works out, and no rollup is ahead in checks.

use ciborium::Value;

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let fields = [
        ("rollups.*.requirements", Value::Null),
        ("rollups.*.reach", Value::Null),
        ("shares.narrow_rooms", Value::Array(Vec::new())),
        ("shares.neighbours", Value::Array(Vec::new())),
        ("shares.active.*.checks_ahead", 0.into()),
        ("shares.active.*.demand.unreached", 0.into()),
    ];
    fields.into_iter().try_for_each(|(field, value)| {
        insert(state, &format!("{MARKET}.scheduler.pools.*.{field}"), value)
    })
}
