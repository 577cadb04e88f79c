//! The keys of removed members are stolen, and offer a forged log to a node that has lost its own.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{Instruction, Membership, Order};
use coppice_protocol::{Key, NetworkId, codec};
use coppice_testbed::{FUNDS, THIEF_TERM, eventually};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::network::{Manner, Tamper};
use crate::stage::{Stage, key};

const VICTIM: usize = 0;

#[derive(Clone, Copy)]
enum Disk {
    Empty,
    /// As it was before the removal.
    Old,
    /// The same, on a machine that has stayed up, and so has a watermark which is ahead of it.
    BehindItsWatermark,
    /// As the last process left it, so that the node need not survey the others.
    Current,
}

#[derive(Clone, Copy, PartialEq)]
enum Victim {
    SawTheRemoval,
    WasCutOff,
}

/// Five founders become `members`. The victim then starts on `disk`, and at first hears only the
/// thieves of the other founders' keys.
async fn attack(members: &[usize], disk: Disk, victim: Victim) {
    let mut stage = Stage::new(5, 0, |_| {}).await;
    let earliest = stage.back_up(VICTIM);
    if matches!(disk, Disk::BehindItsWatermark) {
        stage.hire("prover", 1).await;
    }
    let (backup, founders) = (stage.back_up(VICTIM), stage.nodes[1].reads.local_membership());
    if victim == Victim::WasCutOff {
        stage.behave(VICTIM, Manner::CutOff);
    }
    for &newcomer in members.iter().filter(|node| **node >= 5) {
        stage.start(newcomer).await;
    }
    let removed: Vec<_> = (0..5).filter(|founder| !members.contains(founder)).collect();
    stage.change_members(members, &removed, victim).await;
    let payee = Key::from_seed(b"payee");
    let order = stage.sign(&payee, Order { nonce: 0, id: None, instruction: Instruction::Faucet });
    eventually("a payment", async || stage.nodes[1].writes.send(order.clone()).await.ok()).await;

    let others = &members[1..];
    others.iter().for_each(|node| stage.behave(*node, Manner::CutOff));
    match disk {
        Disk::Empty => stage.swap_disks(VICTIM, None).await,
        Disk::Old => stage.swap_disks(VICTIM, Some(backup)).await,
        Disk::BehindItsWatermark => stage.restart_on(VICTIM, Some(earliest)).await,
        Disk::Current => {
            stage.nodes[VICTIM].stop().await;
            stage.restart_on(VICTIM, Some(stage.back_up(VICTIM))).await
        }
    }
    for thief in removed {
        stage.steal(thief, &[VICTIM], founders.clone()).await;
    }
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        let status = stage.nodes[VICTIM].status();
        assert!(status.leader.is_none() && status.term < THIEF_TERM, "it follows: {status:?}");
    }

    others.iter().for_each(|node| stage.behave(*node, Manner::Sound));
    for &node in members {
        let read = async || stage.nodes[node].reads.account(payee.address()).await.ok();
        assert_eq!(eventually("every member to serve", read).await.balance, FUNDS);
        assert!(stage.nodes[node].status().term < THIEF_TERM);
    }
}

impl Stage {
    /// Returns once those who are `removed` have stopped. If they are a majority of the founders
    /// together with a victim that is cut off, they wait for it, and are stopped by hand.
    async fn change_members(&self, members: &[usize], removed: &[usize], victim: Victim) {
        self.agree_by(&[1, 2, 3], members).await;
        let must_wait = victim == Victim::WasCutOff && removed.len() + 1 >= 3;
        let end_of = |node: &usize| timeout(Duration::from_secs(15), self.nodes[*node].failed());
        for (&node, end) in removed.iter().zip(join_all(removed.iter().map(end_of)).await) {
            let is_dismissed = end.map(|why| why.to_string().contains("has been removed"));
            assert_eq!(is_dismissed.ok(), (!must_wait).then_some(true));
            self.nodes[node].stop().await;
        }
    }

