//! A prover counts the records of its wasted claims. Those of release 0.2 are not held against it.

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.provers.by_address.*.waste.recorded_claims"), 0)
}
