//! Rows that change in the table's cache, where no checksum of the table's covers them.

use coppice_coordinator::machine::disk::{Change, Row, Table};
use coppice_market::Event;

use crate::{
    full::fill,
    story::{Batch, commit_payments, noise, payment},
    world::{Conduct, World, address, wait},
};

async fn rows(world: &World) -> Vec<Row> {
    world.node(0).flush().await.unwrap();
    world.disks[0].scan(vec![]..vec![0xff], usize::MAX).await.unwrap()
}

/// One answer of each kind, or nothing where the node says that it cannot answer.
async fn answers(world: &World, batch: &Batch) -> Vec<Option<String>> {
    fn shown<T: std::fmt::Debug, E>(answer: Result<T, E>) -> Option<String> {
        answer.ok().map(|answer| format!("{answer:?}"))
    }
    let (node, forgery) = (world.node(0), coppice_market::Blob::of(&noise(0, 50)));
    vec![
        shown(node.ledger(0, None, 100).await),
        shown(node.ledger(1, Some(address(1)), 100).await),
        shown(node.recent_entries(Some(address(1)), 10, 2).await),
        shown(node.rollup_events(batch.id.rollup, 0, 100).await),
        shown(node.batch(batch.id).await),
        shown(node.slash(batch.forgery(forgery).lease).await),
        shown(node.forged_proof(forgery).await),
        shown(node.final_proof(batch.id).await),
    ]
}

async fn world_with_history() -> (World, Batch) {
    let (mut world, batch) = (World::of(1).await, Batch::prove(0));
    commit_payments(&mut world, 0..10);
    batch.vet(&world, &[0]).await;
    world.commit(batch.finality());
    let slash = batch.forgery(world.vet(&[0], &noise(0, 50)).await);
    world.commit(vec![Event::Slashed(Box::new(slash))]);
    wait(2).await;
    (world, batch)
}

#[tokio::test(start_paused = true)]
async fn no_flipped_byte_in_any_row_s_value_changes_an_answer() {
    let (world, batch) = world_with_history().await;
    let sound = answers(&world, &batch).await;
    assert!(sound.iter().all(Option::is_some));
    let rows = rows(&world).await;
    for (key, value) in &rows {
        for place in 0..value.len() {
            let mut flipped = value.to_vec();
            flipped[place] ^= 1 << (place % 8);
            world.disks[0].write(vec![Change::Put(key.clone(), flipped.into())]).await.unwrap();
            for (answer, sound) in answers(&world, &batch).await.iter().zip(&sound) {
                assert!(answer.is_none() || answer == sound, "byte {place} of {key:?}: {answer:?}");
            }
        }
        world.disks[0].write(vec![Change::Put(key.clone(), value.clone())]).await.unwrap();
    }
    assert_eq!(answers(&world, &batch).await, sound, "a node without peers gives up nothing");
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_in_a_row_s_key_hides_a_record() {
    let (world, batch) = world_with_history().await;
    flip_each_key(world, batch).await;
}

#[tokio::test(start_paused = true)]
async fn no_flipped_key_hides_a_record_that_the_first_release_wrote() {
    let (mut world, batch) = world_with_history().await;
    // That release had the kinds of row that are numbered 0 to 5.
    let newer = rows(&world).await.into_iter().filter(|(key, _)| key[0] > 5);
    world.disks[0].write(newer.map(|(key, _)| Change::Delete(key)).collect()).await.unwrap();
    world.disks[0].sync().await.unwrap();
    world.cut_power(0).await;
    world.start(0).await;
    wait(1).await;
    flip_each_key(world, batch).await;
}

async fn flip_each_key(world: World, batch: Batch) {
    let sound = answers(&world, &batch).await;
    for (key, value) in rows(&world).await {
        let flipped = [&[key[0] ^ 0x40], &key[1..]].concat();
        let damage = vec![Change::Delete(key.clone()), Change::Put(flipped, value.clone())];
        world.disks[0].write(damage).await.unwrap();
        for (answer, sound) in answers(&world, &batch).await.iter().zip(&sound) {
            assert!(answer.is_none() || answer == sound, "a record was hidden: {answer:?}");
        }
        world.disks[0].write(vec![Change::Put(key, value)]).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_page_fails_the_read_and_is_then_replaced() {
    let mut world = World::of(3).await;
    commit_payments(&mut world, 0..10);
    let sound = rows(&world).await;
    world.disks[0].with(|disk| disk.flip_in_cached_rows(address(1).as_bytes()));
    assert!(world.node(0).ledger(0, None, 100).await.is_err());
    wait(30).await;
    assert_eq!(rows(&world).await, sound);
}

/// The first of so many `nodes` has missed the payments after the fourth, and reaches no peer.
async fn back_after_a_gap(nodes: usize) -> World {
    let mut world = World::of(nodes).await;
    commit_payments(&mut world, 0..4);
    world.node(0).flush().await.unwrap();
    world.cut_power(0).await;
    commit_payments(&mut world, 4..8);
    world.set_conduct(&[1, 2], Conduct::Unreachable);
    world.start(0).await;
    world
}

async fn assert_last_page_is_served_until_damaged(world: &World) {
    assert_eq!(world.node(0).ledger(2, None, 1).await, Ok(vec![payment(2)]));
    assert_ne!(world.node(0).health().missing_chapters, 0, "there is no gap");
    world.disks[0].with(|disk| disk.flip_in_cached_rows(address(2).as_bytes()));
    assert!(world.node(0).ledger(2, None, 1).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn the_last_page_before_a_gap_is_checked_without_any_peer() {
    let world = back_after_a_gap(3).await;
    world.replay_without_space(0);
    assert_last_page_is_served_until_damaged(&world).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_page_before_a_sole_node_s_snapshot_is_checked() {
    let world = back_after_a_gap(1).await;
    world.install_snapshot(0);
    assert_last_page_is_served_until_damaged(&world).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_page_before_a_snapshot_is_checked_without_any_peer_once_it_is_vouched_for() {
    let world = back_after_a_gap(3).await;
    // With no room to close the gap, the node only follows the chain back across it.
    fill(&world, 0).await;
    world.install_snapshot(0);
    assert!(world.node(0).ledger(2, None, 1).await.is_err(), "it may be a dead history's");
    world.set_conduct(&[1, 2], Conduct::Answers);
    wait(5).await;
    world.set_conduct(&[1, 2], Conduct::Unreachable);
    assert_last_page_is_served_until_damaged(&world).await;
}
