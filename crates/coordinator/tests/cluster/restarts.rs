//! Nodes die and come back, with their disks or without, and no answer changes.

use coppice_testbed::{Cluster, eventually};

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
    (0..3).for_each(|node| cluster.config(node).watermark = false);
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

#[tokio::test]
async fn restarted_processes_serve_while_a_minority_is_dead() {
    let mut cluster = Cluster::start(5).await;
    let mut world = World::new(&cluster, 4).await;
    world.hire(&cluster, 4).await;
    let leader = cluster.leader().await;
    let [first, second, third] = [1, 2, 3].map(|place| (leader + place) % 5);
    cluster.kill(first);
    world.submit().await;
    [second, third].into_iter().for_each(|node| cluster.kill(node));
    [second, third].into_iter().for_each(|node| cluster.restart(node));
    world.prove().await;

    cluster.kill(second);
    cluster.stop(third);
    cluster.restart(third);
    world.prove().await;
    world.audit(&cluster.client_of(third)).await;
}

/// The watermark speaks only for the log.
#[tokio::test]
async fn a_node_with_a_current_log_still_repairs_its_blobs_and_history() {
    let mut cluster = Cluster::start(3).await;
    let mut world = World::new(&cluster, 4).await;
    cluster.kill(0);
    world.submit().await;
    cluster.kill(1);
    for part in ["blobs", "history"] {
        std::fs::remove_dir_all(cluster.config(1).data_dir.join(part)).unwrap();
    }
    cluster.restart(1);
    cluster.whole(1).await;

    cluster.restart(0);
    cluster.ready().await;
    cluster.kill(2);
    world.hire(&cluster, 2).await;
    world.audit(&cluster.client_of(1)).await;
}

#[tokio::test]
async fn with_the_watermark_off_a_restart_waits_for_every_member() {
    let mut cluster = Cluster::start(3).await;
    [0, 1].into_iter().for_each(|node| cluster.kill(node));
    cluster.config(1).watermark = false;
    cluster.restart(1);
    let waits = async || {
        let members = cluster.client_of(1).cluster().await.ok()?.members;
        members.into_iter().find_map(|it| it.catching_up.filter(|it| it.starts_with("waiting")))
    };
    eventually("node 1 to wait for node 0", waits).await;
    cluster.restart(0);
    cluster.ready().await;
}

#[tokio::test]
async fn four_rebooted_nodes_of_five_serve_if_the_genesis_allows_for_one_old_disk() {
    let builder = Cluster::builder(5).genesis(|genesis| genesis.old_disks = Some(1));
    let mut cluster = builder.config(|config| config.watermark = false).start().await;
    let mut world = World::new(&cluster, 4).await;
    world.submit().await;
    (0..4).for_each(|node| cluster.kill(node));
    cluster.wipe(4);
    (1..5).for_each(|node| cluster.restart(node));
    cluster.ready().await;
    world.hire(&cluster, 2).await;
    world.audit(&cluster.client_of(4)).await;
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

    // Now nothing can be checked or committed without it.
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
