//! In release 0.1 every member kept every proof, so a migrated batch lists no holders.

use ciborium::Value;

use super::tree::{each_batch, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    each_batch(state, &mut |batch| insert(batch, "holders", Value::Map(Vec::new())))
}
