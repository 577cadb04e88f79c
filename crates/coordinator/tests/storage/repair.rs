//! Getting back what was missed, wiped or spoilt.

use std::time::Duration;

use coppice_market::Blob;
use futures::future::join_all;
use tokio::time::Instant;

use crate::{
    history::check_ledger,
    story::{Batch, commit_payments, noise},
    world::{Conduct, RETENTION, World, wait, while_not},
};

#[tokio::test(start_paused = true)]
async fn wiping_every_node_in_turn_loses_nothing() {
    let mut world = World::of(3).await;
    let batches: Vec<Batch> = (0..4).map(Batch::prove).collect();
    for batch in &batches[..3] {
        batch.vet(&world, &[0, 1]).await;
        world.commit(batch.finality());
    }
    commit_payments(&mut world, 0..100);
    let open = &batches[3];
    world.need(&open.vet(&world, &[0, 1]).await);
    wait(2 * RETENTION).await;

    for node in [0, 1, 2, 0] {
        world.wipe(node).await;
        assert!(!world.node(node).health().is_whole());
        world.until_whole(node).await;
    }

    world.cut_power(1).await;
    world.cut_power(2).await;
    world.commit(open.finality());
    check_ledger(&world, 0, 100).await;
    assert_eq!(world.node(0).rollup_events(open.id.rollup, 0, 10).await.unwrap().len(), 4);
    for batch in &batches {
        batch.check_on(&world, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_frozen_nor_a_lying_peer_holds_up_a_fetch() {
    let world = World::of(5).await;
    world.set_conduct(&[1], Conduct::Frozen);
    world.set_conduct(&[2], Conduct::Garbles);
    for seed in 0..8 {
        let blob = world.vet(&[1, 2, 3], &noise(seed, 300)).await;
        let asked = Instant::now();
        assert_eq!(world.node(0).read(blob).await, Ok(noise(seed, 300)));
        assert!(asked.elapsed() < Duration::from_millis(200));
    }
}

#[tokio::test(start_paused = true)]
async fn repair_ends_on_a_thin_line_whatever_the_lengths_of_its_blobs_and_its_history() {
    for (count, length, payments) in
        [(1, 120_000, 0), (8, 200_000, 0), (60, 20_000, 0), (0, 0, 2_000)]
    {
        let mut world = World::of(3).await;
        let contents = Vec::from_iter((0..count).map(|seed| noise(seed, length)));
        world.need(&join_all(contents.iter().map(|bytes| world.vet(&[1, 2], bytes))).await);
        commit_payments(&mut world, 0..payments);
        world.set_conduct(&[1, 2], Conduct::Trickles);
        world.wipe(0).await;
        wait(1_200).await;
        let health = world.node(0).health();
        assert!(health.is_whole(), "{count} blobs of {length} bytes: it lacks {health}");
    }
}

#[tokio::test(start_paused = true)]
async fn many_tiny_blobs_are_repaired_without_a_request_for_each() {
    repair_tiny_blobs([Conduct::LosesBlobs, Conduct::LosesBlobs]).await;
}

#[tokio::test(start_paused = true)]
async fn tiny_blobs_that_one_peer_garbles_come_from_another() {
    repair_tiny_blobs([Conduct::Answers, Conduct::Garbles]).await;
}

async fn repair_tiny_blobs([first, second]: [Conduct; 2]) {
    let mut world = World::of(3).await;
    let contents = Vec::from_iter((0..1_500).map(|seed| noise(seed, 300)));
    let blobs = join_all(contents.iter().map(|bytes| world.vet(&[1, 2], bytes))).await;
    world.set_conduct(&[1], first);
    world.set_conduct(&[2], second);
    world.need(&blobs);
    wait(7).await;

    world.set_conduct(&[1, 2], Conduct::Unreachable);
    world.restart(0).await;
    for (blob, bytes) in blobs.into_iter().zip(contents) {
        assert_eq!(world.node(0).read(blob).await, Ok(bytes));
    }
}

#[tokio::test(start_paused = true)]
async fn repair_stops_asking_for_what_has_been_pruned_meanwhile() {
    let world = World::of(3).await;
    let pruned = Vec::from_iter((0..1000).map(|seed| Blob::of(&noise(seed, 300))));
    world.set_conduct(&[1], Conduct::Frozen);
    world.need(&pruned);
    wait(5).await;

    let wanted = world.vet(&[2], &noise(1000, 300)).await;
    world.need(&[wanted]);
    wait(15).await;
    assert_ne!(world.blob_bytes(0), 0);
}

#[tokio::test(start_paused = true)]
async fn a_crowd_of_leaves_fetches_its_batch_once() {
    let (mut world, data) = (World::of(2).await, noise(0, 256_000));
    let blob = world.vet(&[1], &data).await;
    world.restart(1).await;
    world.disks[1].with(|disk| disk.bytes_read = 0);

    let (node, range) = (world.node(0), |leaf: usize| leaf * 1000..(leaf + 1) * 1000);
    let inputs = join_all((0..256).map(|leaf| node.read_range(blob, range(leaf)))).await;
    assert!(
        inputs.into_iter().enumerate().all(|(leaf, input)| input == Ok(data.slice(range(leaf))))
    );
    assert!(world.disks[1].with(|disk| disk.bytes_read) < 300_000);
}

#[tokio::test(start_paused = true)]
async fn the_scrub_replaces_a_blob_that_rots_unread() {
    let (mut world, data) = (World::of(2).await, noise(0, 50_000));
    let blob = world.vet(&[0, 1], &data).await;
    world.need(&[blob]);
    wait(5).await;
    world.disks[0].with(|disk| disk.flip(30_000));

    wait(70).await;
    world.cut_power(1).await;
    world.restart(0).await;
    assert_eq!(world.node(0).read(blob).await, Ok(data));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_history_is_replaced_only_once_a_peer_has_all_of_it() {
    let (mut world, batch) = (World::of(3).await, Batch::prove(0));
    batch.vet(&world, &[0, 1, 2]).await;
    world.commit(batch.finality());
    commit_payments(&mut world, 0..50);
    wait(2 * RETENTION).await;

    world.set_conduct(&[1, 2], Conduct::Unreachable);
    world.disks[0].with(|disk| disk.has_rotten_table = true);
    wait(600).await;
    assert!(world.node(0).health().is_damaged);
    assert!(world.node(0).ledger(0, None, 1).await.is_err());

    // Two peers can answer for it, and one is enough to repair it.
    world.set_conduct(&[1, 2], Conduct::Answers);
    check_ledger(&world, 0, 50).await;
    batch.check_on(&world, 0).await;
    assert!(world.node(0).health().is_damaged);
    world.set_conduct(&[2], Conduct::Unreachable);
    while_not(|| !world.node(0).health().is_damaged).await;
    world.until_whole(0).await;

    world.set_conduct(&[1], Conduct::Unreachable);
    check_ledger(&world, 0, 50).await;
    batch.check_on(&world, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_carries_on_while_corruption_keeps_its_history_from_taking_writes() {
    let mut world = World::of(3).await;
    commit_payments(&mut world, 0..50);
    world.until_whole(1).await;
    world.set_conduct(&[1, 2], Conduct::Unreachable);

    world.disks[0].with(|disk| disk.has_rotten_table = true);
    commit_payments(&mut world, 50..100);
    assert_eq!(world.node(0).flush().await, Ok(true));
    world.disks[0].with(|disk| disk.has_rotten_table = false);
    assert!(world.node(0).ledger(60, None, 1).await.is_err());

    world.set_conduct(&[1], Conduct::Answers);
    world.until_whole(0).await;
    world.set_conduct(&[1], Conduct::Unreachable);
    check_ledger(&world, 0, 100).await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_with_a_false_history_is_neither_copied_nor_read_through() {
    let mut world = World::of(5).await;
    let batch = Batch::prove(0);
    batch.vet(&world, &[0, 1, 2, 3, 4]).await;
    world.commit(batch.finality());
    commit_payments(&mut world, 0..100);
    wait(2 * RETENTION).await;
    world.set_conduct(&[1], Conduct::Embezzles);

    // While it can reach only the liar, it cannot tell.
    world.set_conduct(&[2, 3, 4], Conduct::Unreachable);
    world.wipe(0).await;
    wait(10).await;
    assert!(world.node(0).ledger(0, None, 10).await.is_err());

    world.set_conduct(&[2, 3, 4], Conduct::Answers);
    check_ledger(&world, 0, 100).await;
    world.until_whole(0).await;
    world.set_conduct(&[1, 2, 3, 4], Conduct::Unreachable);
    check_ledger(&world, 0, 100).await;
    batch.check_on(&world, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_final_proof_that_only_one_peer_has_is_assembled_rather_than_copied() {
    let mut world = World::of(3).await;
    let batch = Batch::prove(0);
    batch.vet(&world, &[1, 2]).await;
    world.set_conduct(&[1], Conduct::Counterfeits);
    world.commit(batch.finality());
    batch.check_on(&world, 0).await;
}
