//! Members that share a bucket have one copy there between them.

use std::sync::Arc;

use super::scene::{LOCAL_BYTES, Scene};
use crate::world::{Conduct, RETENTION, wait};

impl Scene {
    /// Three members with no history yet, of which the first few use one bucket, and the others their own.
    async fn sharing(sharers: usize) -> Scene {
        let mut scene = Scene::of(3, 3, 0).await;
        scene.buckets[..sharers].fill(Arc::default());
        scene.name_buckets(|node| if node < sharers { 0 } else { node }).await;
        scene
    }

    async fn name_buckets(&mut self, name_of: impl Fn(usize) -> usize) {
        for node in 0..3 {
            self.give_store(node);
            self.world.stores.get_mut(&node).unwrap().bucket = name_of(node).to_string();
            self.world.node(node).flush().await.unwrap();
            self.world.restart(node).await;
        }
    }

    async fn lose_first_bucket(&self) {
        for (path, _) in self.buckets[0].contents().await {
            self.buckets[0].set(&path, None).await;
        }
    }

    fn warns(&self, node: usize) -> bool {
        self.status(node).trouble.is_some_and(|it| it.contains("this bucket"))
    }
}

#[tokio::test(start_paused = true)]
async fn the_loss_of_a_shared_bucket_loses_no_history() {
    for sharers in [3, 2] {
        let mut scene = Scene::sharing(sharers).await;
        scene.grow(40).await;
        wait(70).await;
        for node in 0..3 {
            assert_eq!(scene.warns(node), sharers == 3);
            assert_eq!(scene.table_bytes(node).await > LOCAL_BYTES / 2, sharers == 3);
        }
        scene.lose_first_bucket().await;
        for node in 0..3 {
            scene.world.node(node).flush().await.unwrap();
            scene.world.restart(node).await;
        }
        wait(700).await;
        for node in 0..3 {
            assert_eq!(scene.refusals(node).await, 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_with_another_bucket_counts_only_for_the_history_that_it_has() {
    let mut scene = Scene::sharing(2).await;
    scene.world.cut_power(2).await;
    scene.grow(40).await;
    scene.world.set_conduct(&[0, 1], Conduct::Unreachable);
    scene.world.start(2).await;
    scene.world.install_snapshot(2);
    wait(70).await;
    assert!(scene.table_bytes(0).await > LOCAL_BYTES / 2);

    scene.world.set_conduct(&[0, 1], Conduct::Answers);
    wait(70).await;
    for node in 0..3 {
        scene.check_alone(node).await;
    }
}

/// Earlier releases evicted as members do whose buckets have different names.
#[tokio::test(start_paused = true)]
async fn members_that_have_evicted_to_one_bucket_say_so_until_one_has_another() {
    let mut scene = Scene::sharing(3).await;
    scene.name_buckets(|node| node).await;
    scene.grow(40).await;
    scene.check_alone(0).await;
    scene.name_buckets(|_| 0).await;
    wait(70).await;
    assert!((0..3).all(|node| scene.warns(node)));

    scene.buckets[2] = Arc::default();
    scene.name_buckets(|node| node / 2).await;
    wait(700).await;
    assert!(!(0..3).any(|node| scene.warns(node)));
    scene.lose_first_bucket().await;
    scene.check_alone(2).await;
}

/// It learns of the proofs from a peer's pages, or else from its own log.
#[tokio::test(start_paused = true)]
async fn a_member_with_no_store_counts_only_once_it_has_the_proofs_that_its_pages_call_for() {
    for replays in [false, true] {
        let mut scene = Scene::sharing(2).await;
        scene.world.cut_power(2).await;
        scene.world.stores.remove(&2);
        scene.grow(40).await;
        // The blobs are pruned, so only the archives have the proofs.
        wait(3 * RETENTION).await;
        let before = scene.table_bytes(0).await;
        scene.world.set_conduct(&[0, 1], Conduct::LosesFinalProofs);
        if replays {
            scene.world.restart(2).await;
        } else {
            scene.world.start(2).await;
            scene.world.install_snapshot(2);
        }
        wait(70).await;
        assert_eq!(scene.world.node(2).health().missing_chapters, 0);
        assert!(scene.table_bytes(0).await >= before, "history has left the disk");

        scene.world.set_conduct(&[0, 1], Conduct::Answers);
        wait(700).await;
        scene.check_alone(0).await;
        scene.lose_first_bucket().await;
        scene.world.set_conduct(&[0, 1], Conduct::Unreachable);
        assert_eq!(scene.refusals(2).await, 0);
    }
}
