//! A node comes back with its disks as they were a while ago, which it has no way to tell.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_lab::scenario::FaultKind;
use rand::Rng;

use super::Strike;
use crate::host::Disks;
use crate::plot::{CHAOS, pick};

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let mut backups = back_up_and_wait(&mut strike).await;
    let Some(node) = strike.spare_node() else { return strike.crash_instead().await };
    strike.world.host(node).swap_disks(backups.remove(&node).unwrap_or_default());
    strike.keep_down(FaultKind::Rollback, &[node]).await;
}

/// Copies every node's disks, and lets the copies grow old.
pub(super) async fn back_up_and_wait(strike: &mut Strike<'_>) -> BTreeMap<usize, Disks> {
    let world = strike.world;
    let back_up =
        |disks: &Disks| Disks { log: disks.log.backup(), storage: disks.storage.backup() };
    let backups = world.hosts().map(|it| (it.number, back_up(&it.disks))).collect();
    let oldest = Duration::from_millis(pick(&mut strike.draws, [300, 3_000, 20_000]));
    let age = strike.draws.random_range(Duration::ZERO..oldest);
    world.sleep(age.min(CHAOS.saturating_sub(world.now() + strike.length))).await;
    backups
}
