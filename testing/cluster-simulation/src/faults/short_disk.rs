//! Other programs' files take most of a disk. The node sees that, and must stay up.

use std::ops::Range;

use rand::Rng;

use super::Strike;
use super::strike::DISTURBANCE;

/// A margin is then 1 MiB, which is more than all the history of a run.
const DISK_BYTES: u64 = 16 << 20;
/// From below the lowest threshold to just above the highest, where only a few batches fit.
const FREE_BYTES: Range<u64> = 600 << 10..4_600 << 10;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let free: Vec<_> = nodes.iter().map(|_| strike.draws.random_range(FREE_BYTES)).collect();
    for (node, free) in nodes.iter().zip(free) {
        strike.world.host(*node).disks.storage.with(|disk| disk.leave_free(free, DISK_BYTES));
    }
    strike.each(&nodes, |host| host.ail(|ailments| ailments.short_disks += 1));
    strike.last(DISTURBANCE, &nodes).await;
    strike.each(&nodes, |host| host.ail(|ailments| ailments.short_disks -= 1));
}
