//! Every size of cluster does the main job, and each of its nodes gives the same answers.

use coppice_testbed::Cluster;

use crate::world::World;

async fn proves_batches(size: usize, depth: u8) {
    let cluster = Cluster::start(size).await;
    let mut world = World::new(&cluster, depth).await;
    world.hire(&cluster, 4).await;
    world.submit().await;
    world.submit().await;
    for node in 0..size {
        world.audit(&cluster.client_of(node)).await;
    }
}

#[tokio::test]
async fn one_coordinator() {
    proves_batches(1, 3).await;
}

#[tokio::test]
async fn three_coordinators() {
    proves_batches(3, 3).await;
}

#[tokio::test]
async fn five_coordinators_and_a_full_tree() {
    proves_batches(5, 8).await;
}

#[tokio::test]
async fn seven_coordinators() {
    proves_batches(7, 3).await;
}
