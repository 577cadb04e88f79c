//! The only copies of some history are in volumes that the node's catalog has ceased to name.

use std::sync::Arc;

use coppice_testbed::{Bucket, MemoryDisk};

use super::scene::Scene;
use crate::story::{Batch, commit_payments};
use crate::world::{Conduct, Log, wait};

impl Scene {
    async fn restart_first_with(&mut self, bucket: Option<Arc<Bucket>>) {
        self.world.node(0).flush().await.unwrap();
        self.world.stores.remove(&0);
        if let Some(bucket) = bucket {
            self.buckets[0] = bucket;
            self.give_store(0);
        }
        for node in 0..3 {
            self.world.restart(node).await;
        }
        wait(200).await;
    }

    async fn back_up_first(&self) -> (Log, MemoryDisk) {
        self.world.node(0).flush().await.unwrap();
        (self.world.log.clone(), self.world.disks[0].backup())
    }

    async fn restore_first(&mut self, backup: (Log, MemoryDisk)) {
        self.world.cut_power(0).await;
        (self.world.log, self.world.disks[0]) = backup;
        self.world.start(0).await;
        self.world.install_snapshot(0);
        wait(30).await;
    }
}

/// The others have copied the pages, but no proof. History grows by so many `rounds` in another bucket.
async fn give_it_back_after(rounds: u64) {
    let mut scene = Scene::of(3, 1, 20).await;
    let (old, first) = (scene.buckets[0].clone(), scene.batches[0].0.id);
    wait(300).await;
    scene.world.set_conduct(&[0], Conduct::LosesFinalProofs);
    scene.world.cut_power(2).await;
    scene.world.wipe(1).await;
    scene.world.wipe(2).await;
    wait(30).await;
    scene.restart_first_with(None).await;
    assert!(scene.world.node(0).lost().is_some());
    assert!(scene.world.node(0).final_proof(first).await.is_err());
    if rounds > 0 {
        scene.restart_first_with(Some(Arc::default())).await;
        scene.grow(rounds).await;
    }

    scene.restart_first_with(Some(old)).await;
    assert!(scene.world.node(0).final_proof(first).await.is_ok(), "the proof is still lost");
    for node in 0..3 {
        assert_eq!(scene.world.node(node).lost(), None);
        scene.check_alone(node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_bucket_brings_back_the_proofs_that_only_it_has() {
    give_it_back_after(0).await;
}

#[tokio::test(start_paused = true)]
async fn it_does_so_though_its_node_has_stored_more_in_another() {
    give_it_back_after(1).await;
    give_it_back_after(30).await;
}

#[tokio::test(start_paused = true)]
async fn a_sole_node_is_restored_from_an_older_backup_and_then_from_a_newer_one() {
    for payments in [0, 100, 6_000] {
        let mut scene = Scene::of(1, 1, 10).await;
        let older = scene.back_up_first().await;
        scene.grow(20).await;
        let newer = scene.back_up_first().await;
        scene.restore_first(older).await;
        commit_payments(&mut scene.world, 120..120 + payments);
        wait(60).await;

        scene.restore_first(newer).await;
        scene.grow(20).await;
        assert_eq!(scene.status(0).trouble, None);
        scene.check_alone(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_proof_is_not_replaced_by_its_namesake_from_a_history_that_was_given_up() {
    let mut scene = Scene::of(1, 1, 10).await;
    let backup = scene.back_up_first().await;
    scene.grow(10).await;
    scene.restore_first(backup).await;
    let lost = Batch::prove_from(10, 99);
    scene.world.commit(lost.finality());
    wait(200).await;
    assert!(scene.world.node(0).final_proof(lost.id).await.is_err());
}
