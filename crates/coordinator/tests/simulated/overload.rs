//! Heavy load costs time, and neither the leader nor work that has been done.

use std::time::Duration;

use coppice_coordinator::machine::Lane;
use coppice_testbed::eventually;
use tokio::runtime::Builder;
use tokio::time::sleep;

use crate::network::Manner;
use crate::stage::{Stage, proof_for};

#[tokio::test(start_paused = true)]
async fn the_log_and_the_clock_go_on_while_no_heavy_work_gets_a_turn() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let never_run = Builder::new_current_thread().build().unwrap();
    stage.heavy_runtime = never_run.handle().clone();
    stage.cut_power(&[0, 1, 2]).await;

    let all_serve = async || stage.nodes.iter().all(|node| node.status().ready).then_some(());
    eventually("every node to serve", all_serve).await;
    stage.hire("prover", 1).await;
    never_run.shutdown_background();
}

#[tokio::test(start_paused = true)]
async fn verdicts_that_waited_in_a_backlog_are_not_thrown_away() {
    let stage = Stage::new(5, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    (1..5).for_each(|node| stage.behave(node, Manner::Backlogged));
    stage.network.traffic();

    stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();

    assert_eq!(stage.network.traffic()[&Lane::Proofs].0, 4, "the proof went to each peer once");
}

#[tokio::test(start_paused = true)]
async fn a_node_keeps_its_clients_for_as_long_as_a_failover_may_take() {
    let stage = Stage::new(3, 0, |_| {}).await;
    sleep(Duration::from_secs(5)).await;
    let follower = stage.follower();
    stage.behave(follower, Manner::CutOff);

    sleep(Duration::from_secs(2)).await;
    assert!(stage.nodes[follower].status().ready);
    sleep(Duration::from_secs(1)).await;
    assert!(!stage.nodes[follower].status().ready);
}
