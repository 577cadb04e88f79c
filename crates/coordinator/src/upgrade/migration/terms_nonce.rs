//! A rollup knows from which of its operator's nonces its terms date. No batch has expired by that yet.

use ciborium::Value;

use super::tree::{ROLLUPS, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    insert(state, &format!("{ROLLUPS}.succession.terms_nonce"), 0)
}
