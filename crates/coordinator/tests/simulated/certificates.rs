//! Which batches the members sign while abandons race finality, and what they charge for it.

use std::sync::Arc;
use std::time::Duration;

use coppice_client::Client;
use coppice_market::{Abandon, Amount, BatchRecord, Instruction, Receipt};
use coppice_proof::{BatchId, Epoch, StandInSettings, Work};
use coppice_protocol::{BatchSignature, FinalityQuery};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::daemon::Line;
use crate::stage::{Stage, first_batch, key, member, proof_for, transactions};

const RACES: u64 = 1_000;
/// An abandon is sent up to so many milliseconds after the proof.
const LATEST_ABANDON: u64 = 20;

async fn end_at(
    stage: &Stage,
    node: usize,
    batch: BatchId,
) -> (BatchRecord, Option<BatchSignature>) {
    let query = FinalityQuery { batch: batch.into(), with_proof: false, with_signature: true };
    let mut watch = stage.nodes[node].reads.watch_finality(query);
    loop {
        if let Some(end) = watch.next().await.unwrap() {
            return end;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn of_a_thousand_abandons_raced_against_finality_none_leaves_a_signature() {
    let stage = Stage::with_short_proofs(3, 0, |_| {}).await;
    let mut terms = stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().registration;
    terms.name = "raced".parse().unwrap();
    terms.profile = StandInSettings::new(Work(100), Work(100)).profile(terms.profile.depth);
    let (mut batch, operator) = (BatchId { rollup: terms.name, ..first_batch() }, key(100));
    stage.open_account(&operator, Instruction::Register(terms)).await;
    let prover = stage.hire("prover", 1).await;

    let (mut finals, mut proved_and_abandoned) = (0, 0);
    for race in 0..RACES {
        stage.submit_as(batch, &operator, transactions().bytes().clone()).await.unwrap();
        let held = stage.lease_offers(&prover).await.pop().unwrap();
        let abandon = async {
            sleep(Duration::from_millis(race % LATEST_ABANDON)).await;
            let BatchId { rollup, sequence: from, epoch } = batch;
            let request = stage.sign(&operator, Abandon { rollup, from, epoch, data: None });
            stage.nodes[1].writes.send(request).await
        };
        let (ends, abandoned, delivered) = tokio::join!(
            join_all((0..3).map(|node| end_at(&stage, node, batch))),
            abandon,
            stage.deliver(0, &prover, held.lease, proof_for(&held)),
        );
        delivered.unwrap();
        for (record, signature) in &ends {
            assert_eq!(record.finality.is_some(), abandoned.is_err(), "{abandoned:?}");
            assert_eq!(signature.is_some(), abandoned.is_err(), "{record:?}");
        }
        match abandoned {
            Ok(Receipt::Abandoned(receipt)) => {
                proved_and_abandoned += u64::from(receipt.reserved == Amount::ZERO);
                batch.epoch = Epoch(batch.epoch.0 + 1);
            }
            Ok(other) => panic!("{other:?}"),
            Err(_) => (finals, batch.sequence) = (finals + 1, batch.sequence.next()),
        }
    }
    println!("{finals} were final, and {proved_and_abandoned} were abandoned after their proof");
    assert!(finals > 0 && proved_and_abandoned > 0, "the abandons miss the moment of finality");
}

/// The clock is simulated, so the time is only that for which a stranger's budget holds its calls back.
#[tokio::test(start_paused = true)]
async fn a_signature_is_charged_for() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();
    let line = Arc::new(Line::to(&stage, Duration::ZERO));
    let client = Client::builder([member(0).rpc_url]).dialer(line).build().unwrap();
    let time_for_many = async |with_signature| {
        let start = Instant::now();
        for _ in 0..3_000 {
            match with_signature {
                true => _ = client.certificate(first_batch()).await.unwrap(),
                false => _ = client.wait_final(first_batch()).await.unwrap(),
            }
        }
        start.elapsed()
    };
    // The first calls use up what the budget has saved.
    time_for_many(false).await;
    let (plain, signed) = (time_for_many(false).await, time_for_many(true).await);
    println!("{signed:?} with signatures, and {plain:?} without");
    assert!(signed > plain.mul_f64(1.5));
}
