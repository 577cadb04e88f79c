//! Disks that fail reads though nothing is damaged, and segments of another version.

use std::time::Duration;

use coppice_coordinator::machine::disk::SegmentId;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    history::check_ledger,
    story::{commit_payments, noise},
    world::{Conduct, World, wait},
};

#[tokio::test(start_paused = true)]
async fn a_node_starts_without_a_segment_that_it_cannot_read_and_takes_it_up_later() {
    let mut world = World::of(3).await;
    let [shared, sole] = [0, 1].map(|seed| noise(seed, 300));
    let blobs = [world.vet(&[0, 1], &shared).await, world.vet(&[0], &sole).await];
    world.need(&blobs[..1]);
    world.disks[0].with(|disk| disk.unreadable_segment = Some(SegmentId(0)));
    world.restart(0).await;
    world.until_whole(0).await;

    world.need(&blobs);
    wait(300).await;
    assert_eq!(world.node(1).lost(), None, "the segment may have it");
    world.disks[0].with(|disk| disk.unreadable_segment = None);
    world.until_whole(0).await;
    world.set_conduct(&[1, 2], Conduct::Unreachable);
    wait(300).await;
    world.restart(0).await;
    assert_eq!(world.node(0).read(blobs[0]).await, Ok(shared));
    assert_eq!(world.node(0).read(blobs[1]).await, Ok(sole));
}

#[tokio::test(start_paused = true)]
async fn a_start_that_cannot_read_deletes_nothing() {
    let mut world = World::of(1).await;
    let blob = world.vet(&[0], &noise(0, 300)).await;
    world.need(&[blob]);
    commit_payments(&mut world, 0..5);
    world.node(0).flush().await.unwrap();
    world.cut_power(0).await;

    world.disks[0].with(|disk| disk.fails_to_read = true);
    world.start(0).await;
    world.install_snapshot(0);
    wait(300).await;
    assert!(!world.node(0).health().is_whole() && world.node(0).lost().is_none());
    world.cut_power(0).await;
    world.disks[0].with(|disk| (disk.fails_to_read, disk.fails_to_read_rows) = (false, true));
    world.start(0).await;
    let failure = timeout(Duration::from_mins(1), world.failure(0)).await.expect("it went on");
    assert!(failure.starts_with("could not read the history"));

    world.disks[0].with(|disk| disk.fails_to_read_rows = false);
    world.start(0).await;
    world.install_snapshot(0);
    assert_eq!(world.node(0).read(blob).await, Ok(noise(0, 300)));
    check_ledger(&world, 0, 5).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_is_not_whole_while_its_history_cannot_be_read_and_keeps_that_history() {
    let mut world = World::of(3).await;
    commit_payments(&mut world, 0..5);
    world.until_whole(0).await;
    world.disks[0].with(|disk| disk.fails_to_read_rows = true);
    wait(610).await;
    assert_eq!(world.node(0).health().to_string(), "history that the disk cannot read");

    world.set_conduct(&[1, 2], Conduct::Unreachable);
    world.disks[0].with(|disk| disk.fails_to_read_rows = false);
    world.until_whole(0).await;
    check_ledger(&world, 0, 5).await;
}

#[tokio::test(start_paused = true)]
async fn a_segment_of_another_version_stops_the_start_and_is_left_untouched() {
    let mut world = World::stopped(1);
    let fields = [&b"cpb2"[..], &[0; 36]].concat();
    let header = [&fields[..], &xxh3_64(&fields).to_le_bytes()].concat();
    let disk = world.disks[0].open();
    disk.segments.append(SegmentId(0), vec![header.into()]).await.unwrap();

    assert!(world.try_start_on(0, disk).await.unwrap_err().is_unknown_format());
    assert_eq!(world.blob_bytes(0), 48);
}

#[tokio::test(start_paused = true)]
async fn a_failed_read_at_the_start_gives_up_no_sound_copy_for_a_rotten_one() {
    for fails_wholly in [false, true] {
        let (mut world, data) = (World::of(1).await, noise(0, 300));
        let blob = world.vet(&[0], &data).await;
        world.need(&[blob]);
        let length = world.blob_bytes(0) as u64;
        world.disks[0].with(|disk| disk.flip(200));
        world.restart(0).await;
        world.vet(&[0], &noise(1, 300)).await;
        world.vet(&[0], &data).await;

        world.disks[0].with(|disk| match fails_wholly {
            true => disk.unreadable_segment = Some(SegmentId(1)),
            false => disk.unreadable_place = Some((SegmentId(1), length)),
        });
        world.leave_service();
        world.restart(0).await;
        world.disks[0].with(|it| (it.unreadable_segment, it.unreadable_place) = (None, None));
        wait(30).await;
        assert_eq!(world.node(0).read(blob).await, Ok(data), "{fails_wholly}");
    }
}
