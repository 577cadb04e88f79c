//! No copy goes, and no node says that it is whole, on the strength of something that was not seen.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use coppice_coordinator::machine::disk::{Change, Table};
use coppice_market::{Blob, Event};
use coppice_testbed::{MemoryDisk, Mood};
use object_store::path::Path;

use super::scene::Scene;
use crate::story::noise;
use crate::world::{Conduct, wait};

impl Scene {
    /// Restarts a node from its own snapshot, so that no replay of the log reminds it of anything.
    async fn resume(&mut self, node: usize) {
        self.world.node(node).flush().await.unwrap();
        self.world.cut_power(node).await;
        self.world.start(node).await;
        self.world.install_snapshot(node);
    }

    async fn catalog(&self, node: usize) -> (Path, Bytes) {
        let mut contents = self.buckets[node].contents().await.into_iter();
        contents.find(|(path, _)| path.filename() == Some("catalog")).unwrap()
    }

    /// Every volume and group.
    async fn objects(&self, node: usize) -> Vec<(Path, Bytes)> {
        let mut contents = self.buckets[node].contents().await;
        contents.retain(|(path, _)| path.as_ref().contains("/objects/"));
        contents
    }

    async fn written_during<T>(
        &mut self,
        node: usize,
        work: impl AsyncFnOnce(&mut Self) -> T,
    ) -> u64 {
        let before = self.buckets[node].bytes_written.load(Relaxed);
        work(self).await;
        self.buckets[node].bytes_written.load(Relaxed) - before
    }
}

