//! Every node is under attack, and batches go final all the same, with nobody slashed.
//!
//! These are a program of their own, because a flood takes the CPU from whatever runs beside it.

#![cfg(test)]

#[path = "../cluster/world.rs"]
mod world;

use std::fs;
use std::path::Path;

use coppice_coordinator::Limits;
use coppice_testbed::{Attack, Cluster, Flood, JUNK, eventually};

use crate::world::World;

const NODES: usize = 3;
/// Low enough for a test to reach.
const LIMITS: Limits =
    Limits { connections: 80, strangers: 64, stranger_memory: 16 << 20, regular_memory: 64 << 20 };

/// Gives the flood, still raging, once a batch has been proved under it by old provers and a new.
async fn withstand(attack: Attack, attackers: usize) -> (Flood, Cluster) {
    let mut cluster = Cluster::builder(NODES).config(|config| config.limits = LIMITS).start().await;
    let mut world = World::new(&cluster, 3).await;
    let flood = prove_under(attack, attackers, &mut cluster, &mut world).await;
    (flood, cluster)
}

/// The same with long proofs, and a worker beside each node that is under attack too.
async fn workers_withstand(attack: Attack, attackers: usize) {
    assert!(attack.strikes_workers());
    let mut cluster = Cluster::builder(NODES).config(|config| config.limits = LIMITS).start().await;
    for node in 0..NODES {
        cluster.add_worker(node).await;
    }
    let mut world = World::with_proofs_of(&cluster, 3, 100_000).await;
    let _flood = prove_under(attack, attackers, &mut cluster, &mut world).await;
    assert!((0..NODES).all(|worker| !holds_junk(&cluster.worker_config(worker).data_dir)));
}

async fn prove_under(
    attack: Attack,
    attackers: usize,
    cluster: &mut Cluster,
    world: &mut World,
) -> Flood {
    world.hire(cluster, 2).await;
    world.prove().await;

    let flood = Flood::start(cluster, attack, attackers).await;
    let rages = async || (flood.blows() >= (NODES * attackers) as u64).then_some(());
    world.keeps_proving(eventually("the flood to rise", rages)).await;
    world.prove().await;
    world.dismiss().await;
    world.hire(cluster, 1).await;
    world.prove().await;
    world.audit(&cluster.client()).await;

    assert!((0..NODES).all(|node| !holds_junk(&cluster.config(node).data_dir)));
    flood
}

async fn withstand_and_cut_off(attack: Attack, attackers: usize) {
    let (flood, _cluster) = withstand(attack, attackers).await;
    eventually("an attacker to be cut off", async || (flood.cut_offs() > 0).then_some(())).await;
}

fn holds_junk(path: &Path) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| holds_junk(&entry.path())),
        Err(_) => fs::read(path).unwrap_or_default().chunks_exact(32).any(|it| it == [JUNK; 32]),
    }
}

#[tokio::test]
async fn more_squatters_than_there_are_seats() {
    withstand_and_cut_off(Attack::Squat, LIMITS.connections + 10).await;
}

#[tokio::test]
async fn handshakes_without_end() {
    withstand(Attack::Churn, 8).await;
}

#[tokio::test]
async fn junk_on_the_peer_port() {
    withstand_and_cut_off(Attack::PeerJunk, 4).await;
}

#[tokio::test]
async fn pings_without_end() {
    withstand(Attack::Pings, 4).await;
}

#[tokio::test]
async fn calls_that_are_reset_at_once() {
    withstand(Attack::Resets, 4).await;
}

#[tokio::test]
async fn calls_that_come_a_byte_at_a_time() {
    withstand_and_cut_off(Attack::Slowloris, 16).await;
}

#[tokio::test]
async fn readers_that_never_read() {
    withstand_and_cut_off(Attack::DeafReader, 4).await;
}

#[tokio::test]
async fn huge_messages_that_nobody_asked_for() {
    withstand(Attack::HugeMessages, 4).await;
}

#[tokio::test]
async fn provers_with_free_keys() {
    withstand(Attack::FreeKeys, 4).await;
}

#[tokio::test]
async fn a_run_on_the_faucet() {
    withstand(Attack::Faucet, 2).await;
}

#[tokio::test]
async fn a_valid_order_replayed() {
    withstand(Attack::Replay, 4).await;
}

#[tokio::test]
async fn announcements_without_end_from_one_stake() {
    withstand(Attack::StakedSpam, 12).await;
}

#[tokio::test]
async fn stream_calls_without_end() {
    withstand(Attack::StreamCalls, 4).await;
}

/// Eight of the largest batches once took all of a gateway's room, with a byte of each sent.
#[tokio::test]
async fn batches_that_are_promised_and_trickled() {
    withstand_and_cut_off(Attack::Hoard, 12).await;
}

#[tokio::test]
async fn headers_that_never_end() {
    withstand_and_cut_off(Attack::SlowHeaders, 16).await;
}

#[tokio::test]
async fn json_without_end() {
    withstand(Attack::Scrape, 4).await;
}

#[tokio::test]
async fn the_ledger_followed_from_its_start_again_and_again() {
    withstand(Attack::Rewind, 4).await;
}

#[tokio::test]
async fn batches_that_cannot_be_paid_for() {
    withstand(Attack::Unpaid, 4).await;
}

/// These once counted as empty, so one stake could hold gigabytes.
#[tokio::test]
async fn long_messages_left_unended_on_work_streams() {
    withstand_and_cut_off(Attack::Bloat, 1).await;
}

#[tokio::test]
async fn on_workers_too_squatters() {
    workers_withstand(Attack::Squat, LIMITS.connections + 10).await;
}

#[tokio::test]
async fn on_workers_too_handshakes() {
    workers_withstand(Attack::Churn, 8).await;
}

#[tokio::test]
async fn on_workers_too_pings() {
    workers_withstand(Attack::Pings, 4).await;
}

#[tokio::test]
async fn on_workers_too_resets() {
    workers_withstand(Attack::Resets, 4).await;
}

#[tokio::test]
async fn on_workers_too_slow_calls() {
    workers_withstand(Attack::Slowloris, 16).await;
}

#[tokio::test]
async fn on_workers_too_slow_headers() {
    workers_withstand(Attack::SlowHeaders, 16).await;
}

#[tokio::test]
async fn on_workers_too_scraping() {
    workers_withstand(Attack::Scrape, 4).await;
}

#[tokio::test]
async fn on_workers_too_huge_messages() {
    workers_withstand(Attack::HugeMessages, 4).await;
}

#[tokio::test]
async fn on_workers_too_junk_from_one_stake() {
    workers_withstand(Attack::StakedJunk, 2).await;
}
