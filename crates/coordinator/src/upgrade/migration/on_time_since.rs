//! A rollup knows since when its final batches were on time. Of those before the switch only history knows.

use super::edits::{MARKET, ROLLUPS, insert, read};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let now: u64 = read(state, &format!("{MARKET}.clock.wall.now"))?;
    insert(state, &format!("{ROLLUPS}.on_time_since"), now)
}
