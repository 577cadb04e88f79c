//! A rollup knows what has been abandoned since its last admission. Of an earlier one only history knows.

use super::edits::{ROLLUPS, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{ROLLUPS}.undone"), None::<()>)
}
