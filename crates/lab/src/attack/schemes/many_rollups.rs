//! A flood under many names. Rollups share the fleet equally, so thirty names get thirty shares.
//! It is compared with the same batches under one name.

use super::{Arena, Scheme};

const NAMES: u32 = 30;

pub(super) struct ManyRollups;

impl Scheme for ManyRollups {
    fn enter(&self, arena: &mut Arena) {
        let mut rollup = arena.rollup();
        rollup.stop = Some(rollup.start + 2 * rollup.every);
        (rollup.burst, rollup.backlog_limit) = (NAMES, 2 * NAMES);
        arena.add_rollup(rollup);
    }

    fn arm(&self, arena: &mut Arena) {
        arena.change_rollup(|rollup| (rollup.count, rollup.burst) = (NAMES, 1));
    }
}
