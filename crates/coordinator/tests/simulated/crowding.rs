//! Batches that nobody pays for keep no proof out of a gateway.

use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{Instruction, Registration};
use coppice_proof::{BatchId, Sequence};
use coppice_protocol::Key;
use futures::future::join_all;
use futures::stream;
use tokio::time::timeout;

use crate::network::Manner;
use crate::stage::{Stage, batch_of, first_batch, proof_for};
use crate::vetting::has_won;

const MIB: u64 = 1 << 20;

/// A new operator, and the first batch of its new rollup.
async fn operator(stage: &Stage, name: &str) -> (Key, BatchId) {
    let (key, name) = (Key::from_seed(name.as_bytes()), name.parse().unwrap());
    let kestrel = stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().registration;
    stage.open_account(&key, Instruction::Register(Registration { name, ..kestrel })).await;
    (key, BatchId::new(name, Sequence(0)))
}

fn bulk_bytes(stage: &Stage) -> u64 {
    stage.network.traffic().get(&Lane::Bulk).map_or(0, |(_, bytes)| *bytes as u64)
}

#[tokio::test(start_paused = true)]
async fn a_proof_gets_in_while_batches_fill_their_room() {
    let stage = Stage::new(2, 0, |rules| rules.storage_price.0 = 0).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let mut operators = Vec::new();
    for number in 0..9 {
        operators.push(operator(&stage, &format!("junk-{number}")).await);
    }
    // Batches wait in their queue for as long as this thread's clock stands still.
    let data = batch_of(64 * MIB, 7);
    let submit = |(key, batch): &(Key, BatchId)| {
        let request = stage.sign(key, stage.submission(*batch, &data));
        stage.nodes[0].writes.submit_batch(request, stream::iter([Ok(data.clone())]))
    };
    let mut batches = Vec::from_iter(operators.iter().map(submit).map(Box::pin));
    let mut answers = Vec::new();
    for batch in &mut batches {
        answers.push(futures::poll!(batch));
    }
    assert_eq!(answers.iter().filter(|answer| answer.is_pending()).count(), 8, "the room is full");
    let delivery = stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0]));
    let answer = futures::poll!(Box::pin(delivery));
    assert!(answer.is_pending(), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_batch_go_round_one_at_a_time() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let data = batch_of(MIB, 7);
    let request = stage.sign(&stage.operator, stage.submission(first_batch(), &data));
    let copy =
        |_| stage.nodes[0].writes.submit_batch(request.clone(), stream::iter([Ok(data.clone())]));
    stage.network.traffic();
    [1, 2].into_iter().for_each(|node| stage.behave(node, Manner::Frozen));
    assert!(timeout(Duration::from_secs(1), join_all((0..8).map(copy))).await.is_err());
    assert_eq!(bulk_bytes(&stage) / MIB, 2, "one copy to each of two peers");
}

#[tokio::test(start_paused = true)]
async fn a_long_batch_that_cannot_be_proved_goes_no_further_than_its_gateway() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let (key, batch) = operator(&stage, "junk").await;
    stage.network.traffic();
    let refusal = stage.submit_as(batch, &key, Bytes::from(vec![0xff; MIB as usize])).await;
    assert!(!refusal.unwrap_err().retryable);
    assert_eq!(bulk_bytes(&stage) / MIB, 0);
    assert!(has_won(&stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await));
}
