//! An admission has its number of leaves. Every tree of the previous release is full.

use ciborium::Value;
use coppice_proof::Depth;

use super::tree::{each_batch, insert, read};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    each_batch(state, &mut |batch| {
        let depth: Depth = read(batch, "record.admission.depth")?;
        insert(batch, "record.admission.leaves", depth.tree())
    })
}
