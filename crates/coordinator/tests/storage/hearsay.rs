//! A node that lacks something, while a liar is the only peer to offer it.

use std::time::Duration;

use coppice_coordinator::storage::Unavailable;

use crate::{
    full::fill,
    history::check_ledger,
    story::{Batch, commit_payments, payment},
    world::{Conduct, RETENTION, World, wait},
};

/// Nodes 0 and 1 took up a snapshot while they could reach nobody, so they lack all the payments.
async fn world_with_two_behind(nodes: usize) -> World {
    let mut world = World::of(nodes).await;
    commit_payments(&mut world, 0..30);
    world.set_conduct(&Vec::from_iter(0..nodes), Conduct::Unreachable);
    world.wipe(0).await;
    world.wipe(1).await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_liar_is_not_believed_while_the_peers_that_know_better_are_slow() {
    let world = world_with_two_behind(5).await;
    world.set_conduct(&[2], Conduct::Embezzles);
    world.set_conduct(&[3, 4], Conduct::Frozen);
    for _ in 0..10 {
        assert_eq!(world.node(0).ledger(0, None, 100).await, Err(Unavailable::History));
        wait(2).await;
    }

    world.set_conduct(&[3, 4], Conduct::Answers);
    world.until_whole(0).await;
    check_ledger(&world, 0, 30).await;
}

#[tokio::test(start_paused = true)]
async fn the_last_copy_is_taken_once_the_other_holders_have_failed() {
    let world = world_with_two_behind(5).await;
    world.set_conduct(&[2], Conduct::Answers);
    world.until_whole(0).await;
    check_ledger(&world, 0, 30).await;
}

#[tokio::test(start_paused = true)]
async fn a_liar_is_not_believed_about_entries_that_the_others_have_yet_to_apply() {
    let mut world = World::of(5).await;
    for node in [0, 2, 3, 4] {
        world.cut_power(node).await;
    }
    commit_payments(&mut world, 0..30);
    world.set_conduct(&[1], Conduct::Embezzles);
    for node in [0, 2, 3, 4] {
        world.start(node).await;
    }
    world.install_snapshot(0);

    wait(10).await;
    assert_eq!(world.node(0).ledger(0, None, 100).await, Err(Unavailable::History));
}

#[tokio::test(start_paused = true)]
async fn a_fresh_final_proof_is_not_copied_from_one_peer_while_its_parts_may_exist() {
    let (mut world, batch) = (World::of(5).await, Batch::prove(0));
    batch.vet(&world, &[2, 3, 4]).await;
    world.set_conduct(&[1], Conduct::Counterfeits);
    world.set_conduct(&[2, 3, 4], Conduct::LosesBlobs);
    // So the others do not assemble the proof meanwhile.
    for node in 2..5 {
        fill(&world, node).await;
    }
    world.commit(batch.finality());
    assert!(world.node(0).final_proof(batch.id).await.is_err());

    world.set_conduct(&[2, 3, 4], Conduct::Answers);
    batch.check_on(&world, 0).await;
}

/// Node 0 lacks all the payments, node 1 lies about them, and node 2 does not answer.
async fn world_of_three_with_a_liar(third: Conduct) -> World {
    let mut world = World::of(3).await;
    commit_payments(&mut world, 0..30);
    world.set_conduct(&[1], Conduct::Embezzles);
    world.set_conduct(&[2], third);
    world.wipe(0).await;
    world
}

async fn assert_not_fooled(world: &World) {
    let ledger = world.node(0).ledger(0, None, 100).await;
    let is_false = ledger.is_ok_and(|entries| !entries.into_iter().eq((0..30).map(payment)));
    assert!(!is_false, "the liar was believed");
}

#[tokio::test(start_paused = true)]
async fn of_three_members_a_liar_is_not_believed_while_the_third_is_slow() {
    let world = world_of_three_with_a_liar(Conduct::Frozen).await;
    for _ in 0..10 {
        assert_not_fooled(&world).await;
        wait(2).await;
    }

    world.set_conduct(&[2], Conduct::Answers);
    wait(120).await;
    assert_not_fooled(&world).await;
}

#[tokio::test(start_paused = true)]
async fn of_three_members_the_last_copy_is_taken_once_the_third_has_long_been_frozen() {
    let mut world = World::of(3).await;
    commit_payments(&mut world, 0..30);
    world.set_conduct(&[2], Conduct::Frozen);
    world.wipe(0).await;
    world.until_whole(0).await;
    check_ledger(&world, 0, 30).await;
}

#[tokio::test(start_paused = true)]
async fn of_three_members_a_liar_is_not_believed_while_the_third_is_down() {
    let world = world_of_three_with_a_liar(Conduct::Unreachable).await;
    for _ in 0..100 {
        assert_not_fooled(&world).await;
        wait(2).await;
    }

    world.set_conduct(&[2], Conduct::Answers);
    world.until_whole(0).await;
    check_ledger(&world, 0, 30).await;
}

#[tokio::test(start_paused = true)]
async fn a_sole_copy_of_a_final_proof_whose_parts_are_gone_is_taken_only_if_it_is_true() {
    let (mut world, batch) = (World::of(3).await, Batch::prove(0));
    batch.vet(&world, &[0, 1, 2]).await;
    world.commit(batch.finality());
    wait(2 * RETENTION).await;
    world.set_conduct(&[2], Conduct::Unreachable);
    world.set_conduct(&[1], Conduct::GarblesFinalProofs);
    world.wipe(0).await;
    wait(120).await;
    assert!(world.node(0).final_proof(batch.id).await.is_err(), "the liar was believed");

    world.set_conduct(&[1], Conduct::Answers);
    world.until_whole(0).await;
    batch.check_on(&world, 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_only_one_peer_takes_its_word() {
    let mut world = World::of(2).await;
    commit_payments(&mut world, 0..30);
    world.set_conduct(&[1], Conduct::Unreachable);
    world.wipe(0).await;
    // Between two rounds of repair.
    tokio::time::sleep(Duration::from_millis(250)).await;
    world.set_conduct(&[1], Conduct::Answers);
    check_ledger(&world, 0, 30).await;
    assert_ne!(world.node(0).health().missing_chapters, 0);
}
