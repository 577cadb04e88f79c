//! Reading history, with and without gaps.

use std::time::Duration;

use coppice_coordinator::machine::disk::{Change, Table};
use coppice_coordinator::storage::Unavailable;
use coppice_market::{Entry, Event, OrderRecord};
use coppice_proof::Digest;

use crate::{
    story::{commit_payments, payment},
    world::{Conduct, World, address, wait},
};

fn payments(serials: impl IntoIterator<Item = u64>) -> Result<Vec<Entry>, Unavailable> {
    Ok(serials.into_iter().map(payment).collect())
}

/// Every way of paging the first `count` payments, in either direction, gives exactly those payments.
pub(crate) async fn check_ledger(world: &World, node: usize, count: u64) {
    let node = world.node(node);
    for from in (0..count + 2).step_by(7) {
        for limit in [1, 5, 1000] {
            assert_eq!(node.ledger(from, None, limit).await, payments((from..count).take(limit)));
            let own = (from..count).filter(|serial| serial % 3 == 1).take(limit);
            assert_eq!(node.ledger(from, Some(address(1)), limit).await, payments(own));

            let before = from.min(count);
            assert_eq!(
                node.recent_entries(None, before, limit).await,
                payments((0..before).rev().take(limit))
            );
            let own = (0..before).rev().filter(|serial| serial % 3 == 1).take(limit);
            assert_eq!(node.recent_entries(Some(address(1)), before, limit).await, payments(own));
        }
    }
}

/// Node 2 has payments 0..40, 80..120 and 160..200, and cannot yet have copied the rest.
async fn world_with_two_gaps() -> World {
    let mut world = World::of(3).await;
    for start in [0, 80] {
        commit_payments(&mut world, start..start + 40);
        world.node(2).flush().await.expect("it is running");
        world.cut_power(2).await;
        commit_payments(&mut world, start + 40..start + 80);
        world.set_conduct(&[0, 1], Conduct::Unreachable);
        world.start(2).await;
        world.install_snapshot(2);
    }
    commit_payments(&mut world, 160..200);
    wait(5).await;
    world
}

#[tokio::test(start_paused = true)]
async fn what_is_applied_can_be_read_at_once() {
    let mut world = World::of(1).await;
    commit_payments(&mut world, 0..200);
    let order = OrderRecord { account: address(1), nonce: 7, id: None, digest: Digest::ZERO };
    world.commit(vec![Event::Order(order)]);

    assert_eq!(world.node(0).order(address(1), 7).await, Ok(Some(order)));
    assert_eq!(world.node(0).order(address(1), 8).await, Ok(None));
    check_ledger(&world, 0, 200).await;
}

