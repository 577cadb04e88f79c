//! The store fails, loses objects or changes them.

use bytes::Bytes;
use coppice_market::{Amount, Entry, Event};
use coppice_testbed::Mood;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::Instant;

use super::scene::{LOCAL_BYTES, PAYMENTS_PER_ROUND, Scene};
use crate::lineage::{back_up, check_return};
use crate::story::payment;
use crate::world::{wait, while_not};

const BAD_MOODS: [Mood; 5] =
    [Mood::Fails, Mood::Hangs, Mood::ReadOnly, Mood::DropsWrites, Mood::CutsWrites];

/// What may become of an object: it is missing, cut short, altered, or swapped for an `other`.
fn harms(bytes: &Bytes, other: &Bytes) -> Vec<Option<Bytes>> {
    let flipped = |place: usize| {
        let mut bytes = bytes.to_vec();
        bytes[place] ^= 1;
        Some(bytes.into())
    };
    let (middle, last) = (bytes.len() / 2, bytes.len() - 1);
    vec![None, Some(bytes.slice(..middle)), flipped(middle), flipped(last), Some(other.clone())]
}

#[tokio::test(start_paused = true)]
async fn nothing_is_deleted_that_has_not_been_read_back() {
    for mood in BAD_MOODS {
        let mut scene = Scene::of(1, 1, 0).await;
        scene.set_mood(mood);
        scene.grow(20).await;
        assert_eq!(scene.refusals(0).await, 0, "{mood:?}");
        assert!(scene.status(0).trouble.is_some() && scene.status(0).stored_bytes == 0, "{mood:?}");

        scene.set_mood(Mood::Works);
        wait(30).await;
        assert_eq!(scene.status(0).trouble, None);
        scene.check_alone(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_volume_that_is_lost_before_its_eviction_is_made_again_from_the_table() {
    let mut scene = Scene::of(1, 1, 4).await;
    // The scrub has made its pass, and rests.
    wait(10).await;
    for (path, _) in scene.buckets[0].contents().await {
        scene.buckets[0].set(&path, None).await;
    }
    scene.grow(20).await;
    assert!(scene.status(0).failed_checks > 0);
    scene.check_alone(0).await;
}

#[tokio::test(start_paused = true)]
async fn recent_history_never_waits_for_a_store_that_hangs() {
    let mut scene = Scene::of(3, 3, 20).await;
    scene.world.node(1).flush().await.unwrap();
    scene.set_mood(Mood::Hangs);
    scene.world.cut_power(1).await;
    let began = Instant::now();
    scene.grow(1).await;
    assert_eq!(began.elapsed().as_secs(), 2, "a round takes only its own pause");

    // A short gap is still repaired, so that the log can let go of its entries.
    scene.world.start(1).await;
    scene.world.install_snapshot(1);
    scene.world.until_whole(1).await;
    scene.grow(3).await;
    let began = Instant::now();
    for node in 0..3 {
        assert_eq!(scene.refusals_on(&scene.world.node(node), 23).await, 0);
        assert!(scene.refusals(node).await > 0 && scene.status(node).trouble.is_some());
        scene
            .world
            .node(node)
            .await_copies(0..300, |peers, own| own && peers.len() == 2)
            .await
            .unwrap();
    }
    assert_eq!(began.elapsed().as_secs(), 0);
}

#[tokio::test(start_paused = true)]
async fn peers_answer_for_a_node_whose_store_is_out_even_if_it_is_wiped() {
    let mut scene = Scene::of(3, 2, 30).await;
    *scene.buckets[0].mood.lock() = Mood::Fails;
    assert_eq!(scene.refusals(0).await, 0);
    scene.world.wipe(0).await;
    wait(30).await;
    assert_eq!(scene.refusals(0).await, 0);
    assert!(!scene.world.node(0).health().is_whole());
    assert!(scene.table_bytes(0).await < LOCAL_BYTES / 2);
    scene.set_mood(Mood::Works);
    scene.check_alone(0).await;
}

#[tokio::test(start_paused = true)]
async fn no_harm_to_any_object_gives_a_wrong_answer_and_each_is_reported() {
    let mut scene = Scene::of(1, 1, 12).await;
    let (bucket, mut refusals) = (scene.buckets[0].clone(), 0);
    scene.world.node(0).flush().await.unwrap();
    let contents = bucket.contents().await;
    for (place, (path, bytes)) in contents.iter().enumerate().skip(1) {
        for harmed in harms(bytes, &contents[place - 1].1) {
            bucket.set(path, harmed).await;
            scene.world.restart(0).await;
            refusals += scene.refusals(0).await;
            while_not(|| scene.status(0).failed_checks > 0).await;

            bucket.set(path, Some(bytes.clone())).await;
            scene.check_alone(0).await;
        }
    }
    assert!(refusals > 0, "some of those objects were the only copy");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_has_lost_everything_is_filled_again_from_the_peers() {
    let mut scene = Scene::of(3, 3, 30).await;
    for node in 0..3 {
        for (path, _) in scene.buckets[node].contents().await {
            scene.buckets[node].set(&path, None).await;
        }
        // Nobody reads, so only the scrub can find that.
        wait(700).await;
        scene.world.wipe(node).await;
        scene.check_alone(node).await;
        assert_eq!(scene.status(node).failed_checks, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_node_is_misled_by_no_catalog() {
    for harm in 0..6 {
        let mut scene = Scene::of(3, 3, 10).await;
        let (_, stale) = scene.buckets[2].contents().await.remove(0);
        scene.grow(10).await;
        let (path, catalog) = scene.buckets[2].contents().await.remove(0);
        let (_, foreign) = scene.buckets[1].contents().await.remove(0);
        let harmed = [harms(&catalog, &foreign), vec![Some(stale)]].concat().remove(harm);
        scene.buckets[2].set(&path, harmed).await;
        scene.world.wipe(2).await;
        scene.check_repair_within_bound(2).await;
        assert_eq!(scene.status(2).failed_checks, u64::from((1..5).contains(&harm)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_whose_catalog_names_history_that_was_given_up_serves_none_of_it() {
    let mut scene = Scene::of(3, 3, 20).await;
    let backup = back_up(&scene.world).await;
    scene.grow(10).await;
    check_return(&mut scene.world, backup, (20 * PAYMENTS_PER_ROUND, 400), &[0]).await;
}

/// Its last page is a true one. What is false is that the entries after it have none.
#[tokio::test(start_paused = true)]
async fn a_disk_from_an_idle_history_that_was_given_up_omits_nothing_though_the_store_has_its_gap()
{
    for rounds in [2, 0] {
        let mut scene = Scene::of(3, 3, rounds).await;
        let (world, from) = (&mut scene.world, rounds * PAYMENTS_PER_ROUND);
        world.commit(Vec::new());
        let (entries, backups) = back_up(world).await;
        (0..5).for_each(|_| world.commit(Vec::new()));
        let (_, dead) = back_up(world).await;
        for node in 0..3 {
            world.cut_power(node).await;
        }
        world.roll_back(entries);
        world.disks = backups;
        // Each start seals the newest pages.
        for (node, serials) in [(0, 0..3), (1, 3..20), (2, 0..0), (0, 0..0)] {
            serials.for_each(|it| world.commit(vec![Event::Entry(payment(from + it))]));
            world.restart(node).await;
            wait(5).await;
            world.node(node).flush().await.unwrap();
        }

        world.cut_power(0).await;
        world.disks[0] = dead[0].backup();
        world.start(0).await;
        world.install_snapshot(0);
        world.until_whole(0).await;
        let own = (1..from + 20).step_by(3).map(payment).collect();
        let account = Some(crate::world::address(1));
        assert_eq!(world.node(0).ledger(0, account, 1_000).await, Ok(own), "{rounds}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_was_idle_in_a_history_that_was_given_up_hides_no_entry() {
    let mut scene = Scene::of(3, 3, 20).await;
    let backup = back_up(&scene.world).await;
    (0..30).for_each(|_| scene.world.commit(Vec::new()));
    check_return(&mut scene.world, backup, (20 * PAYMENTS_PER_ROUND, 400), &[0]).await;
}

#[tokio::test(start_paused = true)]
async fn history_that_was_rolled_back_is_not_taken_up_again() {
    let mut scene = Scene::of(3, 3, 20).await;
    for node in 0..3 {
        scene.world.node(node).flush().await.unwrap();
    }
    let (entries, backups) =
        (scene.world.entries(), scene.world.disks.iter().map(|it| it.backup()).collect());
    scene.grow(10).await;
    for node in 0..3 {
        scene.world.cut_power(node).await;
    }
    scene.world.roll_back(entries);
    scene.batches.truncate(20);
    scene.world.disks = backups;

    // The first node starts before the new log has passed the old one, and the others after.
    scene.world.restart(0).await;
    wait(5).await;
    let from = 20 * PAYMENTS_PER_ROUND;
    let others =
        Vec::from_iter((from..from + 200).map(|it| Entry { amount: Amount(7), ..payment(it) }));
    others.iter().for_each(|entry| scene.world.commit(vec![Event::Entry(*entry)]));
    scene.world.restart(1).await;
    scene.world.wipe(2).await;
    for node in 0..3 {
        scene.world.until_whole(node).await;
        wait(5).await;
        let all = (0..from).map(payment).chain(others.clone()).collect();
        assert_eq!(scene.world.node(node).ledger(0, None, 1_000).await, Ok(all));
        assert_eq!(scene.world.node(node).order(crate::world::address(1), 25).await, Ok(None));
    }
}

#[tokio::test(start_paused = true)]
async fn random_faults_of_stores_and_disks_lose_nothing() {
    for seed in 0..6 {
        let (mut scene, mut random) = (Scene::of(3, 2, 3).await, StdRng::seed_from_u64(seed));
        for _ in 0..12 {
            let node = random.random_range(0..2);
            let mood = *[&BAD_MOODS[..], &[Mood::Works; 5]].concat().choose(&mut random).unwrap();
            *scene.buckets[node].mood.lock() = mood;
            if let Some((path, _)) = scene.buckets[node].contents().await.choose(&mut random) {
                scene.buckets[node].set(path, None).await;
            }
            scene.world.cut_power(node).await;
            scene.grow(random.random_range(0..4)).await;
            match random.random_range(0..3) {
                0 => scene.world.wipe(node).await,
                1 => scene.world.restart(node).await,
                _ => {
                    scene.world.start(node).await;
                    scene.world.install_snapshot(node);
                }
            }
            scene.grow(random.random_range(0..4)).await;
            scene.refusals(node).await;
        }
        scene.set_mood(Mood::Works);
        wait(800).await;
        for node in 0..3 {
            scene.check_alone(node).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_object_is_mended_and_is_no_outage() {
    let scene = Scene::of(3, 3, 20).await;
    let bucket = &scene.buckets[0];
    for (path, _) in bucket.contents().await.into_iter().skip(1).step_by(3) {
        bucket.unreadable.lock().insert(path);
        wait(700).await;
        assert!(bucket.unreadable.lock().is_empty() && scene.status(0).trouble.is_none());
        scene.check_alone(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_catalog_is_replaced() {
    let mut scene = Scene::of(1, 1, 20).await;
    let (catalog, _) = scene.buckets[0].contents().await.remove(0);
    scene.buckets[0].unreadable.lock().insert(catalog);
    scene.world.node(0).flush().await.unwrap();
    scene.world.restart(0).await;
    scene.grow(20).await;
    scene.check_alone(0).await;
}

/// The node has no peer, so any row that it deleted too early would be lost.
#[tokio::test(start_paused = true)]
async fn a_power_cut_between_any_two_calls_to_the_store_loses_nothing() {
    for (calls, is_synced) in itertools::iproduct!(0..30, [false, true]) {
        // The next two rounds seal volumes, form a group and evict.
        let mut scene = Scene::of(1, 1, 14).await;
        scene.world.node(0).flush().await.unwrap();
        *scene.buckets[0].calls_left.lock() = Some(calls);
        scene.grow(4).await;
        assert_eq!(*scene.buckets[0].mood.lock(), Mood::Hangs);
        if is_synced {
            scene.world.node(0).flush().await.unwrap();
        }
        scene.world.cut_power(0).await;
        scene.set_mood(Mood::Works);
        scene.world.restart(0).await;
        scene.grow(2).await;
        scene.check_alone(0).await;
    }
}

/// As when a server starts without its data, or every node is given the wrong bucket.
#[tokio::test(start_paused = true)]
async fn a_shared_bucket_that_is_empty_for_a_while_loses_nothing() {
    let mut scene = Scene::of(3, 0, 0).await;
    let bucket = scene.buckets[0].clone();
    scene.buckets.fill(bucket.clone());
    for node in 0..3 {
        scene.give_store(node);
        scene.world.restart(node).await;
    }
    for restarts in [false, true] {
        scene.grow(18).await;
        let contents = bucket.contents().await;
        for (path, _) in &contents {
            bucket.set(path, None).await;
        }
        for node in (0..3).filter(|_| restarts) {
            scene.world.node(node).flush().await.unwrap();
            scene.world.cut_power(node).await;
            scene.world.start(node).await;
            scene.world.install_snapshot(node);
        }
        scene.grow(10).await;
        wait(700).await;
        assert!(scene.refusals(0).await > 0);
        for (path, bytes) in contents {
            bucket.set(&path, Some(bytes)).await;
        }
        wait(700).await;
        for node in 0..3 {
            scene.check_alone(node).await;
        }
    }
}
