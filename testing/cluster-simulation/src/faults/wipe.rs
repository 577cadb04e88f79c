//! A node comes back with empty disks. Half the time this waits until the last such node says that
//! it is whole, and then strikes at once, to test its word.

use coppice_lab::scenario::FaultKind;
use rand::Rng;

use super::Strike;
use crate::host::{Disks, Memory};
use crate::plot::CHAOS;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let (world, last_chance) = (strike.world, CHAOS - strike.length);
    if strike.draws.random() {
        let all_are_whole = || world.hosts().all(|host| host.memory == Memory::Whole);
        world.until(|| all_are_whole() || world.now() >= last_chance).await;
    }
    let Some(node) = strike.spare_node() else { return strike.crash_instead().await };
    world.host(node).swap_disks(Disks::default());
    strike.keep_down(FaultKind::Wipe, &[node]).await;
}
