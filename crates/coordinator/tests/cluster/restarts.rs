//! Nodes die and come back, with their disks or without, and no answer changes.

use coppice_testbed::Cluster;

use crate::world::World;

#[tokio::test]
async fn a_lone_coordinator_carries_on_where_it_was_killed() {
    let mut cluster = Cluster::start(1).await;
    let mut world = World::new(&cluster, 4).await;
    world.submit().await;
    cluster.kill(0);
    cluster.restart(0);
    world.hire(&cluster, 2).await;
    world.audit(&cluster.client()).await;
}

#[tokio::test]
async fn batches_finish_while_the_leader_and_a_follower_are_dead() {
    let mut cluster = Cluster::start(5).await;
    let mut world = World::new(&cluster, 5).await;
    world.hire(&cluster, 4).await;
    let leader = cluster.leader().await;
    let dead = [leader, (leader + 1) % 5];
    world.submit().await;
    dead.iter().for_each(|node| cluster.kill(*node));
    world.prove().await;

    dead.iter().for_each(|node| cluster.restart(*node));
    for node in dead {
        world.audit(&cluster.client_of(node)).await;
    }
}

#[tokio::test]
async fn the_whole_cluster_dies_in_the_middle_of_a_batch() {
    let builder = Cluster::builder(3).config(|config| config.snapshot_after_bytes = 8 << 10);
    let mut cluster = builder.start().await;
    let mut world = World::new(&cluster, 5).await;
    world.hire(&cluster, 4).await;
    world.prove().await;
    world.submit().await;
    (0..3).for_each(|node| cluster.kill(node));
    (0..3).for_each(|node| cluster.restart(node));
    world.prove().await;
    for node in 0..3 {
        world.audit(&cluster.client_of(node)).await;
    }
}

#[tokio::test]
async fn a_rolling_restart_disturbs_no_batch() {
    let mut cluster = Cluster::start(3).await;
    let mut world = World::new(&cluster, 5).await;
    world.hire(&cluster, 4).await;
    for node in 0..3 {
        world.submit().await;
        cluster.stop(node);
        cluster.restart(node);
        cluster.ready().await;
    }
    world.audit(&cluster.client()).await;
}

/// Each batch logs several snapshots' worth, so the others compact away what the node missed.
async fn rejoins_by_snapshot(leave: fn(&mut Cluster, usize)) {
    let builder = Cluster::builder(3).config(|config| config.snapshot_after_bytes = 8 << 10);
    let mut cluster = builder.start().await;
    let mut world = World::new(&cluster, 6).await;
    world.hire(&cluster, 4).await;
    world.prove().await;
    leave(&mut cluster, 2);
    for _ in 0..3 {
        world.prove().await;
    }

    cluster.restart(2);
    cluster.ready().await;
    world.audit(&cluster.client_of(2)).await;

    // Now nothing can be vetted or committed without it.
    cluster.kill(0);
    world.prove().await;
    world.audit(&cluster.client_of(2)).await;
}

#[tokio::test]
async fn a_node_that_missed_a_compaction_rejoins_by_snapshot() {
    rejoins_by_snapshot(Cluster::kill).await;
}

#[tokio::test]
async fn a_node_that_lost_its_disk_rejoins_by_snapshot() {
    rejoins_by_snapshot(Cluster::wipe).await;
}
