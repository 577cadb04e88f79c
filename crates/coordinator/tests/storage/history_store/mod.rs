//! Old history moves to an object store, which may be out, forgetful or wrong.

mod dead_history;
mod evidence;
mod faults;
mod old_bucket;
mod scene;
mod shared_bucket;

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use coppice_coordinator::machine::disk::{Change, Disk, Table};
use coppice_market::{Event, Pot};
use coppice_testbed::{Mood, PATIENCE, eventually};
use futures::FutureExt;
use tokio::time::Instant;

use self::scene::{LOCAL_BYTES, PAYMENTS_PER_ROUND, Scene};
use crate::history::check_ledger;
use crate::story::{noise, payment};
use crate::world::{Conduct, address, wait};

impl Scene {
    /// The node is whole and inside any bound, and answers everything with no help from its peers.
    async fn check_alone(&self, node: usize) {
        let (storage, give_up_at) = (self.world.node(node), Instant::now() + PATIENCE);
        while !storage.health().is_whole() {
            let (lack, store) = (storage.health(), storage.history_store());
            assert!(Instant::now() < give_up_at, "node {node} lacks {lack}: {store:?}");
            wait(1).await;
        }
        self.world.set_conduct(&self.world.running(), Conduct::Unreachable);
        assert_eq!(self.refusals(node).await, 0);
        self.world.set_conduct(&self.world.running(), Conduct::Answers);
        if self.world.stores.contains_key(&node) {
            assert!(self.table_bytes(node).await <= LOCAL_BYTES / 2);
        }
    }