#[tokio::test(start_paused = true)]
async fn a_replay_restores_what_a_power_cut_lost_and_repeats_nothing() {
    let mut world = World::of(1).await;
    commit_payments(&mut world, 0..50);
    world.node(0).flush().await.unwrap();
    commit_payments(&mut world, 50..100);
    world.restart(0).await;
    check_ledger(&world, 0, 100).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_s_own_snapshot_leaves_no_gap() {
    let mut world = World::of(1).await;
    commit_payments(&mut world, 0..50);
    world.node(0).flush().await.unwrap();
    world.cut_power(0).await;
    world.start(0).await;
    world.install_snapshot(0);

    check_ledger(&world, 0, 50).await;
    world.until_whole(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_alone_with_gaps_answers_only_what_they_cannot_affect() {
    let world = world_with_two_gaps().await;
    let node = world.node(2);
    assert_eq!(node.health().missing_chapters, 80);
    assert!(!node.health().is_whole());

    // Nothing shows that what it had before a snapshot is this log's history.
    assert_eq!(node.ledger(0, None, 10).await, Err(Unavailable::History));
    assert_eq!(node.ledger(170, None, 100).await, payments(170..200));
    assert_eq!(node.ledger(200, None, 100).await, payments([]));
    assert_eq!(node.ledger(30, None, 20).await, Err(Unavailable::History));
    assert_eq!(node.ledger(50, Some(address(1)), 1).await, Err(Unavailable::History));
    assert_eq!(node.recent_entries(Some(address(1)), 170, 10).await, Err(Unavailable::History));
    assert_eq!(node.order(address(1), 0).await, Err(Unavailable::History));
}

#[tokio::test(start_paused = true)]
async fn peers_answer_for_the_gaps_until_they_are_filled() {
    let world = world_with_two_gaps().await;
    // Reads take no time here, so between two rounds of repair they are all answered by the peers.
    tokio::time::sleep(Duration::from_millis(250)).await;
    world.set_conduct(&[0], Conduct::Answers);
    assert_eq!(world.node(2).ledger(30, None, 20).await, Err(Unavailable::History));
    world.set_conduct(&[1], Conduct::Answers);
    check_ledger(&world, 2, 200).await;
    assert_eq!(world.node(2).order(address(1), 0).await, Ok(None));
    assert_eq!(world.node(2).health().missing_chapters, 80);

    // The answers are the same at every moment of the repair.
    for _ in 0..100 {
        tokio::time::sleep(Duration::from_millis(10)).await;
        check_ledger(&world, 2, 200).await;
    }
    assert_eq!(world.node(2).health().missing_chapters, 0);
    world.until_whole(2).await;
    world.set_conduct(&[0, 1], Conduct::Unreachable);
    check_ledger(&world, 2, 200).await;
}

#[tokio::test(start_paused = true)]
async fn a_peer_with_gaps_gives_what_it_has_and_vouches_for_no_more() {
    let mut world = world_with_two_gaps().await;
    world.wipe(1).await;
    world.set_conduct(&[0], Conduct::Unreachable);

    wait(5).await;
    // What lies before the peer's last gap cannot be checked yet.
    assert_eq!(world.node(1).health().missing_chapters, 159);
    assert_eq!(world.node(1).ledger(170, None, 100).await, payments(170..200));
    assert_eq!(world.node(1).ledger(30, None, 20).await, Err(Unavailable::History));

    world.set_conduct(&[0], Conduct::Answers);
    world.until_whole(1).await;
    check_ledger(&world, 1, 200).await;
}

#[tokio::test(start_paused = true)]
async fn two_nodes_whose_gaps_differ_make_each_other_whole_and_a_wiped_one_too() {
    let mut world = World::of(4).await;
    for (start, absent) in [(0, 1), (80, 2), (160, 1)] {
        commit_payments(&mut world, start..start + 40);
        world.node(absent).flush().await.expect("it is running");
        world.cut_power(absent).await;
        commit_payments(&mut world, start + 40..start + 80);
        world.start(absent).await;
        world.set_conduct(&[0, 1, 2, 3], Conduct::Unreachable);
        world.install_snapshot(absent);
    }
    world.wipe(3).await;
    world.set_conduct(&[1, 2], Conduct::Answers);
    for node in 1..4 {
        world.until_whole(node).await;
        check_ledger(&world, node, 240).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_keeps_a_snapshot_from_counting() {
    let mut world = World::of(1).await;
    world.disks[0].with(|disk| disk.is_full = true);
    commit_payments(&mut world, 0..2);
    assert!(world.node(0).flush().await.is_err());
    assert!(world.failure(0).await.starts_with("could not write the history"));
}

#[tokio::test(start_paused = true)]
async fn a_number_that_is_skipped_fails_the_read_and_is_repaired() {
    let mut world = World::of(3).await;
    let rows = async |world: &World| {
        world.node(0).flush().await.unwrap();
        let rows = world.disks[0].scan(vec![]..vec![0xff], usize::MAX).await.unwrap();
        Vec::from_iter(rows.into_iter().map(|(key, _)| key))
    };
    commit_payments(&mut world, 0..20);
    let before = rows(&world).await;
    commit_payments(&mut world, 20..24);
    let lost = rows(&world).await.into_iter().filter(|key| !before.contains(key));
    commit_payments(&mut world, 24..50);
    world.until_whole(0).await;
    world.disks[0].write(lost.map(Change::Delete).collect()).await.unwrap();

    for from in [0, 20] {
        assert_eq!(world.node(0).ledger(from, None, 100).await, Err(Unavailable::History));
    }
    assert!(world.node(0).health().is_damaged);
    world.until_whole(0).await;
    world.set_conduct(&[1, 2], Conduct::Unreachable);
    check_ledger(&world, 0, 50).await;
}
