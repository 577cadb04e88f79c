//! Changes of members and of leader, with the power cut at every moment in turn.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::Node;
use coppice_coordinator::machine::Lane;
use coppice_market::Stage::Learning;
use coppice_market::{Blob, Consent, Membership};
use coppice_protocol::log::Record;
use coppice_protocol::{Key, codec};
use coppice_testbed::eventually;
use memchr::memmem;
use tokio::time::{Instant, sleep, timeout};

use crate::network::{Manner, Tamper};
use crate::stage::{Stage, key, member, proof_for};

const NEWCOMER: usize = 3;
const DELIVERY_INTERVAL: Duration = Duration::from_millis(150);

impl Stage {
    async fn elected(&self) -> usize {
        let leads =
            |node: &Node| node.status().ready && node.status().leader == Some(node.address());
        eventually("a leader", async || self.nodes.iter().position(|node| leads(node))).await
    }

    /// Nodes 0 and 1 consent to these `members`.
    async fn agree(&self, members: &[usize]) {
        self.agree_by(&[0, 1], members).await;
    }

    pub(crate) async fn agree_by(&self, signers: &[usize], members: &[usize]) {
        let node = &self.nodes[signers[0]];
        let proposal =
            node.reads.local_membership().propose(members.iter().copied().map(member).collect());
        let market = node.reads.market().await.unwrap();
        let consent = Consent { proposal, signed_at: market.time, lease_time: market.lease_time };
        let size = node.reads.local_membership().present().members.len();
        for &founder in signers {
            let consent = self.sign(&key(founder), consent.clone());
            // Only the gateways of earlier releases let a network shrink so far.
            if members.len() < size.min(Membership::SMALL_ERA + 1) {
                let outcomes = node.commit(&Record::Request(consent)).await.unwrap();
                assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
            } else {
                node.writes.send(consent).await.unwrap();
            }
        }
    }

    fn has_changed(&self) -> bool {
        self.nodes.iter().any(|node| node.reads.local_membership().eras.len() > 1)
    }

    fn has_synced(&self, node: usize, blob: Blob) -> bool {
        let names_it = |segment: &[u8]| memmem::find(segment, blob.digest.as_bytes()).is_some();
        self.disks[node].with(|platter| platter.synced_segments().any(names_it))
    }
}

