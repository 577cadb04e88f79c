//! The market keeps the highest price itself, where it counted the batches that pay more than the rules.

use super::edits::{MARKET, each, insert, read, remove};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let mut highest: u64 = read(state, &format!("{MARKET}.rules.price"))?;
    each(state, &format!("{MARKET}.dearer_batches"), &mut |dearer| {
        read(dearer, "highest_price").map(|price| highest = price)
    })?;
    remove(state, &format!("{MARKET}.dearer_batches"))?;
    insert(state, &format!("{MARKET}.highest_price"), highest)
}
