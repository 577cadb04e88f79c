//! A node comes back with its log and without its storage, or the other way round. The part that is
//! lost is empty, or as it was a while ago.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::host::Disks;
use crate::plot::{CHAOS, pick};

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    let back_up =
        |disks: &Disks| Disks { log: disks.log.backup(), storage: disks.storage.backup() };
    let mut backups: BTreeMap<_, _> =
        world.hosts().map(|it| (it.number, back_up(&it.disks))).collect();
    let oldest = Duration::from_millis(pick(&mut strike.draws, [300, 3_000, 20_000]));
    let age = strike.draws.random_range(Duration::ZERO..oldest);
    world.sleep(age.min(CHAOS.saturating_sub(world.now() + strike.length))).await;

    let Some(node) = strike.spare_node() else { return strike.crash_instead().await };
    let (is_empty, keeps_log): (bool, bool) = strike.draws.random();
    tracing::info!(is_empty, keeps_log, "half a disk is lost");
    let old = backups.remove(&node).filter(|_| !is_empty).unwrap_or_default();
    let Disks { log, storage } = world.host(node).disks.clone();
    let disks = match keeps_log {
        true => Disks { log, ..old },
        false => Disks { storage, ..old },
    };
    world.host(node).swap_disks(disks);
    strike.keep_down(DISTURBANCE, &[node]).await;
}
