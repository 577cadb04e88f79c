//! A rollup keeps all its former operators as a set, where it had a list of the latest eight.

use std::collections::BTreeSet;

use coppice_proof::Address;

use super::edits::{ROLLUPS, each};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    each(state, &format!("{ROLLUPS}.succession.former"), &mut |former| {
        former.read().map(|sorted: BTreeSet<Address>| *former = Tree::of(&sorted))
    })
}
