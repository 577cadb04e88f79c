//! When receipts are logged, and what they cost.

use std::time::Duration;

use coppice_coordinator::machine::Lane;
use coppice_market::{Assignment, Market};
use coppice_proof::Digest;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::guises::guise;
use crate::network::Manner;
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
async fn a_slow_check_costs_the_log_one_receipt_from_each_holder() {
    let quick = log_bytes_per_proof(Duration::ZERO).await;
    let slow = log_bytes_per_proof(Duration::from_millis(300)).await;
    println!("{quick} bytes a proof with quick checks, and {slow} with slow ones");
    // Three receipts go to two followers each, and two of them to the leader first.
    let receipt_bytes = (slow - quick) / 8;
    assert!((100..400).contains(&receipt_bytes), "{quick}, {slow}");
}

/// The links are narrow, so groups go out slowly, and a burst of proofs waits at its gateway through a reading.
#[tokio::test(start_paused = true)]
async fn a_watermark_waits_for_the_uploads_in_its_gateway_s_queue() {
    let stage = &Stage::new(3, 8, |_| {}).await;
    let (prover, leases) = &stage.lease_leaves("prover").await;
    (0..3).for_each(|node| stage.behave(node, Manner::Narrow));
    let (node, own) = (&stage.nodes[0], stage.nodes[0].address());
    let deliver = async |held: &Assignment| {
        let upload = guise(stage, prover, held, 0);
        let request = Digest::of(&upload.request.payload);
        let sent_at = node.inspect(|market, _| market.lease_time());
        let is_true = |market: &Market, _| {
            market.coordinator(own).unwrap().workload.cleared_until <= sent_at
                || market.received_at(own, held.lease, request).is_some()
                || market.expiry(held.lease).is_none()
        };
        let watch = async {
            while node.inspect(is_true) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            _ = node.writes.deliver(upload) => {}
            () = watch => panic!("the watermark has passed a proof that has no receipt"),
        }
    };
    let bursts = leases.chunks(128).zip(0..).map(async |(burst, place)| {
        sleep(Duration::from_millis(50) * place).await;
        join_all(burst.iter().map(deliver)).await
    });
    let _ = timeout(Duration::from_secs(2), join_all(bursts)).await;
}
