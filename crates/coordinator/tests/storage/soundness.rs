//! A node says that it is repairing for what it has lost or cannot get, and not for what is on its way.

use std::time::Duration;

use coppice_market::Blob;
use tokio::time::{Instant, sleep};

use crate::story::{Batch, noise};
use crate::world::{Conduct, World, wait, while_not};

const GLANCE: Duration = Duration::from_millis(100);

async fn whole(nodes: usize) -> World {
    let world = World::of(nodes).await;
    for node in 0..nodes {
        world.until_whole(node).await;
    }
    world
}

/// How long node 0 takes to say that it lacks something.
async fn time_to_report(world: &World) -> Duration {
    let began = Instant::now();
    while_not(|| !world.node(0).health().is_whole()).await;
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn sound_nodes_stay_whole_beside_a_silent_one() {
    let mut world = whole(3).await;
    world.set_conduct(&[2], Conduct::Frozen);
    // So a poll of node 0 always finds that its live peer lacks the latest.
    world.disks[1].with(|disk| disk.sync_delay = GLANCE);
    for sequence in 0..200 {
        let batch = Batch::prove(sequence);
        batch.vet(&world, &[0, 1]).await;
        world.commit(batch.finality());
        for health in [0, 1].map(|node| world.node(node).health()) {
            assert!(health.is_whole(), "a sound node lacks {health}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_fetches_what_the_majority_accepted_without_it_stays_whole() {
    let (world, mut needed) = (whole(3).await, Vec::new());
    world.set_conduct(&[1, 2], Conduct::Trickles);
    for seed in 0..5 {
        needed.push(world.vet(&[1], &noise(seed, 15_000)).await);
        world.need(&needed);
        for _ in 0..90 {
            sleep(GLANCE).await;
            assert!(world.node(0).health().is_whole(), "it lacks {}", world.node(0).health());
        }
    }
    assert!(world.blob_bytes(0) >= 5 * 15_000);
}

#[tokio::test(start_paused = true)]
async fn what_cannot_be_got_is_reported_at_the_second_survey_and_what_never_arrives_at_the_sixth() {
    let world = whole(3).await;
    world.need(&[Blob::of(b"nowhere")]);
    assert!(time_to_report(&world).await <= Duration::from_secs(4) + GLANCE);

    let mut world = whole(3).await;
    world.commit(Batch::prove(0).finality());
    assert!(time_to_report(&world).await <= Duration::from_secs(4) + GLANCE);

    let world = whole(3).await;
    world.set_conduct(&[1, 2], Conduct::Trickles);
    world.need(&[world.vet(&[1], &noise(0, 1_000_000)).await]);
    assert!(time_to_report(&world).await <= Duration::from_secs(12) + GLANCE);
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_has_been_here_is_reported_at_the_second_survey_while_it_is_fetched() {
    let mut world = whole(3).await;
    let blob = world.vet(&[0, 1], &noise(0, 100_000)).await;
    world.need(&[blob]);
    world.restart(0).await;
    world.until_whole(0).await;
    wait(5).await;

    world.set_conduct(&[1, 2], Conduct::Trickles);
    world.disks[0].with(|disk| disk.flip(30_000));
    let node = world.node(0);
    tokio::spawn(async move { node.read(blob).await });
    assert!(time_to_report(&world).await <= Duration::from_secs(4) + GLANCE);
}
