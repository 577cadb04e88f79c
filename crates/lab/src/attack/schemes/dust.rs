//! A rollup that understates its work truthfully: a flood of jobs so small that they cost almost
//! nothing, though each holds a slot for a few round trips. It is compared with an ordinary rollup.

use std::time::Duration;

use super::{Arena, Scheme};

const FLOOD: Duration = Duration::from_secs(60);
const BETWEEN_BATCHES: Duration = Duration::from_millis(100);

pub(super) struct Dust;

impl Scheme for Dust {
    fn enter(&self, arena: &mut Arena) {
        let mut rollup = arena.rollup();
        rollup.stop = Some(rollup.start + FLOOD);
        arena.add_rollup(rollup);
    }

    fn arm(&self, arena: &mut Arena) {
        let weight = Duration::from_millis(1).div_duration_f64(arena.scenario.work.leaf);
        arena.change_rollup(|rollup| {
            (rollup.weight, rollup.every, rollup.transactions) = (weight, BETWEEN_BATCHES, 1);
            rollup.backlog_limit = 10_000;
        });
    }
}
