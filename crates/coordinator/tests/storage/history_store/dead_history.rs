//! Nothing from before a snapshot is served until the chain has vouched for it.

use std::time::Duration;

use coppice_market::{Amount, Entry, Event};
use tokio::time::sleep;

use super::scene::{PAYMENTS_PER_ROUND, Scene};
use crate::lineage::back_up;
use crate::story::{Batch, payment};
use crate::world::{Conduct, wait};

/// The first node is down. Its disk has other payments, and another third batch, than the log.
async fn with_a_dead_disk(stores: usize) -> Scene {
    let mut scene = Scene::of(3, stores, 2).await;
    let (world, dead) = (&mut scene.world, Batch::prove_from(2, 99));
    let (entries, backups) = back_up(world).await;
    for serial in 2 * PAYMENTS_PER_ROUND..4 * PAYMENTS_PER_ROUND {
        world.commit(vec![Event::Entry(Entry { amount: Amount(7), ..payment(serial) })]);
    }
    dead.vet(world, &[0, 1, 2]).await;
    world.commit(dead.finality());
    wait(10).await;
    back_up(world).await;
    for node in 0..3 {
        world.cut_power(node).await;
    }
    world.roll_back(entries);
    for node in [1, 2] {
        world.disks[node] = backups[node].clone();
        world.restart(node).await;
    }
    scene.grow(30).await;
    scene
}

#[tokio::test(start_paused = true)]
async fn a_dead_history_is_served_at_no_moment_after_the_snapshot() {
    for stores in [0, 3] {
        let mut scene = with_a_dead_disk(stores).await;
        scene.world.set_conduct(&[1, 2], Conduct::Unreachable);
        for _ in 0..2 {
            scene.world.cut_power(0).await;
            scene.world.start(0).await;
            scene.world.install_snapshot(0);
            scene.refusals(0).await;
            wait(5).await;
            scene.world.node(0).flush().await.unwrap();
        }
        scene.world.set_conduct(&[1, 2], Conduct::Answers);
        for _ in 0..200 {
            scene.refusals_on(&scene.world.node(0), 2).await;
            sleep(Duration::from_millis(100)).await;
        }
        scene.check_alone(0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_final_proof_of_a_dead_history_is_sealed_beside_true_pages() {
    let mut scene = with_a_dead_disk(3).await;
    scene.world.set_conduct(&[1, 2], Conduct::Unreachable);
    scene.world.start(0).await;
    scene.world.install_snapshot(0);
    scene.world.set_conduct(&[1, 2], Conduct::Answers);
    scene.check_alone(0).await;
    scene.world.wipe(0).await;
    scene.check_alone(0).await;
}
