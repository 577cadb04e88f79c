//! A replica that differs from the majority stops and says why, and nobody else does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{Amount, Announcement, Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::{Action, Key};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::network::Tamper;
use crate::stage::Stage;

/// Damages some bytes wherever they occur in one lane, as bad memory might.
struct Rot(Lane, Bytes);

impl Tamper for Rot {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        let mut message = message.to_vec();
        let place = message.windows(self.1.len()).position(|window| window == self.1);
        if let Some(place) = place.filter(|_| lane == self.0) {
            message[place + self.1.len() - 1] ^= 1;
        }
        Some(message.into())
    }
}

/// Keeps the log from a node, so that it will need a snapshot.
struct Deaf;

impl Tamper for Deaf {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        (lane != Lane::Log && lane != Lane::Bulk).then_some(message)
    }
}

/// Why `victim` stops. It must be the only one that does.
async fn last_words(stage: &Stage, victim: usize) -> String {
    let failure = timeout(Duration::from_secs(15), stage.nodes[victim].failed()).await.unwrap();
    assert!(stage.nodes[victim].reads.market().await.is_err());
    sleep(Duration::from_secs(15)).await;
    for (number, node) in stage.nodes.iter().enumerate() {
        assert_eq!(node.status().ready, number != victim);
        assert_eq!(node.failed().now_or_never().is_some(), number == victim);
    }
    failure.to_string()
}

/// Has one follower skip a request that the others apply.
async fn mishear(action: impl Into<Action>) -> String {
    let stage = Stage::new(3, 0, |_| {}).await;
    let request = stage.sign(&stage.hire("prover", 1).await, action);
    let victim = stage.follower();
    stage.tamper(victim, Arc::new(Rot(Lane::Log, request.payload.clone())));
    stage.nodes[stage.leader()].writes.send(request).await.unwrap();
    last_words(&stage, victim).await
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_misses_a_payment_stops() {
    let why =
        mishear(Order { nonce: 2, id: None, instruction: Instruction::Unbond(Amount(1)) }).await;
    assert!(why.contains("the events up to log entry"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_state_differs_in_silence_stops() {
    let systems = vec![coppice_proof::StandIn::NAME.parse().unwrap()];
    let why =
        mishear(Announcement { serial: 2, slots: 2, systems, machine: None, instance: 0 }).await;
    assert!(why.contains("the events up to log entry"), "{why}");
}

/// Asks `victim` for the operator's account until it stops, and demands that no answer is wrong.
async fn assert_it_never_misstates_the_hot_key(stage: &Stage, victim: usize) {
    while stage.nodes[victim].failed().now_or_never().is_none() {
        if let Ok(account) = stage.nodes[victim].reads.account(stage.operator.address()).await {
            assert_eq!(account.hot_key, Some(HOT_KEY));
        }
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_has_skipped_a_damaged_record_answers_no_read() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (victim, instruction) = (stage.follower(), Instruction::Authorize(Some(HOT_KEY)));
    let request = stage.sign(&stage.operator, Order { nonce: 2, id: None, instruction });
    stage.tamper(victim, Arc::new(Rot(Lane::Log, request.payload.clone())));
    stage.nodes[stage.leader()].writes.send(request).await.unwrap();
    assert_it_never_misstates_the_hot_key(&stage, victim).await;
}

/// A follower misses so much that it gets a snapshot, in which `damaged` does not survive.
async fn catch_up_by_snapshot(damaged: Address) -> (Stage, usize) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (victim, leader) = (stage.follower(), &stage.nodes[stage.leader()]);
    stage.tamper(victim, Arc::new(Deaf));
    let instruction = Instruction::Authorize(Some(HOT_KEY));
    leader
        .writes
        .send(stage.sign(&stage.operator, Order { nonce: 2, id: None, instruction }))
        .await
        .unwrap();
    sleep(Duration::from_secs(600)).await;
    stage.tamper(victim, Arc::new(Rot(Lane::Bulk, damaged.as_bytes().to_vec().into())));
    (stage, victim)
}

const HOT_KEY: Address = Address([7; 20]);

#[tokio::test(start_paused = true)]
async fn a_replica_that_takes_up_a_bad_snapshot_stops() {
    let (stage, victim) = catch_up_by_snapshot(HOT_KEY).await;
    let (why, ()) = tokio::join!(
        last_words(&stage, victim),
        assert_it_never_misstates_the_hot_key(&stage, victim)
    );
    assert!(why.contains("the state after log entry"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_takes_up_a_good_snapshot_serves() {
    let (stage, _) = catch_up_by_snapshot(Key::from_seed(b"nobody").address()).await;
    sleep(Duration::from_secs(30)).await;
    assert!(stage.nodes.iter().all(|node| node.status().ready));
}
