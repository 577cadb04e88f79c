//! A node comes back with its log and without its storage, or the other way round. The part that is
//! lost is empty, or as it was a while ago.

use rand::Rng;

use super::Strike;
use super::rollback::back_up_and_wait;
use super::strike::DISTURBANCE;
use crate::host::Disks;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    let mut backups = back_up_and_wait(&mut strike).await;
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