    pub(crate) async fn steal(&self, node: usize, victims: &[usize], membership: Membership) {
        let victims: Vec<_> = victims.iter().map(|victim| key(*victim).address()).collect();
        let network = self.nodes[0].genesis().id();
        self.network.steal(network, key(node).address(), &victims, membership).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_removed_founder_cannot_lead_a_node_on_an_empty_disk() {
    attack(&[0, 1, 2, 3], Disk::Empty, Victim::SawTheRemoval).await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_founder_cannot_lead_a_node_on_an_old_disk() {
    attack(&[0, 1, 2, 3], Disk::Old, Victim::SawTheRemoval).await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_majority_of_the_founders_cannot_lead_a_node_on_an_empty_disk() {
    attack(&[0, 1, 5], Disk::Empty, Victim::SawTheRemoval).await;
}

#[tokio::test(start_paused = true)]
async fn a_removed_majority_of_the_founders_cannot_lead_a_node_on_an_old_disk() {
    attack(&[0, 1, 5], Disk::Old, Victim::SawTheRemoval).await;
}

#[tokio::test(start_paused = true)]
async fn removed_founders_cannot_lead_a_node_that_missed_their_removal() {
    attack(&[0, 1, 2, 5, 6], Disk::Empty, Victim::WasCutOff).await;
    attack(&[0, 1, 2, 5, 6], Disk::Old, Victim::WasCutOff).await;
}

#[tokio::test(start_paused = true)]
async fn a_watermark_is_no_way_past_the_trust_anchor() {
    attack(&[0, 1, 5], Disk::Current, Victim::SawTheRemoval).await;
    attack(&[0, 1, 2, 3], Disk::Current, Victim::WasCutOff).await;
    attack(&[0, 1, 2, 5, 6], Disk::BehindItsWatermark, Victim::WasCutOff).await;
}

/// Loses every leader's entries and heartbeats, and passes the messages of the boot gate.
pub(crate) struct LosesAppends;

impl Tamper for LosesAppends {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        /// The peers' version, the topic, the version of consensus, and the kind of request.
        const APPEND: [u8; 4] = [1, 0, 1, 4];
        (!message[size_of::<NetworkId>()..].starts_with(&APPEND)).then_some(message)
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_yet_to_catch_up_follows_no_removed_key() {
    let mut stage = Stage::new(5, 0, |_| {}).await;
    let founders = stage.nodes[1].reads.local_membership();
    stage.behave(VICTIM, Manner::CutOff);
    stage.until_these_serve(&[1, 2, 3, 4]).await;
    stage.tamper(VICTIM, Arc::new(LosesAppends));
    stage.swap_disks(VICTIM, None).await;
    let victim = &stage.nodes[VICTIM];
    // An empty disk gets its first term from the floor that the gate has found.
    eventually("the gate's answers", async || (victim.status().term > 0).then_some(())).await;

    stage.behave(VICTIM, Manner::CutOff);
    stage.change_members(&[0, 1, 2, 3], &[4], Victim::WasCutOff).await;
    assert!(!victim.is_past_gate() && victim.status().applied == 0, "a leader has reached it");

    // From here on the victim hears the thief, and nobody else.
    (1..4).for_each(|node| stage.behave(node, Manner::CutOff));
    stage.network.tampers.lock().clear();
    stage.behave(VICTIM, Manner::Sound);
    stage.steal(4, &[VICTIM], founders).await;
    for _ in 0..1_000 {
        sleep(Duration::from_millis(10)).await;
        let status = victim.status();
        let is_misled = status.leader == Some(key(4).address()) && status.term >= THIEF_TERM;
        assert!(!is_misled, "it follows a removed key: {status:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_is_taken_from_a_member_and_never_from_a_removed_key() {
    for victim in [Victim::SawTheRemoval, Victim::WasCutOff] {
        let mut stage = Stage::with_partial_surveys().await;
        if victim == Victim::WasCutOff {
            stage.behave(VICTIM, Manner::CutOff);
        }
        stage.change_members(&[0, 1, 2, 3], &[4], victim).await;
        (1..4).for_each(|node| stage.behave(node, Manner::CutOff));
        stage.swap_disks(VICTIM, None).await;
        // The versions of two protocols, the topic, the kind of request, and its vote.
        let fence = |term: u64| {
            let network = stage.nodes[1].genesis().id();
            codec::encode_after(network.0.as_bytes(), &([1_u8, 0, 1, 10], term, 0_u64))
        };
        let term = || stage.nodes[VICTIM].status().term;
        _ = stage.nodes[VICTIM].answer_peer(key(4).address(), fence(2 * THIEF_TERM)).await;

        (1..4).for_each(|node| stage.behave(node, Manner::Sound));
        eventually("it to serve", async || stage.nodes[VICTIM].reads.market().await.ok()).await;
        (1..4).for_each(|node| stage.behave(node, Manner::CutOff));
        stage.behave(VICTIM, Manner::CutOff);
        sleep(Duration::from_secs(5)).await;
        stage.nodes[VICTIM].answer_peer(key(4).address(), fence(2 * THIEF_TERM)).await.unwrap_err();
        stage.nodes[VICTIM].answer_peer(key(1).address(), fence(THIEF_TERM)).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(term(), THIEF_TERM);
    }
}

#[tokio::test(start_paused = true)]
async fn one_member_s_anchor_frees_a_node_from_a_key_whose_removal_it_missed() {
    let stage = Stage::new(5, 0, |_| {}).await;
    stage.behave(VICTIM, Manner::CutOff);
    stage.until_these_serve(&[1]).await;
    stage.change_members(&[0, 1, 2, 3], &[4], Victim::WasCutOff).await;
    (2..4).for_each(|node| stage.behave(node, Manner::CutOff));
    stage.behave(VICTIM, Manner::Sound);
    sleep(Duration::from_secs(3)).await;

    let probe = codec::encode_after(stage.nodes[1].genesis().id().0.as_bytes(), &[1_u8, 0, 1, 0]);
    let answer = stage.nodes[VICTIM].answer_peer(key(4).address(), probe).await;
    assert!(answer.is_err(), "it still hears the removed key");
}

#[tokio::test(start_paused = true)]
async fn a_fork_from_a_present_member_is_refused_and_reported_by_nodes_that_stay_up() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let before = stage.nodes[0].inspect(|market, _| market.clone());
    let prover = stage.hire("prover", 1).await;
    stage.nodes[2].stop().await;
    stage.steal(2, &[0, 1], stage.nodes[0].reads.local_membership()).await;

    for node in &stage.nodes[..2] {
        let fork = eventually("a report", async || node.status().fork).await;
        assert!(fork.contains(&key(2).address().to_string()), "{fork}");
        let read = async || node.reads.account(prover.address()).await.ok();
        assert_eq!(eventually("it to serve", read).await.stake, FUNDS);
        assert!(node.inspect(|now, _| now.could_follow(&before) && !before.could_follow(now)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_keeps_its_history_and_stays_up_when_the_majority_has_another() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = [1, 2].map(|node| (node, stage.back_up(node)));
    let prover = stage.hire("prover", 1).await;
    stage.behave(0, Manner::CutOff);
    stage.trusts_disks = true;
    backups.iter().for_each(|(node, _)| stage.behave(*node, Manner::CutOff));
    for (node, backup) in backups {
        stage.swap_disks(node, Some(backup)).await;
    }
    eventually("the fork to serve", async || stage.nodes[1].reads.market().await.ok()).await;

    stage.behave(0, Manner::Sound);
    let node = &stage.nodes[0];
    assert!(timeout(Duration::from_secs(15), node.failed()).await.is_err());
    assert!(node.status().fork.is_some() && node.reads.market().await.is_err());
    assert_eq!(node.inspect(|market, _| market.account(prover.address()).stake), FUNDS);
}

/// Node 2 of three has been replaced while the victim was cut off, and has waited for 20 s.
async fn removal_that_the_victim_missed() -> Stage {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.behave(VICTIM, Manner::CutOff);
    stage.until_these_serve(&[1, 2]).await;
    stage.start(3).await;
    stage.agree_by(&[1, 2], &[VICTIM, 1, 3]).await;
    let end = timeout(Duration::from_secs(20), stage.nodes[2].failed()).await;
    assert!(end.is_err(), "the leaver and the victim are a majority of the founders");
    let membership = stage.nodes[1].reads.membership().await.unwrap();
    assert!(membership.is_retired(key(2).address()), "it has lost its vote all the same");
    assert_eq!(membership.awaited(), [key(VICTIM).address()].into());
    stage
}

#[tokio::test(start_paused = true)]
async fn a_removal_is_complete_only_when_the_key_can_mislead_nobody() {
    let stage = removal_that_the_victim_missed().await;
    stage.behave(VICTIM, Manner::Sound);
    let end = timeout(Duration::from_mins(1), stage.nodes[2].failed()).await.unwrap();
    assert!(end.to_string().contains("has been removed"));
    assert_eq!(stage.nodes[VICTIM].status().anchor, 1);
}

#[tokio::test(start_paused = true)]
async fn a_removal_that_waits_for_a_dead_member_ends_when_that_is_removed_too() {
    let stage = removal_that_the_victim_missed().await;
    stage.agree_by(&[1, 3], &[1, 3]).await;
    let end = timeout(Duration::from_mins(1), stage.nodes[2].failed()).await.unwrap();
    assert!(end.to_string().contains("has been removed"));
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_whose_change_was_cancelled_is_not_heard_by_a_disk_from_that_time() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.start(3).await;
    stage.agree_by(&[0, 1], &[0, 1, 2, 3, 4]).await;
    stage.until_these_serve(&[3]).await;
    let backup = stage.back_up(VICTIM);
    stage.agree_by(&[0, 1], &[0, 1, 2]).await;
    let has_renewed = async || (stage.nodes[VICTIM].status().anchor == 2).then_some(());
    eventually("the anchor to be renewed", has_renewed).await;

    (1..3).for_each(|node| stage.behave(node, Manner::CutOff));
    stage.swap_disks(VICTIM, Some(backup)).await;
    sleep(Duration::from_secs(1)).await;
    let probe = codec::encode_after(stage.nodes[1].genesis().id().0.as_bytes(), &[1_u8, 0, 1, 0]);
    assert!(stage.nodes[VICTIM].answer_peer(key(1).address(), probe.clone()).await.is_ok());
    assert!(stage.nodes[VICTIM].answer_peer(key(3).address(), probe).await.is_err());

    (1..3).for_each(|node| stage.behave(node, Manner::Sound));
    let end = timeout(Duration::from_mins(1), stage.nodes[3].failed()).await.unwrap();
    assert!(end.to_string().contains("has been removed"));
}
