//! No batch so far has a label.

use super::edits::{each_batch, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    each_batch(state, &mut |batch| insert(batch, "record.label", None::<()>))
}
