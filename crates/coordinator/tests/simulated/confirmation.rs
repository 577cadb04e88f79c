//! Answers wait for a majority's confirmation. That must hang no client, and has a limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::Node;
use coppice_coordinator::machine::Lane;
use coppice_market::Instruction;
use coppice_proof::Address;
use coppice_testbed::eventually;
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::divergence::{catch_up_by_snapshot, mislead, order};
use crate::network::{CONFIRMATION, Manner, ONE_WAY, Tamper, body, is_pushed_digest};
use crate::stage::Stage;

/// Demands for a quarter of a minute that `node` answers at once, and refuses only while it is not ready.
async fn assert_ready_means_serving(node: &Node) {
    for _ in 0..150 {
        let answer = timeout(Duration::from_secs(1), node.reads.market()).await;
        assert!(answer.expect("a read hung").is_ok() || !node.status().ready);
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_is_not_ready_until_it_serves_from_a_peer_s_snapshot() {
    let (mut stage, late) = catch_up_by_snapshot(Address([9; 20])).await;
    assert_ready_means_serving(&stage.nodes[late]).await;
    assert!(stage.nodes[late].status().ready);

    stage.cut_power(&[late]).await;
    assert_ready_means_serving(&stage.nodes[late]).await;
    assert!(stage.nodes[late].status().ready);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_nobody_confirms_fails_in_the_end() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (leader, mute) = (stage.leader(), stage.follower());
    stage.behave(3 - leader - mute, Manner::CutOff);
    stage.tamper(mute, Arc::new(Mute));
    sleep(Duration::from_secs(1)).await;
    let read = timeout(Duration::from_secs(11), stage.nodes[leader].reads.market()).await;
    assert!(read.expect("a read hung").is_err());
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_answers_nobody_confirms_is_not_ready() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (leader, mute) = (stage.leader(), stage.follower());
    stage.behave(3 - leader - mute, Manner::CutOff);
    stage.tamper(mute, Arc::new(Mute));
    sleep(Duration::from_secs(1)).await;
    assert!(stage.nodes[leader].reads.market().await.is_err());
    assert!(!stage.nodes[leader].status().ready, "it says that it is ready");
}

#[tokio::test(start_paused = true)]
async fn readiness_follows_the_confirmations_though_no_client_calls() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (leader, mute) = (stage.leader(), stage.follower());
    let stays = async |is_ready, seconds| {
        for _ in 0..10 * seconds {
            assert_eq!(stage.nodes[leader].status().ready, is_ready);
            sleep(Duration::from_millis(100)).await;
        }
    };
    stage.behave(3 - leader - mute, Manner::CutOff);
    stays(true, 30).await;
    stage.tamper(mute, Arc::new(Mute));
    stays(true, 9).await;
    sleep(Duration::from_secs(4)).await;
    stays(false, 30).await;
    stage.network.tampers.lock().clear();
    sleep(Duration::from_secs(2)).await;
    stays(true, 30).await;
}

/// Loses every question about an entry, and every subscription.
struct Unasked;

impl Tamper for Unasked {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        const DIGEST: u8 = 4;
        let is_question =
            matches!((message[33], body(&message)), (DIGEST, [0, ..]) | (CONFIRMATION, [1, ..]));
        (!is_question).then_some(message)
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_is_confirmed_though_nobody_is_asked() {
    let stage = Stage::new(5, 0, |_| {}).await;
    (0..5).for_each(|node| stage.tamper(node, Arc::new(Unasked)));
    sleep(Duration::from_secs(1)).await;
    let request = order(&stage, Instruction::Authorize(None));
    stage.nodes[stage.follower()].writes.send(request).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn digests_that_were_lost_are_pushed_again() {
    let stage = Stage::new(3, 0, |_| {}).await;
    (0..3).for_each(|node| stage.tamper(node, Arc::new(Mute)));
    let write = stage.nodes[0].writes.send(order(&stage, Instruction::Authorize(None)));
    let mut write = std::pin::pin!(write);
    assert!(timeout(30 * ONE_WAY, &mut write).await.is_err());
    stage.network.tampers.lock().clear();
    timeout(Duration::from_millis(200), write).await.unwrap().unwrap();
}

/// Confirms nothing, and counts how often it is asked who the members are.
#[derive(Default)]
struct Asked(AtomicUsize);

impl Tamper for Asked {
    fn outgoing(&self, message: Bytes) -> Option<Bytes> {
        Mute.outgoing(message)
    }

    fn answer(&self, lane: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        const STANDING: u8 = 5;
        self.0.fetch_add(usize::from(message[33] == STANDING), Ordering::Relaxed);
        Mute.answer(lane, message, answer)
    }
}

/// A removed key can keep a node in service, by logging its readings.
#[tokio::test(start_paused = true)]
async fn a_node_whose_answers_nobody_confirms_asks_who_the_members_are() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (leader, mute, asked) = (stage.leader(), stage.follower(), Arc::new(Asked::default()));
    stage.behave(3 - leader - mute, Manner::CutOff);
    stage.tamper(mute, asked.clone());
    sleep(Duration::from_secs(15)).await;
    assert!(asked.0.load(Ordering::Relaxed) > 0, "it never asks");
}

/// Nothing else is so short a question with a digest for an answer.
fn is_testimony(message: &Bytes, answer: &Bytes) -> bool {
    body(message).len() < 8 && answer.len() == 33
}

/// Takes the log and confirms nothing, as a node does that has stopped applying it.
pub(crate) struct Mute;

impl Tamper for Mute {
    fn outgoing(&self, message: Bytes) -> Option<Bytes> {
        (!is_pushed_digest(&message)).then_some(message)
    }

    fn answer(&self, _: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        if is_testimony(message, &answer) { Bytes::new() } else { answer }
    }
}

/// Confirms every entry as its `dupe` has it.
struct Flatterer {
    liar: Address,
    dupe: Arc<Node>,
}

impl Tamper for Flatterer {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        // Only the dupe is in reach, and gets its own subscriptions and digests back.
        if message[33] == CONFIRMATION {
            self.dupe.answer_peer(self.liar, message.clone()).now_or_never();
        }
        Some(message)
    }

    fn answer(&self, _: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        let dupe_s = || self.dupe.answer_peer(self.liar, message.clone()).now_or_never()?.ok();
        is_testimony(message, &answer).then(dupe_s).flatten().unwrap_or(answer)
    }
}

/// A limit: to the follower this is just like an honest leader and a third member that is gone for good.
#[tokio::test(start_paused = true)]
async fn a_leader_that_gives_two_halves_different_records_and_confirms_both_is_believed() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (leader, keys) = (stage.leader(), [7, 8].map(|it| Some(Address([it; 20]))));
    let [request, instead] = keys.map(|key| order(&stage, Instruction::Authorize(key)));
    let victim = mislead(&stage, request, instead).await;
    stage.behave(3 - leader - victim, Manner::CutOff);
    let (liar, dupe) = (stage.nodes[leader].address(), stage.nodes[victim].clone());
    stage.tamper(leader, Arc::new(Flatterer { liar, dupe }));

    let account = async || stage.nodes[victim].reads.account(stage.operator.address()).await.ok();
    assert_eq!(eventually("it to serve", account).await.hot_key, keys[1]);
}
