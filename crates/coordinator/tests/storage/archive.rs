//! Final proofs and forgeries, and the pruning that waits for them.

use std::cell::Cell;
use std::time::Duration;

use coppice_coordinator::storage::SlashRecord;
use coppice_market::Event;
use tokio::time::Instant;
use tracing::{Level, Subscriber};
use tracing_subscriber::{Layer, Registry, layer::Context, prelude::*};

use crate::{
    story::{Batch, noise},
    world::{COMMAND, Conduct, RETENTION, World, wait},
};

#[tokio::test(start_paused = true)]
async fn a_reader_who_is_first_gets_the_proof_from_a_node_that_missed_every_part() {
    let (mut world, batch) = (World::of(3).await, Batch::prove(0));
    batch.vet(&world, &[0, 1]).await;
    assert_eq!(world.node(2).final_proof(batch.id).await, Ok(None));
    assert_eq!(world.node(2).batch(batch.id).await, Ok(None));

    world.commit(batch.finality());
    batch.check_on(&world, 2).await;
    assert!(world.node(2).batch(batch.id).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn blobs_go_a_retention_after_finality() {
    let (mut world, batch) = (World::of(3).await, Batch::prove(0));
    batch.vet(&world, &[0, 1, 2]).await;
    world.commit(batch.finality());

    wait(RETENTION - 5).await;
    assert_ne!(world.blob_bytes(0), 0);
    wait(10).await;
    for node in 0..3 {
        assert_eq!(world.blob_bytes(node), 0);
        batch.check_on(&world, node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_archive_keeps_up_with_far_more_artifacts_than_the_disk_has_syncs() {
    let (mut world, batch) = (World::of(1).await, Batch::prove(0));
    let mut slashes = Vec::new();
    for seed in 0..1000 {
        let slash = batch.forgery(world.vet(&[0], &noise(seed, 100)).await);
        slashes.push(Event::Slashed(Box::new(slash)));
    }
    world.disks[0].with(|disk| disk.sync_delay = Duration::from_secs(1));
    world.commit(slashes);

    wait(RETENTION + 15).await;
    assert_eq!(world.blob_bytes(0), 0);
}

#[tokio::test(start_paused = true)]
async fn a_restart_neither_cuts_the_retention_short_nor_begins_it_again() {
    for from_snapshot in [false, true] {
        let (mut world, batch) = (World::of(3).await, Batch::prove(0));
        batch.vet(&world, &[0, 1, 2]).await;
        world.commit(batch.finality());
        if from_snapshot {
            world.cut_power(0).await;
            world.start(0).await;
            world.install_snapshot(0);
        }
        wait(RETENTION / 2).await;
        if !from_snapshot {
            world.restart(0).await;
        }

        wait(RETENTION / 2 - 5).await;
        assert_ne!(world.blob_bytes(0), 0);
        wait(10).await;
        assert_eq!(world.blob_bytes(0), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn blobs_stay_while_a_lease_needs_them() {
    let (mut world, batch) = (World::of(1).await, Batch::prove(0));
    world.need(&batch.vet(&world, &[0]).await);
    world.commit(batch.finality());

    wait(10 * RETENTION).await;
    assert_ne!(world.blob_bytes(0), 0);
    world.need(&[]);
    wait(15).await;
    assert_eq!(world.blob_bytes(0), 0);
}

#[tokio::test(start_paused = true)]
async fn blobs_stay_while_only_a_minority_has_the_final_proof_even_across_a_restart() {
    let (mut world, batch) = (World::of(5).await, Batch::prove(0));
    batch.vet(&world, &[0, 1, 2]).await;
    world.set_conduct(&[2, 3, 4], Conduct::Unreachable);
    world.commit(batch.finality());

    wait(10 * RETENTION).await;
    world.cut_power(0).await;
    world.start(0).await;
    world.install_snapshot(0);
    wait(10 * RETENTION).await;
    assert_ne!(world.blob_bytes(0), 0);

    world.set_conduct(&[2], Conduct::Answers);
    wait(RETENTION + 5).await;
    assert_eq!(world.blob_bytes(0), 0);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_skips_past_finality_keeps_the_only_parts_left() {
    let (mut world, batch) = (World::of(3).await, Batch::prove(0));
    world.until_whole(0).await;
    batch.vet(&world, &[0]).await;
    world.cut_power(0).await;
    world.commit(batch.finality());
    world.set_conduct(&[1, 2], Conduct::Unreachable);
    world.start(0).await;
    world.set_conduct(&[0], Conduct::Unreachable);
    world.until_whole(0).await;
    world.install_snapshot(0);

    wait(10 * RETENTION).await;
    world.set_conduct(&[0, 1, 2], Conduct::Answers);
    batch.check_on(&world, 1).await;
}

#[tokio::test(start_paused = true)]
async fn a_final_proof_survives_a_power_cut_to_every_node_after_its_parts_are_pruned() {
    let (mut world, batch) = (World::of(3).await, Batch::prove(0));
    wait(5).await;
    batch.vet(&world, &[0, 1, 2]).await;
    world.commit(batch.finality());
    wait(2 * RETENTION).await;

    for node in 0..3 {
        world.cut_power(node).await;
    }
    for node in 0..3 {
        world.restart(node).await;
    }
    for node in 0..3 {
        batch.check_on(&world, node).await;
        world.until_whole(node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgery_and_its_verdicts_outlive_pruning_and_a_wipe() {
    let (mut world, forged) = (World::of(3).await, noise(0, 5000));
    let blob = world.vet(&[0, 1], &forged).await;
    let slash = Batch::prove(0).forgery(blob);
    world.commit(vec![Event::Slashed(Box::new(slash.clone()))]);
    wait(2 * RETENTION).await;
    assert_eq!(world.blob_bytes(0), 0);

    world.wipe(0).await;
    world.until_whole(0).await;
    world.set_conduct(&[1, 2], Conduct::Unreachable);
    let found = world.node(0).slash(slash.lease).await;
    assert_eq!(found, Ok(Some(SlashRecord { slash, command: Some(COMMAND) })));
    assert_eq!(world.node(0).forged_proof(blob).await, Ok(forged));
}

#[tokio::test(start_paused = true)]
async fn a_frozen_peer_does_not_keep_a_wiped_node_from_a_forgery_whose_blob_is_pruned() {
    let (mut world, forged) = (World::of(3).await, noise(0, 5000));
    let blob = world.vet(&[0, 1, 2], &forged).await;
    world.commit(vec![Event::Slashed(Box::new(Batch::prove(0).forgery(blob)))]);
    wait(2 * RETENTION).await;
    assert_eq!(world.blob_bytes(1), 0);
    world.set_conduct(&[2], Conduct::Frozen);
    world.wipe(0).await;

    let asked = Instant::now();
    assert_eq!(world.node(0).forged_proof(blob).await, Ok(forged));
    assert!(asked.elapsed() < Duration::from_millis(200), "{:?}", asked.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_frozen_peer_does_not_keep_a_reader_from_a_proof_with_one_part_missing() {
    let (mut world, batch) = (World::of(3).await, Batch::prove(0));
    batch.vet(&world, &[1]).await;
    for (_, _, proof) in &batch.proofs {
        world.vet(&[0], proof).await;
    }
    world.set_conduct(&[2], Conduct::Frozen);
    world.commit(batch.finality());

    let asked = Instant::now();
    batch.check_on(&world, 0).await;
    assert!(asked.elapsed() < Duration::from_millis(200));
}

#[tokio::test(start_paused = true)]
async fn lost_requests_for_many_short_final_proofs_hold_up_repair_for_one_short_timeout() {
    let mut world = World::of(3).await;
    for batch in (0..16).map(Batch::prove) {
        batch.vet(&world, &[0, 1, 2]).await;
        world.commit(batch.finality());
    }
    wait(RETENTION + 10).await;
    world.set_conduct(&[0, 1], Conduct::LosesFinalProofs);
    world.wipe(2).await;
    wait(3).await;
    world.set_conduct(&[0, 1], Conduct::Answers);

    wait(12).await;
    assert!(world.node(2).health().is_whole());
}

#[tokio::test(start_paused = true)]
async fn a_frozen_peer_holds_up_a_read_of_what_nobody_has_for_seconds_however_long_it_is() {
    let world = World::of(3).await;
    world.set_conduct(&[2], Conduct::Frozen);
    let blob = coppice_market::Blob { digest: coppice_proof::Digest::ZERO, size: 64 << 20 };

    let asked = Instant::now();
    assert!(world.node(0).read(blob).await.is_err());
    assert!(asked.elapsed() < Duration::from_secs(10), "{:?}", asked.elapsed());
}

thread_local!(static WARNINGS: Cell<usize> = const { Cell::new(0) });

/// Counts each thread's warnings. It is set for all, or another test could turn a warning off.
struct Warnings;

impl<S: Subscriber> Layer<S> for Warnings {
    fn on_event(&self, event: &tracing::Event<'_>, _: Context<'_, S>) {
        WARNINGS.set(WARNINGS.get() + usize::from(*event.metadata().level() <= Level::WARN));
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgery_that_was_archived_and_pruned_is_not_called_corrupt_after_a_restart() {
    Registry::default().with(Warnings).init();
    let (mut world, forged) = (World::of(3).await, noise(0, 100_000));
    let blob = world.vet(&[0, 1, 2], &forged).await;
    // It shares a segment with a longer blob that stays, so it is punched out.
    let neighbour = world.vet(&[0, 1, 2], &noise(1, 200_000)).await;
    world.need(&[neighbour]);
    world.commit(vec![Event::Slashed(Box::new(Batch::prove(0).forgery(blob)))]);
    wait(2 * RETENTION).await;
    world.restart(0).await;
    tracing::callsite::rebuild_interest_cache();

    assert_eq!(world.node(0).read_own(blob).await, None);
    assert_eq!(world.node(0).forged_proof(blob).await, Ok(forged));
    assert_eq!(WARNINGS.get(), 0);

    world.disks[0].with(|disk| disk.flip(200_000));
    world.restart(0).await;
    assert_eq!(world.node(0).read_own(neighbour).await, None);
    assert_eq!(WARNINGS.get(), 1);
}
