//! Workers' disks go wrong while their processes and links stay up.

use std::time::Duration;

use coppice_testbed::MemoryDisk;
use rand::Rng;

use super::{DISTURBANCE, Strike};
use crate::plot::pick;

/// Syncs take far longer than a round trip, and sometimes longer than the fault.
pub(in crate::faults) async fn slow_worker_disk(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let seats = strike.workers_of(&nodes);
    let delay = Duration::from_millis(pick(&mut strike.draws, [100, 500, 3_000, 15_000]));
    strike.each_worker(&seats, |worker| worker.sync_delay += delay);
    strike.last_on(&seats, DISTURBANCE, &nodes).await;
    strike.each_worker(&seats, |worker| worker.sync_delay -= delay);
}

/// Other programs' files take all of a disk that the worker may use. Half the time they take the
/// rest too, with no warning, and the worker stops at its next write.
pub(in crate::faults) async fn full_worker_disk(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let (seats, is_sudden) = (strike.workers_of(&nodes), strike.draws.random_bool(0.5));
    let (full, short) = (u32::from(is_sudden), u32::from(!is_sudden));
    strike.each_worker(&seats, |it| {
        (it.full_disks, it.short_disks) = (it.full_disks + full, it.short_disks + short);
    });
    strike.last_on(&seats, DISTURBANCE, &nodes).await;
    strike.each_worker(&seats, |it| {
        (it.full_disks, it.short_disks) = (it.full_disks - full, it.short_disks - short);
    });
}

/// Bits flip in the blobs of one coordinator's workers. Nothing says when all have been found, so
/// the disks are replaced in the end.
pub(in crate::faults) async fn rot_worker(mut strike: Strike<'_>) {
    let (world, node) = (strike.world, strike.spare_node());
    let (seats, mut draws) = (strike.workers_of(&[node]), strike.draws.clone());
    world.host(node).unsound_workers += 1;
    strike.each_worker(&seats, |worker| {
        worker.disk.with(|disk| {
            let length = disk.segment_bytes();
            (0..length.min(50)).for_each(|_| disk.flip(draws.random_range(0..length)));
        });
        // A running worker would answer from its cache.
        worker.kill();
    });
    strike.last_on(&seats, DISTURBANCE, &[node]).await;
    strike.each_worker(&seats, |worker| worker.swap_disk(MemoryDisk::default()));
    world.host(node).unsound_workers -= 1;
    world.host(node).note_worker_loss();
}