#[tokio::test(start_paused = true)]
async fn repaired_nodes_that_give_up_their_stores_lose_no_final_proof() {
    let mut scene = Scene::of(3, 3, 20).await;
    // The log brings back pages whose artifacts are in the store already.
    for node in 0..3 {
        scene.world.cut_power(node).await;
        scene.world.disks[node] = MemoryDisk::default();
        scene.world.restart(node).await;
        scene.check_alone(node).await;
        wait(5).await;
    }
    for node in 0..3 {
        scene.world.stores.remove(&node);
        scene.resume(node).await;
        scene.check_alone(node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_release_0_2_left_without_proofs_finds_that_out() {
    // It may have kept its store, and it may have kept the rows that say that it holds them.
    for (has_store, first_kind) in itertools::iproduct!([false, true], [4, 5]) {
        let mut scene = Scene::of(3, 3, 20).await;
        // No blob is left from which to make a proof again.
        wait(300).await;
        let disk = scene.world.disks[0].clone();
        for keys in [vec![first_kind]..vec![6], vec![11]..vec![0xff]] {
            let rows = disk.scan(keys, usize::MAX).await.unwrap();
            disk.write(rows.into_iter().map(|(key, _)| Change::Delete(key)).collect())
                .await
                .unwrap();
        }
        Table::sync(&disk).await.unwrap();
        if has_store {
            scene.resume(0).await;
            scene.check_alone(0).await;
        }
        scene.world.stores.remove(&0);
        scene.resume(0).await;
        scene.check_alone(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_forgery_stays_on_the_disk_for_as_long_as_any_page_that_calls_for_it() {
    // When the same bytes come again, their first page is on the disk, or has just left it, or has long left.
    for rounds in 2..12 {
        let mut scene = Scene::of(1, 1, rounds).await;
        let forgery = noise(0, 500);
        let mut slash = scene.batches[0].0.forgery(scene.world.vet(&[0], &forgery).await);
        slash.lease.attempt = 1;
        scene.world.commit(vec![Event::Slashed(Box::new(slash))]);
        scene.grow(2).await;
        wait(300).await;
        assert_eq!(scene.world.blob_bytes(0), 0, "only the archive has it");
        scene.set_mood(Mood::Fails);
        scene.resume(0).await;
        assert_eq!(scene.world.node(0).forged_proof(Blob::of(&forgery)).await, Ok(forgery));

        scene.set_mood(Mood::Works);
        scene.grow(15).await;
        let rows = scene.world.disks[0].scan(vec![5]..vec![6], usize::MAX).await.unwrap();
        assert!(rows.iter().all(|(_, bytes)| *bytes != noise(0, 500)), "it goes with the last");
    }
}

#[tokio::test(start_paused = true)]
async fn minutes_of_failed_reads_do_not_make_a_wiped_node_replace_its_catalog() {
    let mut scene = Scene::of(3, 3, 30).await;
    let catalog = scene.catalog(2).await;
    scene.buckets[2].unreadable.lock().insert(catalog.0.clone());
    let recover = async |scene: &mut Scene| {
        scene.world.wipe(2).await;
        wait(240).await;
        assert_eq!(scene.catalog(2).await, catalog);
        assert!(scene.status(2).trouble.is_some() && scene.status(2).failed_checks > 0);
        scene.buckets[2].unreadable.lock().clear();
        scene.check_alone(2).await;
    };
    assert!(scene.written_during(2, recover).await < scene.status(2).stored_bytes / 8);
}

#[tokio::test(start_paused = true)]
async fn an_unread_catalog_is_replaced_only_once_a_peer_has_shown_that_it_has_everything() {
    let mut scene = Scene::of(3, 3, 30).await;
    let catalog = scene.catalog(2).await;
    scene.buckets[2].failing.lock().insert(catalog.0.clone());
    scene.world.wipe(2).await;
    scene.world.set_conduct(&[0, 1], Conduct::Unreachable);
    wait(1_000).await;
    assert_eq!(scene.catalog(2).await, catalog);
    scene.world.set_conduct(&[0, 1], Conduct::Answers);
    scene.check_alone(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_running_node_replaces_a_catalog_that_fails_or_is_missing_or_altered() {
    for harm in 0..3 {
        let scene = Scene::of(1, 1, 20).await;
        let (bucket, (path, catalog)) = (&scene.buckets[0], scene.catalog(0).await);
        match harm {
            0 => drop(bucket.failing.lock().insert(path.clone())),
            1 => bucket.set(&path, None).await,
            _ => bucket.set(&path, Some(catalog.slice(1..))).await,
        }
        wait(5).await;
        assert_eq!(scene.refusals(0).await, 0, "the other objects are read meanwhile");
        wait(70).await;
        assert!(bucket.failing.lock().is_empty());
        assert_eq!(scene.catalog(0).await, (path, catalog));
        scene.check_alone(0).await;
    }
}

/// As when the server starts without its data, and gets it back.
#[tokio::test(start_paused = true)]
async fn a_catalog_that_turns_up_after_the_start_is_not_overwritten_without_a_copy() {
    let mut scene = Scene::of(3, 3, 30).await;
    let (path, catalog) = scene.catalog(2).await;
    scene.buckets[2].set(&path, None).await;
    scene.world.wipe(2).await;
    scene.world.set_conduct(&[0, 1], Conduct::Unreachable);
    wait(5).await;
    scene.buckets[2].set(&path, Some(catalog.clone())).await;
    scene.world.set_conduct(&[0, 1], Conduct::Answers);
    scene.check_alone(2).await;
    assert!(scene.buckets[2].contents().await.iter().any(|(_, bytes)| *bytes == catalog));
}

#[tokio::test(start_paused = true)]
async fn a_short_spell_of_failed_reads_of_any_object_stores_no_history_again() {
    let mut scene = Scene::of(3, 3, 30).await;
    let catalog = scene.catalog(0).await;
    let objects = scene.objects(0).await.into_iter().map(|(path, _)| path);
    scene.buckets[0].unreadable.lock().extend(objects);
    scene.resume(0).await;
    wait(30).await;
    scene.buckets[0].unreadable.lock().clear();
    scene.check_alone(0).await;
    assert_eq!(scene.catalog(0).await, catalog);
}

/// The bucket has lost an object while the node was down, or is a copy that lacks one.
#[tokio::test(start_paused = true)]
async fn no_node_is_whole_before_it_has_seen_every_object() {
    for (is_wiped, lost) in itertools::iproduct!([true, false], 0..6) {
        let mut scene = Scene::of(3, 3, 30).await;
        let (path, _) = scene.objects(2).await.remove(lost);
        scene.buckets[2].set(&path, None).await;
        if is_wiped {
            scene.world.wipe(2).await
        } else {
            scene.resume(2).await
        }
        scene.check_alone(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_in_an_outage_does_not_forget_that_objects_are_missing() {
    let mut scene = Scene::of(1, 1, 20).await;
    for (path, _) in scene.objects(0).await {
        scene.buckets[0].set(&path, None).await;
    }
    wait(700).await;
    scene.set_mood(Mood::Fails);
    scene.resume(0).await;
    wait(60).await;
    assert!(!scene.world.node(0).health().is_whole());
}

/// As with a mistake in the new endpoint or its credentials.
#[tokio::test(start_paused = true)]
async fn a_node_is_not_whole_with_a_new_store_that_it_has_never_reached() {
    let mut scene = Scene::of(3, 3, 20).await;
    scene.set_mood(Mood::Fails);
    scene.world.stores.get_mut(&0).unwrap().place = "elsewhere".into();
    scene.resume(0).await;
    wait(60).await;
    assert!(!scene.world.node(0).health().is_whole());
    scene.set_mood(Mood::Works);
    scene.check_alone(0).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_that_have_each_lost_a_different_group_mend_one_another() {
    let mut scene = Scene::of(3, 3, 40).await;
    for node in 0..3 {
        // The catalog names its groups in the order of their pages.
        let ((_, catalog), mut named) = (scene.catalog(node).await, Vec::new());
        for (path, bytes) in scene.objects(node).await {
            let digest = Blob::of(&bytes).digest;
            named.extend(catalog.windows(32).position(|it| it == digest.0).zip(Some(path)));
        }
        named.sort();
        scene.buckets[node].set(&named[node].1, None).await;
    }
    for node in 0..3 {
        scene.world.node(node).flush().await.unwrap();
        scene.world.cut_power(node).await;
    }
    for node in 0..3 {
        scene.world.start(node).await;
        scene.world.install_snapshot(node);
    }
    for node in 0..3 {
        scene.check_alone(node).await;
    }
}

/// A member may be removed, and a damaged table given up, once another has shown that.
#[tokio::test(start_paused = true)]
async fn a_node_whose_store_is_out_does_not_vouch_for_all_of_history() {
    let scene = Scene::of(3, 3, 20).await;
    scene.set_mood(Mood::Fails);
    wait(5).await;
    assert!(!scene.world.node(0).gather_all(&[], &[]).await);
    scene.set_mood(Mood::Works);
    wait(5).await;
    assert!(scene.world.node(0).gather_all(&[], &[]).await);
}
