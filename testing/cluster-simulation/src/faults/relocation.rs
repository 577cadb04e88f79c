//! A node's key is started on a spare machine. Later it goes back to the first, which has stayed up,
//! and so has an old disk with a watermark to match.

use std::time::Duration;

use coppice_lab::scenario::FaultKind;
use rand::Rng;

use super::Strike;
use crate::host::{Duty, Hardware};
use crate::plot::{CHAOS, pick};

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    let Some(node) = strike.spare_node() else { return strike.crash_instead().await };
    let first = world.host(node).move_to(Hardware::default());
    let longest = Duration::from_millis(pick(&mut strike.draws, [500, 5_000, 20_000]));
    let stay = strike.draws.random_range(Duration::ZERO..longest);
    world.sleep(stay.min(CHAOS.saturating_sub(world.now() + strike.length))).await;

    let is_member = world.host(node).duty == Duty::Enlisted;
    if is_member && world.allows_old_disk(node) && world.can_spare(node) {
        tracing::info!("a key goes back to its first machine");
        world.host(node).move_to(first);
        strike.keep_down(FaultKind::Rollback, &[node]).await;
    }
}
