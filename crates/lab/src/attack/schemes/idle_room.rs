//! Long jobs leave room for a rollup that cannot outwait them, for a while after its latest batch.
//! A few rollups buy that room with a rare batch of 1 ms jobs, and never use it. They are compared
//! with the same batches in an ordinary window.

use std::time::Duration;

use super::{Arena, Scheme};

const NAMES: u32 = 3;
const BETWEEN_BATCHES: Duration = Duration::from_mins(10);

pub(super) struct IdleRoom;

impl Scheme for IdleRoom {
    fn enter(&self, arena: &mut Arena) {
        let mut rollup = arena.rollup();
        rollup.weight = Duration::from_millis(1).div_duration_f64(arena.scenario.work.leaf);
        (rollup.count, rollup.every, rollup.transactions) = (NAMES, BETWEEN_BATCHES, 1);
        arena.add_rollup(rollup);
    }

    fn arm(&self, arena: &mut Arena) {
        arena.change_rollup(|rollup| rollup.window = Duration::from_secs(1));
    }
}
