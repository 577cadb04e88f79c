//! A coordinator's readings name its generation.

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.clock.coordinators.*.workload.generation"), 0)?;
    insert(state, &format!("{MARKET}.backpressure.majority.generation"), 0)
}
