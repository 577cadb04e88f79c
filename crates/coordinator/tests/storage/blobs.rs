//! One node's blobs.

use std::time::Duration;

use coppice_coordinator::storage::{Content, Stopped, Unavailable};
use coppice_market::{Blob, LeaseTime};
use futures::future::join_all;

use crate::{
    story::noise,
    world::{VERDICT_LIFETIME, World, wait},
};

#[tokio::test(start_paused = true)]
async fn a_thousand_proofs_share_a_few_syncs_and_survive_a_power_cut() {
    let mut world = World::of(1).await;
    let proofs: Vec<_> = (0..1000).map(|seed| noise(seed, seed as usize)).collect();
    let blobs = join_all(proofs.iter().map(|proof| world.vet(&[0], proof))).await;
    // Whatever misses the first sync arrives during it.
    assert!(world.disks[0].with(|disk| disk.segment_syncs) <= 2);

    world.restart(0).await;
    for (blob, proof) in blobs.into_iter().zip(proofs) {
        assert_eq!(world.node(0).read(blob).await, Ok(proof));
    }
}

#[tokio::test(start_paused = true)]
async fn a_range_costs_about_its_own_length() {
    let mut world = World::of(1).await;
    let data = noise(0, 2_000_000);
    let blob = world.vet(&[0], &data).await;
    world.restart(0).await;

    for range in [0..0, 0..1, 8191..8193, 8192..16384, 1_000_000..1_023_000, 1_999_999..2_000_000] {
        world.disks[0].with(|disk| disk.bytes_read = 0);
        assert_eq!(world.node(0).read_range(blob, range.clone()).await, Ok(data.slice(range)));
        assert!(world.disks[0].with(|disk| disk.bytes_read) < 50_000);
    }
    let past_the_end = world.node(0).read_range(blob, 1_999_000..3_000_000).await;
    assert_eq!(past_the_end, Ok(data.slice(1_999_000..)));
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_is_ever_served() {
    let data = noise(0, 20_000);
    for offset in (0..100).chain((100..20_000).step_by(499)) {
        let mut world = World::of(1).await;
        let blob = world.vet(&[0], &data).await;
        world.disks[0].with(|disk| disk.flip(offset));
        world.restart(0).await;

        if let Ok(leaf) = world.node(0).read_range(blob, 9_000..10_000).await {
            assert_eq!(leaf, data.slice(9_000..10_000));
        }
        assert_eq!(world.node(0).read(blob).await, Err(Unavailable::Blob(blob.digest)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_sync_confirms_nothing_and_its_torn_bytes_are_not_mistaken_for_a_copy() {
    let mut world = World::of(1).await;
    let data = noise(0, 50_000);
    world.disks[0].with(|disk| disk.fails_to_sync = true);
    assert_eq!(world.node(0).put(Content::new(data.clone()), LeaseTime(0)).await, Err(Stopped));
    assert!(world.failure(0).await.starts_with("could not sync a blob"));

    world.disks[0].with(|disk| disk.fails_to_sync = false);
    world.restart(0).await;
    let blob = world.vet(&[0], &data).await;
    world.restart(0).await;
    assert_eq!(world.node(0).read(blob).await, Ok(data));
}

#[tokio::test(start_paused = true)]
async fn a_torn_end_is_found_by_one_start_only() {
    let mut world = World::of(1).await;
    let blob = world.vet(&[0], &noise(0, 300)).await;
    let (segments, sound) = (world.disks[0].open().segments, world.blob_bytes(0));
    let (segment, _) = segments.list().await.unwrap()[0];
    segments.append(segment, vec![noise(1, 100)]).await.unwrap();

    world.restart(0).await;
    assert_eq!(world.blob_bytes(0), sound);
    assert_eq!(world.node(0).read(blob).await, Ok(noise(0, 300)));
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_stops_the_node() {
    let mut world = World::of(1).await;
    world.disks[0].with(|disk| disk.is_full = true);
    assert_eq!(world.node(0).put(Content::new(noise(0, 9)), LeaseTime(0)).await, Err(Stopped));
    assert!(world.failure(0).await.starts_with("could not write a blob: no storage space"));
    assert_eq!(world.node(0).flush().await, Err(Stopped));
}

#[tokio::test(start_paused = true)]
async fn a_read_that_fails_discards_nothing() {
    let mut world = World::of(1).await;
    let blob = world.vet(&[0], &noise(0, 300)).await;
    world.restart(0).await;

    world.disks[0].with(|disk| disk.fails_to_read = true);
    assert!(world.node(0).read(blob).await.is_err());
    world.disks[0].with(|disk| disk.fails_to_read = false);
    assert_eq!(world.node(0).read(blob).await, Ok(noise(0, 300)));
}

#[tokio::test(start_paused = true)]
async fn uncommitted_bytes_stay_until_their_latest_verdict_expires() {
    let world = World::of(1).await;
    world.until_whole(0).await;
    world.vet(&[0], &noise(0, 300)).await;
    wait(VERDICT_LIFETIME / 2).await;
    world.vet(&[0], &noise(0, 300)).await;

    wait(VERDICT_LIFETIME).await;
    assert_ne!(world.blob_bytes(0), 0);
    wait(3).await;
    assert_eq!(world.blob_bytes(0), 0);
}

#[tokio::test(start_paused = true)]
async fn a_restart_forgets_no_verdict_and_keeps_nothing_for_ever() {
    let mut world = World::of(1).await;
    let [committed, abandoned] = [0, 1].map(|seed| noise(seed, 250_000));
    let blob = world.vet(&[0], &committed).await;
    world.vet(&[0], &abandoned).await;
    world.leave_service();
    world.restart(0).await;

    // Until the log hears of the new boot, either verdict may still get into it.
    wait(10 * VERDICT_LIFETIME).await;
    assert!(world.blob_bytes(0) > 500_000);
    world.need(&[blob]);
    wait(3).await;
    assert!(world.blob_bytes(0) < 270_000);
    assert_eq!(world.node(0).read(blob).await, Ok(committed));
    world.need(&[]);
    wait(10).await;
    assert_eq!(world.blob_bytes(0), 0);
}

#[tokio::test(start_paused = true)]
async fn copies_that_come_before_the_first_is_synced_are_not_written() {
    let (world, proof) = (World::of(1).await, noise(0, 250_000));
    world.disks[0].with(|disk| disk.sync_delay = Duration::from_secs(2));
    let vet_after = async |seconds| {
        wait(seconds).await;
        world.vet(&[0], &proof).await;
        assert!(!world.disks[0].with(|disk| disk.has_unsynced_blobs()));
    };
    join_all([0, 0, 1].map(vet_after)).await;
    assert!(world.blob_bytes(0) < 260_000);
}

#[tokio::test(start_paused = true)]
async fn a_long_blob_gives_its_space_back_at_once_and_harms_no_neighbour() {
    let mut world = World::of(1).await;
    world.until_whole(0).await;
    let proof = |seed| noise(seed, 250_000);
    for seed in 0..5 {
        world.vet(&[0], &proof(seed)).await;
    }
    world.need(&[1, 3].map(|seed| Blob::of(&proof(seed))));
    wait(VERDICT_LIFETIME + 3).await;
    assert!((500_000..530_000).contains(&world.blob_bytes(0)));

    // A restart finds the headers of the dead, and must not take them for copies.
    world.restart(0).await;
    assert!(world.node(0).read(Blob::of(&proof(2))).await.is_err());
    world.vet(&[0], &proof(0)).await;
    world.restart(0).await;
    for seed in [0, 1, 3] {
        assert_eq!(world.node(0).read(Blob::of(&proof(seed))).await, Ok(proof(seed)));
    }
}

#[tokio::test(start_paused = true)]
async fn one_needed_blob_does_not_keep_its_whole_segment() {
    let mut world = World::of(1).await;
    for seed in 0..100 {
        world.vet(&[0], &noise(seed, 1000)).await;
    }
    let straggler = Blob::of(&noise(50, 1000));
    world.need(&[straggler]);

    wait(200).await;
    assert!(world.blob_bytes(0) < 2000);
    world.restart(0).await;
    assert_eq!(world.node(0).read(straggler).await, Ok(noise(50, 1000)));
}

#[tokio::test(start_paused = true)]
async fn an_older_blob_that_is_needed_keeps_no_pruned_one_in_memory() {
    let world = World::of(1).await;
    let needed = world.vet(&[0], &noise(0, 1000)).await;
    let pruned = world.vet(&[0], &noise(1, 1000)).await;
    world.need(&[needed]);

    wait(200).await;
    assert_eq!(world.node(0).read_own(pruned).await, None);
}
