//! A rollup that declares a window which it can barely meet, to be served first and raced hardest.

use super::{Arena, Scheme};

pub(super) struct ShortWindow;

impl Scheme for ShortWindow {
    fn enter(&self, arena: &mut Arena) {
        arena.add_rollup(arena.rollup());
    }

    fn arm(&self, arena: &mut Arena) {
        let work = arena.scenario.work;
        let critical_path = work.leaf + 8 * work.merge;
        arena.change_rollup(|rollup| rollup.window = critical_path.mul_f64(1.2 * rollup.weight));
    }
}
