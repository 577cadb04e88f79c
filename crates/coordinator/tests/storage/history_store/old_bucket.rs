//! A node gets back the bucket that has the only copies of some final proofs.

use std::sync::Arc;

use coppice_testbed::Bucket;

use super::scene::Scene;
use crate::world::{Conduct, wait};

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
}

#[tokio::test(start_paused = true)]
async fn an_old_bucket_brings_back_the_proofs_that_only_it_has() {
    give_it_back_after(0).await;
}

// Known issue: adoption keeps the catalog with more bytes. See `journal/bugs/old-bucket-given-back.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the proof is still lost")]
async fn it_does_so_though_its_node_has_stored_more_in_another() {
    give_it_back_after(30).await;
}