    /// The same, and the node stays inside its bound while it is repaired.
    async fn check_repair_within_bound(&self, node: usize) {
        let give_up_at = Instant::now() + PATIENCE;
        while !self.world.node(node).health().is_whole() && Instant::now() < give_up_at {
            assert!(self.table_bytes(node).await <= LOCAL_BYTES / 2);
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
        self.check_alone(node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_table_stays_inside_its_bound_and_every_read_spans_both() {
    let mut scene = Scene::of(1, 1, 0).await;
    // Enough volumes for a group of groups.
    for _ in 0..90 {
        scene.grow(1).await;
        assert!(scene.table_bytes(0).await <= LOCAL_BYTES / 2);
    }
    assert!(scene.status(0).stored_bytes > 3 * LOCAL_BYTES);
    check_ledger(&scene.world, 0, 90 * PAYMENTS_PER_ROUND).await;
    scene.check_alone(0).await;
    scene.world.restart(0).await;
    scene.check_alone(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_is_whole_without_copying_what_is_in_its_store() {
    let mut scene = Scene::of(3, 3, 80).await;
    let (bucket, stored) = (scene.buckets[2].clone(), scene.status(2).stored_bytes);
    let traffic = || bucket.bytes_read.load(Relaxed) + bucket.bytes_written.load(Relaxed);
    scene.world.cut_power(2).await;
    scene.grow(1).await;
    let before = traffic();
    scene.world.wipe(2).await;
    scene.world.until_whole(2).await;
    assert!(traffic() - before + scene.table_bytes(2).await < stored / 8);
    scene.check_alone(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_table_that_replaces_a_damaged_one_has_the_catalog_too() {
    let mut scene = Scene::of(3, 3, 15).await;
    wait(30).await;
    let stored = scene.status(2).stored_bytes;
    assert!(stored > 0);
    scene.world.disks[2].with(|disk| disk.has_rotten_table = true);
    scene.refusals(2).await;
    assert!(scene.world.node(2).health().is_damaged);
    scene.world.until_whole(2).await;
    scene.set_mood(Mood::Fails);
    scene.world.restart(2).await;
    wait(1).await;
    assert_eq!(scene.status(2).stored_bytes, stored);
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_takes_up_the_later_catalog() {
    let mut scene = Scene::of(3, 3, 15).await;
    scene.world.node(2).flush().await.unwrap();
    let backup = scene.world.disks[2].backup();
    scene.grow(30).await;
    scene.world.cut_power(2).await;
    scene.world.disks[2] = backup;
    let written = scene.buckets[2].bytes_written.load(Relaxed);
    scene.world.start(2).await;
    scene.world.install_snapshot(2);
    scene.check_alone(2).await;
    assert!(scene.buckets[2].bytes_written.load(Relaxed) - written < LOCAL_BYTES / 8);
}

#[tokio::test(start_paused = true)]
async fn a_peer_without_a_store_is_repaired_from_the_stores_of_others() {
    let mut scene = Scene::of(3, 2, 30).await;
    scene.world.wipe(2).await;
    assert_eq!(scene.refusals(2).await, 0, "two peers agree on what is in their stores");
    scene.world.wipe(2).await;
    scene.check_alone(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_gap_goes_from_the_peers_to_the_store_and_not_to_the_disk() {
    let mut scene = Scene::of(3, 1, 40).await;
    // A newcomer, and then the same node after a long absence.
    scene.give_store(2);
    scene.world.wipe(2).await;
    scene.check_repair_within_bound(2).await;
    scene.world.cut_power(2).await;
    scene.grow(40).await;
    scene.world.set_conduct(&[1], Conduct::Embezzles);
    scene.world.start(2).await;
    scene.world.install_snapshot(2);
    scene.check_repair_within_bound(2).await;
}

#[tokio::test(start_paused = true)]
async fn a_table_of_the_first_release_moves_to_a_store_and_comes_back_without_one() {
    let mut scene = Scene::of(3, 0, 40).await;
    // That release wrote no mirrors, which are the rows from 8 on.
    let disk = scene.world.disks[0].clone();
    let later = disk.scan(vec![8]..vec![0xff], usize::MAX).await.unwrap();
    disk.write(later.into_iter().map(|(key, _)| Change::Delete(key)).collect()).await.unwrap();
    Table::sync(&disk).await.unwrap();
    assert!(scene.table_bytes(0).await > LOCAL_BYTES);

    scene.give_store(0);
    scene.world.restart(0).await;
    wait(5).await;
    scene.check_alone(0).await;

    scene.world.node(0).flush().await.unwrap();
    scene.world.stores.clear();
    scene.world.restart(0).await;
    assert_eq!(scene.refusals(0).await, 0);
    scene.check_alone(0).await;
}

#[tokio::test(start_paused = true)]
async fn an_idle_account_s_latest_entries_are_found_behind_any_number_of_earlier_ones() {
    let mut scene = Scene::of(1, 1, 0).await;
    let paid = |serial| {
        let to = Pot::Balance(address(if serial < 11_000 { 5 } else { 6 }));
        coppice_market::Entry { to, ..payment(serial) }
    };
    for serials in Vec::from_iter(0..14_000).chunks(100) {
        scene.world.commit(serials.iter().map(|serial| Event::Entry(paid(*serial))).collect());
    }
    wait(5).await;
    assert!(scene.table_bytes(0).await <= LOCAL_BYTES / 2);
    let read = scene.buckets[0].bytes_read.load(Relaxed);
    let latest = scene.world.node(0).recent_entries(Some(address(5)), 14_000, 3).await;
    assert_eq!(latest, Ok([10_999, 10_998, 10_997].map(paid).into()));
    assert!(scene.buckets[0].bytes_read.load(Relaxed) - read < scene.status(0).stored_bytes / 20);
}

#[tokio::test(start_paused = true)]
async fn a_page_with_one_record_in_each_volume_takes_few_requests_in_turn() {
    const LATENCY: Duration = Duration::from_millis(100);
    let mut scene = Scene::of(1, 1, 0).await;
    let paid = |serial: u64| {
        let to = Pot::Balance(address(if serial.is_multiple_of(100) { 5 } else { 6 }));
        coppice_market::Entry { to, ..payment(serial) }
    };
    for serials in Vec::from_iter(0..10_000).chunks(100) {
        scene.world.commit(serials.iter().map(|serial| Event::Entry(paid(*serial))).collect());
        wait(2).await;
    }
    *scene.buckets[0].latency.lock() = LATENCY;
    let began = Instant::now();
    let page = scene.world.node(0).recent_entries(Some(address(5)), 6_000, 50).await;
    assert_eq!(page, Ok((10..60).rev().map(|hundred| paid(100 * hundred)).collect()));
    assert!(began.elapsed() < 40 * LATENCY, "{:?}", began.elapsed());
}

/// Objects are never migrated, and a subject under a new number would read as having no records.
#[tokio::test(start_paused = true)]
async fn the_format_of_the_objects_is_frozen() {
    let mut scene = Scene::of(1, 0, 20).await;
    scene.world.node(0).flush().await.unwrap();
    scene.give_store(0);
    scene.world.restart(0).await;
    wait(5).await;
    let contents = scene.buckets[0].contents().await;
    assert!(contents.len() > 10, "there is a group");
    // The catalog names every other object by its digest.
    let digest = format!("{:x}", coppice_proof::Digest::of(&contents[0].1));
    assert_eq!(digest, "0xf56a124e0b1ea393820cb3f13eb105a72c5f217e5edd6590a57f2765c5824029");
}

/// A client that stops reading its stream leaves a search unfinished for as long as it likes.
#[tokio::test(start_paused = true)]
async fn a_stalled_reader_holds_up_no_eviction_and_is_not_misled_by_one() {
    for (rounds, polls) in itertools::iproduct!([1, 12], 1..5) {
        let mut scene = Scene::of(1, 1, rounds).await;
        let node = scene.world.node(0);
        let mut read = Box::pin(futures::future::maybe_done(node.order(address(1), rounds - 1)));
        for _ in 0..polls {
            (&mut read).now_or_never();
            wait(1).await;
        }
        scene.grow(15).await;
        scene.check_alone(0).await;
        (&mut read).await;
        assert!(matches!(read.as_mut().take_output(), Some(Ok(Some(_)))));
        assert!(node.health().is_whole());
    }
}

#[tokio::test]
async fn a_compaction_gives_back_the_space_of_deleted_rows_on_real_files() {
    let folder = tempfile::tempdir().unwrap();
    let table = Disk::open(folder.path()).unwrap().table;
    let put = |key: u8| Change::Put(vec![key], noise(key.into(), 100_000));
    table.write((0..50).map(put).collect()).await.unwrap();
    table.compact().await.unwrap();
    table
        .write((0..50).map(|key| Change::Delete(vec![key])).chain([put(50)]).collect())
        .await
        .unwrap();

    fn bytes_in(path: &std::path::Path) -> u64 {
        let files = std::fs::read_dir(path).into_iter().flatten().flatten();
        path.metadata().map_or(0, |it| it.len()) + files.map(|it| bytes_in(&it.path())).sum::<u64>()
    }
    eventually("the space", async || {
        table.compact().await.unwrap();
        (bytes_in(&folder.path().join("history/keyspaces")) < 1_000_000).then_some(())
    })
    .await;
    assert_eq!(table.scan(vec![0]..vec![99], 99).await.unwrap(), [(vec![50], noise(50, 100_000))]);
}

/// Each write leaves a row of its own, which no eviction deletes.
#[tokio::test]
async fn a_compaction_deletes_the_stubs_that_no_restart_needs() {
    let folder = tempfile::tempdir().unwrap();
    let table = Disk::open(folder.path()).unwrap().table;
    let stubs = async || table.scan(vec![0xff]..vec![0xff; 20], usize::MAX).await.unwrap().len();
    for _ in 0..3_000 {
        table.write(vec![Change::Put(vec![0], noise(0, 10))]).await.unwrap();
    }
    // A journal ends at 64 MB.
    let filler = Change::Put(vec![1], noise(1, 34_000_000));
    eventually("the journal's end", async || {
        table.write(vec![filler.clone()]).await.unwrap();
        table.compact().await.unwrap();
        (stubs().await < 1_000).then_some(())
    })
    .await;
    drop(table);
    let table = eventually("the table", async || Disk::open(folder.path()).ok()).await.table;
    assert_eq!(table.get(vec![0]).await.unwrap(), Some(noise(0, 10)));
}

#[tokio::test(start_paused = true)]
async fn history_is_sealed_past_a_lost_artifact_also_by_a_wiped_node() {
    let (mut scene, lost) = (Scene::of(3, 3, 0).await, crate::story::Batch::prove(1_000));
    // The forgery was never stored.
    scene.world.commit(vec![Event::Slashed(Box::new(lost.forgery(lost.proofs[0].1.blob)))]);
    scene.grow(40).await;
    wait(120).await;
    for node in 0..3 {
        scene.check_alone(node).await;
    }
    scene.buckets[2] = Default::default();
    scene.give_store(2);
    scene.world.wipe(2).await;
    wait(120).await;
    scene.check_alone(2).await;
    assert!(scene.world.node(2).lost().is_some());
}

/// The batch's final proof is written off, and its page is sealed without it.
async fn sealed_without_a_proof() -> (Scene, crate::story::Batch) {
    let (mut scene, lost) = (Scene::of(3, 3, 0).await, crate::story::Batch::prove(0));
    scene.world.commit(lost.finality());
    for first in 0..60 {
        crate::story::commit_payments(&mut scene.world, first * 50..first * 50 + 50);
        wait(2).await;
    }
    wait(120).await;
    assert!(scene.world.node(0).lost().is_some());
    assert!(scene.world.node(0).history_store().unwrap().stored_bytes > 0);
    (scene, lost)
}

#[tokio::test(start_paused = true)]
async fn a_final_proof_that_turns_up_after_its_page_was_sealed_outlives_every_disk() {
    let (mut scene, lost) = sealed_without_a_proof().await;
    lost.vet(&scene.world, &[0]).await;
    wait(600).await;
    for node in 0..3 {
        assert_eq!(scene.world.node(node).lost(), None);
        scene.world.wipe(node).await;
        scene.world.until_whole(node).await;
    }
    for node in 0..3 {
        scene.world.cut_power(node).await;
    }
    for node in 0..3 {
        scene.world.restart(node).await;
        wait(30).await;
        lost.check_on(&scene.world, node).await;
        scene.world.cut_power(node).await;
    }
    scene.world.restart(0).await;
    let proof = scene.world.node(0).final_proof(lost.id).await.unwrap().unwrap();
    for bucket in &scene.buckets {
        let objects = bucket.contents().await;
        assert!(objects.iter().any(|(_, bytes)| bytes.windows(proof.len()).any(|it| it == proof)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_wiped_while_a_final_proof_was_written_off_fetches_it_once_it_turns_up() {
    let (mut scene, lost) = sealed_without_a_proof().await;
    scene.world.wipe(2).await;
    scene.world.until_whole(2).await;
    lost.vet(&scene.world, &[0]).await;
    wait(600).await;
    scene.world.set_conduct(&[0, 1, 2], Conduct::Unreachable);
    lost.check_on(&scene.world, 1).await;
    let proof = scene.world.node(2).final_proof(lost.id).await;
    assert!(matches!(proof, Ok(Some(_))), "the wiped node has no copy");
}

#[tokio::test(start_paused = true)]
async fn artifacts_that_turn_up_go_to_every_store_and_leave_the_disk() {
    for nodes in [1, 3] {
        let (mut scene, lost) = (Scene::of(nodes, nodes, 0).await, crate::story::Batch::prove(0));
        let (forgery, world) = (noise(7, 500), &mut scene.world);
        let named = coppice_market::Blob::of(&forgery);
        world.commit(lost.finality());
        world.commit(vec![Event::Slashed(Box::new(lost.forgery(named)))]);
        crate::story::commit_payments(world, 0..3_000);
        wait(200).await;
        assert!(world.node(0).lost().is_some());

        lost.vet(world, &[0]).await;
        world.vet(&[0], &forgery).await;
        wait(600).await;
        for node in 0..nodes {
            let kept = world.disks[node].scan(vec![3]..vec![6], 1).await.unwrap();
            assert!(kept.is_empty(), "a row has stayed behind its page");
            world.cut_power(node).await;
        }
        for node in 0..nodes {
            world.wipe(node).await;
            wait(30).await;
            assert_eq!(world.node(node).forged_proof(named).await.as_ref(), Ok(&forgery));
            lost.check_on(world, node).await;
            world.cut_power(node).await;
        }
    }
}
