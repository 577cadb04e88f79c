//! Release 0.2 kept one sum of reserved bytes. Both sums start from nothing here, and are counted
//! again from the open batches once every step has run.

use coppice_market::Footprint;

use super::edits::{MARKET, each_batch, insert, remove};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let reset = |tree: &mut Tree, path: &str| {
        remove(tree, path)?;
        insert(tree, path, Footprint::default())
    };
    each_batch(state, &mut |batch| reset(batch, "space_reserved"))?;
    reset(state, &format!("{MARKET}.backpressure.space_reserved"))
}
