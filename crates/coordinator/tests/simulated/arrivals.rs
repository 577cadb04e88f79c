//! What arrivals cost.

use std::time::Duration;

use coppice_coordinator::machine::Lane;
use futures::future::join_all;
use tokio::time::sleep;

use crate::stage::{Stage, proof_for};
use crate::vetting::has_won;

/// The bytes that the log sends for each of 64 proofs, among three nodes whose checks take `check_time`.
async fn log_bytes_per_proof(check_time: Duration) -> usize {
    let stage = &Stage::with_checks_of(check_time, 3, 6, |_| {}).await;
    let (prover, leases) = &stage.lease_leaves("prover").await;
    stage.network.traffic();
    let sent = leases.iter().map(|held| stage.deliver(0, prover, held.lease, proof_for(held)));
    let (answers, ()) = tokio::join!(join_all(sent), sleep(Duration::from_secs(25)));
    assert!(answers.iter().all(has_won));
    stage.network.traffic()[&Lane::Log].1 / leases.len()
}

#[tokio::test(start_paused = true)]
async fn a_slow_check_costs_the_log_one_arrival_from_each_holder() {
    let quick = log_bytes_per_proof(Duration::ZERO).await;
    let slow = log_bytes_per_proof(Duration::from_millis(300)).await;
    println!("{quick} bytes a proof with quick checks, and {slow} with slow ones");
    // Three arrivals go to two followers each, and two of them to the leader first.
    let arrival_bytes = (slow - quick) / 8;
    assert!((100..400).contains(&arrival_bytes), "{quick}, {slow}");
}
