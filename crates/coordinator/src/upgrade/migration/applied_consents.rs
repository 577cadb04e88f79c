//! The market remembers the consents that have applied. Release 0.2 kept only those that still count.

use std::collections::BTreeMap;

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.applied_consents"), BTreeMap::<(), ()>::new())
}
