//! A replica that differs from the majority stops and says why, and nobody else does.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{Amount, Announcement, BootId, Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::Key;
use coppice_protocol::log::{Head, Record, Segment};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::network::Tamper;
use crate::stage::{Stage, key};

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

#[tokio::test(start_paused = true)]
async fn a_replica_that_misses_a_payment_stops() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let order = Order { nonce: 2, instruction: Instruction::Unbond(Amount(1)) };
    let request = stage.sign(&stage.hire("prover", 1).await, order);
    let victim = stage.follower();
    stage.tamper(victim, Arc::new(Rot(Lane::Log, request.payload.clone())));
    stage.nodes[stage.leader()].writes.send(request).await.unwrap();
    let why = last_words(&stage, victim).await;
    assert!(why.contains("the events up to log entry"), "{why}");
}

/// A damaged segment stops its whole stream, and a stream of readings is soon missed. So the request
/// travels in the only segment of a newcomer that never starts.
#[tokio::test(start_paused = true)]
async fn a_replica_whose_state_differs_in_silence_stops() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let systems = vec![coppice_proof::StandIn::NAME.parse().unwrap()];
    let announcement = Announcement { serial: 2, slots: 2, systems, machine: None, instance: 0 };
    let request = stage.sign(&stage.hire("prover", 1).await, announcement);
    stage.agree_by(&[0, 1], &[0, 1, 2, 3]).await;
    let (victim, leader) = (stage.follower(), &stage.nodes[stage.leader()]);
    stage.tamper(victim, Arc::new(Rot(Lane::Log, request.payload.clone())));
    let (network, records) = (leader.genesis().id(), [Record::Request(request).encode()]);
    let (segment, _) = Segment::sign(&key(3), network, BootId(0), Head::default(), &records);
    leader.propose(segment).await.unwrap();
    let why = last_words(&stage, victim).await;
    assert!(why.contains("the state after log entry"), "{why}");
}

/// A follower misses so much that it gets a snapshot, in which `damaged` does not survive.
async fn catch_up_by_snapshot(damaged: Address) -> (Stage, usize) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (victim, leader) = (stage.follower(), &stage.nodes[stage.leader()]);
    stage.tamper(victim, Arc::new(Deaf));
    let instruction = Instruction::Authorize(Some(HOT_KEY));
    leader.writes.send(stage.sign(&stage.operator, Order { nonce: 2, instruction })).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    stage.tamper(victim, Arc::new(Rot(Lane::Bulk, damaged.as_bytes().to_vec().into())));
    (stage, victim)
}

const HOT_KEY: Address = Address([7; 20]);

#[tokio::test(start_paused = true)]
async fn a_replica_that_takes_up_a_bad_snapshot_stops() {
    let (stage, victim) = catch_up_by_snapshot(HOT_KEY).await;
    let why = last_words(&stage, victim).await;
    assert!(why.contains("the state after log entry"), "{why}");
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_takes_up_a_good_snapshot_serves() {
    let (stage, _) = catch_up_by_snapshot(Key::from_seed(b"nobody").address()).await;
    sleep(Duration::from_secs(30)).await;
    assert!(stage.nodes.iter().all(|node| node.status().ready));
}
