//! A disk goes bad without a word: bits flip in its blobs, or its history fails its checksums.

use rand::Rng;

use super::Strike;
use super::strike::DISTURBANCE;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let Some(node) = strike.spare_node() else { return strike.crash_instead().await };
    let Strike { world, draws, .. } = &mut strike;
    world.host(node).has_rot = true;
    world.host(node).disks.storage.with(|disk| {
        disk.has_rotten_table |= draws.random_bool(0.5);
        let length = disk.segment_bytes();
        (0..length.min(20)).for_each(|_| disk.flip(draws.random_range(0..length)));
    });
    // A running node would answer from its cache.
    if draws.random() {
        world.host(node).kill();
    }
    strike.last(DISTURBANCE, &[node]).await;
}
