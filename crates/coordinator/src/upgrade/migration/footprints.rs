//! Release 0.2 kept one sum of reserved bytes. Both sums start from nothing here, and are counted
//! again from the open batches once every step has run.

use ciborium::Value;
use coppice_market::Footprint;

use super::tree::{MARKET, each_batch, insert, remove};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    let reset = |tree: &mut Value, path: &str| {
        remove(tree, path)?;
        insert(tree, path, Footprint::default())
    };
    each_batch(state, &mut |batch| reset(batch, "space_reserved"))?;
    reset(state, &format!("{MARKET}.backpressure.space_reserved"))
}
