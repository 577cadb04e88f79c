//! A bridge is named at the founding or never, so an upgraded network has none.

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.bridge"), None::<()>)?;
    insert(state, &format!("{MARKET}.ledger.supply.cashed_out"), 0)
}
