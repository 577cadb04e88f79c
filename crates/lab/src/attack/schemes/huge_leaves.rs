//! A batch's longest leaves are raced from the start, out of a budget that all rollups share. This
//! rollup puts all its work into a few leaves, to get every one raced and to hold the best slots
//! for long. It is compared with the same work in even leaves.

use super::{Arena, Scheme};

const LEAVES: u16 = 16;

pub(super) struct HugeLeaves;

impl Scheme for HugeLeaves {
    fn enter(&self, arena: &mut Arena) {
        arena.add_rollup(arena.rollup());
    }

    fn arm(&self, arena: &mut Arena) {
        arena.change_rollup(|rollup| rollup.huge_leaves = Some(LEAVES));
    }
}
