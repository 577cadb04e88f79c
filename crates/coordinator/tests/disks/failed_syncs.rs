//! One of a lone node's stores fails a sync. The node starts again and goes on, and then reboots.

use std::path::PathBuf;

use coppice_coordinator::rewrite_data_dir;
use coppice_market::{Amount, Instruction};
use coppice_proof::{Address, Position};
use coppice_testbed::{Cluster, eventually};

use crate::{files_in, ledger, page_cache, world::World};

/// A lone node, whose log is soon covered by a snapshot, and its data directory.
async fn lone_node() -> (Cluster, World, PathBuf) {
    let builder = Cluster::builder(1).config(|config| config.snapshot_after_bytes = 1);
    let mut cluster = builder.start().await;
    let world = World::new(&cluster, 1).await;
    // A new journal is 64 MB long until it is opened again.
    cluster.whole(0).await;
    cluster.stop(0);
    cluster.restart(0);
    cluster.whole(0).await;
    let data_dir = cluster.config(0).data_dir.canonicalize().unwrap();
    (cluster, world, data_dir)
}

/// Fails a sync of the files with this `extension`, while a batch is submitted. `meanwhile` is done
/// before the node starts again.
async fn loses_nothing(extension: &'static str, meanwhile: fn(&PathBuf)) {
    let (mut cluster, mut world, data_dir) = lone_node().await;
    let (node, payer) = (cluster.client(), cluster.signer().await);
    page_cache::fail_syncs(&data_dir, extension);
    let (batch, ()) = tokio::join!(world.submit(), async {
        let has_failed = async || page_cache::has_stranded_bytes(&data_dir).then_some(());
        eventually("a failed sync", has_failed).await;
        cluster.kill_even_if_failed(0);
        page_cache::heal(&data_dir);
        meanwhile(&data_dir);
        cluster.restart(0);
    });
    payer.order(Instruction::Transfer { to: Address::ZERO, amount: Amount(1) }).await.unwrap();
    let job = batch.job(Position::leaf(0));
    let (entries, inputs) = (ledger(&node).await, node.inputs(job).await.unwrap());
    cluster.whole(0).await;
    cluster.stop(0);
    assert!(!page_cache::has_stranded_bytes(&data_dir), "it is whole only in the page cache");

    page_cache::reboot(&data_dir);
    cluster.restart(0);
    cluster.whole(0).await;
    assert!(ledger(&node).await.starts_with(&entries));
    assert_eq!(node.inputs(job).await.unwrap(), inputs);
    cluster.stop(0);
    let is_cut_off = |path: &&PathBuf| path.to_string_lossy().contains(".cut/");
    assert_eq!(files_in(&data_dir).iter().find(is_cut_off), None, "the reboot left a hole");
}

#[tokio::test]
async fn a_failed_sync_of_the_log_costs_nothing_at_the_next_reboot() {
    loses_nothing("wal", |_| {}).await;
}

#[tokio::test]
async fn a_failed_sync_of_the_history_costs_nothing_at_the_next_reboot() {
    loses_nothing("jnl", |_| {}).await;
}

#[tokio::test]
async fn a_failed_sync_of_a_blob_costs_nothing_at_the_next_reboot() {
    loses_nothing("segment", |_| {}).await;
}

#[tokio::test]
async fn a_data_directory_can_be_made_durable_without_starting_its_node() {
    for extension in ["wal", "jnl", "segment"] {
        loses_nothing(extension, |data_dir| {
            rewrite_data_dir(data_dir).unwrap();
            assert!(!page_cache::has_stranded_bytes(data_dir));
        })
        .await;
    }
    let (_cluster, _, in_use) = lone_node().await;
    assert!(rewrite_data_dir(&in_use).is_err());
    rewrite_data_dir(tempfile::tempdir().unwrap().path()).unwrap();
}