/// The leader is replaced while proofs come in. Only it and one follower are sent them, so they are
/// with a majority of the new members only if the change waits for the others to fetch them.
async fn replace_the_leader(cut_after: Duration, victims: fn(usize) -> Vec<usize>) {
    let mut stage = Stage::new(3, 4, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let leader = stage.elected().await;
    let members @ [gateway, slow, _] = [(leader + 1) % 3, (leader + 2) % 3, NEWCOMER];
    stage.start(NEWCOMER).await;
    stage.agree(&members).await;

    let mut acknowledged = Vec::new();
    let (agreed_at, mut victims) = (Instant::now(), victims(leader));
    let mut rebooting = false;
    while !stage.has_changed() {
        assert!(
            agreed_at.elapsed() < Duration::from_secs(30),
            "stuck after a cut at {cut_after:?}"
        );
        if agreed_at.elapsed() >= cut_after {
            rebooting |= victims.contains(&gateway);
            stage.cut_power(&std::mem::take(&mut victims)).await;
        }
        rebooting &= !stage.nodes[gateway].status().ready;
        let is_learning =
            || stage.nodes[gateway].reads.local_membership().stage() == Some(Learning);
        let was_learning = is_learning();
        stage.behave(slow, Manner::MissesProofs);
        stage.behave(NEWCOMER, if was_learning { Manner::MissesProofs } else { Manner::Sound });
        if agreed_at.elapsed() >= DELIVERY_INTERVAL * acknowledged.len() as u32
            && let Some(lease) = leases.get(acknowledged.len())
        {
            let proof = proof_for(lease);
            match stage.deliver(gateway, &prover, lease.lease, proof.clone()).await {
                Ok(_) => acknowledged.push(Blob::of(&proof)),
                // A change that goes joint meanwhile needs a node that this proof cannot reach.
                Err(error) if error.retryable && (rebooting || was_learning && !is_learning()) => {}
                Err(error) => panic!("{error}, after a cut at {cut_after:?}"),
            }
        }
        sleep(Duration::from_millis(10)).await;
    }

    assert!(!acknowledged.is_empty());
    for proof in acknowledged {
        let copies = members.iter().filter(|node| stage.has_synced(**node, proof)).count();
        assert!(copies >= 2, "a proof has {copies} copies after a cut at {cut_after:?}");
    }
    stage.cut_power(&victims).await;
    let reason = timeout(Duration::from_secs(30), stage.nodes[leader].failed()).await.unwrap();
    assert!(reason.to_string().contains("has been removed"));
    stage.behave(leader, Manner::CutOff);
    stage.cut_power(&members).await;
    eventually("the newcomer to serve", async || stage.nodes[NEWCOMER].reads.market().await.ok())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_gets_no_vote_while_its_snapshot_is_in_doubt() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    sleep(Duration::from_secs(600)).await;
    stage.start(NEWCOMER).await;
    stage.agree(&[0, 1, 2, NEWCOMER]).await;
    while stage.nodes[0].reads.local_membership().stage() == Some(Learning) {
        sleep(Duration::from_millis(10)).await;
    }
    assert!(stage.nodes[NEWCOMER].status().ready, "it was promoted before it could answer");
}

/// Each run has a runtime of its own, so that its nodes end with it.
fn at_every_moment(victims: fn(usize) -> Vec<usize>) {
    for step in 0..30 {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.rng_seed(tokio::runtime::RngSeed::from_bytes(b"coppice"));
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(replace_the_leader(Duration::from_millis(100) * step, victims));
    }
}

#[test]
fn a_change_survives_the_leader_losing_power() {
    at_every_moment(|leader| vec![leader]);
}

#[test]
fn a_change_survives_the_newcomer_losing_power() {
    at_every_moment(|_| vec![NEWCOMER]);
}

#[test]
fn a_change_survives_everybody_losing_power() {
    at_every_moment(|_| vec![0, 1, 2, NEWCOMER]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_follows_a_leader_that_it_never_heard_of() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.behave(2, Manner::CutOff);
    eventually("two to carry on", async || stage.nodes[0].reads.market().await.ok()).await;
    stage.start(3).await;
    stage.start(4).await;
    stage.agree(&[0, 2, 3, 4]).await;
    eventually("the change", async || stage.has_changed().then_some(())).await;
    while stage.elected().await < NEWCOMER {
        let founder = stage.elected().await;
        stage.nodes[founder].leave().await;
        stage.cut_power(&[founder]).await;
    }

    stage.behave(2, Manner::Sound);
    let membership =
        eventually("it to serve", async || stage.nodes[2].reads.membership().await.ok());
    assert_eq!(membership.await.eras.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_member_that_missed_an_addition_makes_a_majority_with_the_newcomers() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.behave(2, Manner::CutOff);
    stage.until_these_serve(&[0]).await;
    stage.start(3).await;
    stage.start(4).await;
    *stage.network.grows_without_absentees.lock() = true;
    stage.agree(&[0, 1, 2, 3, 4]).await;
    let is_anchored = |node: &usize| stage.nodes[*node].status().anchor == 1;
    eventually("the change", async || [0, 1, 3, 4].iter().all(is_anchored).then_some(())).await;

    (0..2).for_each(|node| stage.behave(node, Manner::CutOff));
    stage.behave(2, Manner::Sound);
    let read = async || stage.nodes[2].reads.market().await.ok();
    eventually("the laggard and the newcomers to serve", read).await;
}

#[tokio::test(start_paused = true)]
async fn a_member_that_saw_only_the_consents_makes_a_majority_with_the_newcomers() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    *stage.network.grows_without_absentees.lock() = true;
    stage.agree(&[0, 1, 2, 3, 4]).await;
    eventually("it to hear", async || stage.nodes[2].reads.local_membership().stage()).await;
    stage.behave(2, Manner::CutOff);
    stage.start(3).await;
    stage.start(4).await;
    let is_anchored = |node: &usize| stage.nodes[*node].status().anchor == 1;
    eventually("the change", async || [0, 1, 3, 4].iter().all(is_anchored).then_some(())).await;

    (0..2).for_each(|node| stage.behave(node, Manner::CutOff));
    stage.behave(2, Manner::Sound);
    let start = Instant::now();
    stage.until_these_serve(&[2]).await;
    assert!(start.elapsed() < Duration::from_secs(6), "it took {:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn the_new_members_start_without_the_old_though_no_anchor_shows_the_change_complete() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.start(3).await;
    stage.start(4).await;
    stage.agree(&[0, 3, 4]).await;
    while !stage.has_changed() {
        sleep(Duration::from_millis(1)).await;
    }
    (0..5).for_each(|node| stage.behave(node, Manner::CutOff));
    for node in [3, 4] {
        stage.nodes[node].stop().await;
        assert_eq!(stage.nodes[node].status().anchor, 0, "the test came too late");
    }
    for node in [3, 4] {
        stage.restart_on(node, Some(stage.back_up(node))).await;
    }
    stage.until_these_serve(&[3, 4]).await;
}

/// Of the five members it knows only itself, and it has lost its log.
#[tokio::test(start_paused = true)]
async fn a_member_that_missed_two_changes_is_found_by_a_network_that_does_without_it() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    *stage.network.grows_without_absentees.lock() = true;
    stage.behave(2, Manner::CutOff);
    stage.until_these_serve(&[0]).await;
    for newcomer in 3..7 {
        stage.start(newcomer).await;
    }
    for (serial, signers, members) in
        [(1, [0, 1, 0], [0, 1, 2, 3, 4]), (2, [3, 4, 0], [2, 3, 4, 5, 6])]
    {
        stage.agree_by(&signers, &members).await;
        let is_anchored = |node: &usize| *node == 2 || stage.nodes[*node].status().anchor == serial;
        eventually("the change", async || members.iter().all(is_anchored).then_some(())).await;
        stage.until_these_serve(&[3]).await;
    }
    (0..2).for_each(|node| stage.behave(node, Manner::CutOff));
    stage.swap_disks(2, None).await;
    stage.until_these_serve(&[2]).await;
}

/// While it holds, no message is answered.
struct Silence(bool);

impl Tamper for Silence {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        (!self.0).then_some(message)
    }
}

/// A node that starts asks who the members are, and waits a second for those who are silent.
#[tokio::test(start_paused = true, unhandled_panic = "shutdown_runtime")]
async fn a_node_survives_a_renewal_of_its_anchor_during_a_survey() {
    let mut stage = Stage::new(5, 0, |_| {}).await;
    let absent = (3..5).find(|&node| node != stage.leader()).unwrap();
    stage.behave(absent, Manner::CutOff);
    stage.start(5).await;
    stage.elected().await;
    stage.agree_by(&[0, 1, 2], &[0, 1, 2, 3, 4, 5]).await;
    eventually("the change", async || (stage.nodes[0].status().anchor == 1).then_some(())).await;
    let others = || (0..6).filter(|&node| node != absent);
    others().for_each(|node| stage.tamper(node, Arc::new(Silence(true))));
    stage.cut_power(&[absent]).await;
    sleep(Duration::from_millis(500)).await;
    stage.anchors[absent].save(&stage.anchors[0].saved()).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    others().for_each(|node| stage.tamper(node, Arc::new(Silence(false))));
    stage.until_these_serve(&[absent]).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_asked_to_stop_hands_over_without_an_election_timeout() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (leader, started) = (stage.elected().await, Instant::now());
    stage.nodes[leader].leave().await;
    stage.nodes[leader].stop().await;
    stage.nodes[(leader + 1) % 3].reads.market().await.unwrap();
    assert!(started.elapsed() < Duration::from_millis(200), "{:?}", started.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_peer_of_another_version_is_refused_and_so_is_a_stranger() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (node, peer) = (&stage.nodes[0], stage.nodes[1].address());
    let to_consensus =
        |version| [&node.genesis().id().0.as_bytes()[..], &[version, 0]].concat().into();

    assert!(node.answer_peer(peer, to_consensus(1)).await.is_ok());
    assert!(node.answer_peer(peer, to_consensus(2)).await.is_err());
    assert!(node.answer_peer(Key::random().address(), to_consensus(1)).await.is_err());
}

/// Gives this as its anchor and its market's membership, to whoever asks.
pub(crate) struct FalseStanding(pub(crate) Membership);

impl Tamper for FalseStanding {
    fn answer(&self, _: Lane, message: &Bytes, answer: Bytes) -> Bytes {
        const STANDING: u8 = 5;
        match message[32..] {
            [_, STANDING] => codec::encode(&(&self.0, &self.0)),
            _ => answer,
        }
    }
}

#[tokio::test(start_paused = true, unhandled_panic = "shutdown_runtime")]
async fn a_member_that_shows_no_era_at_all_stops_no_newcomer_and_no_leaver() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.start(NEWCOMER).await;
    stage.tamper(1, Arc::new(FalseStanding(Membership::of_eras(Vec::new()))));
    stage.agree(&[0, 1, NEWCOMER]).await;
    let end = timeout(Duration::from_mins(1), stage.nodes[2].failed()).await.unwrap();
    assert!(end.to_string().contains("has been removed"));
    stage.behave(0, Manner::CutOff);
    stage.cut_power(&[NEWCOMER]).await;
    sleep(Duration::from_secs(3)).await;
}

#[tokio::test(start_paused = true)]
async fn a_founder_that_was_removed_gets_nobody_back_into_consensus() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let founders = stage.nodes[0].reads.local_membership();
    stage.start(NEWCOMER).await;
    stage.agree(&[0, 1, NEWCOMER]).await;
    stage.nodes[2].failed().await;
    let (removed, accomplice) = (key(2).address(), key(9).address());
    let mut forged = stage.nodes[0].reads.local_membership();
    let mut era = forged.eras[1].clone();
    era.agreement.proposal = forged.propose([2, 9].map(member).into());
    forged.eras.push(era);
    stage.tamper(2, Arc::new(FalseStanding(forged.clone())));
    stage.tamper(NEWCOMER, Arc::new(FalseStanding(forged)));
    // A member on an empty disk names the founders in good faith.
    stage.tamper(1, Arc::new(FalseStanding(founders)));

    // Node 0 goes out of service, and so asks around.
    stage.nodes[0].leave().await;
    sleep(Duration::from_secs(5)).await;

    let node = &stage.nodes[0];
    let to_consensus = Bytes::from([&node.genesis().id().0.as_bytes()[..], &[1, 0]].concat());
    assert!(node.answer_peer(key(NEWCOMER).address(), to_consensus.clone()).await.is_ok());
    assert!(node.answer_peer(accomplice, to_consensus.clone()).await.is_err());
    assert!(node.answer_peer(removed, to_consensus).await.is_err());
}
