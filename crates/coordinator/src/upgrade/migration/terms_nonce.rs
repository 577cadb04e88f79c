//! A rollup knows from which of its operator's nonces its terms date. No batch has expired by that yet.

use super::edits::{ROLLUPS, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{ROLLUPS}.succession.terms_nonce"), 0)
}
