//! Anybody may show an anchor to a node that is not ready, and some of them mean no good.

use std::time::Duration;

use bytes::Bytes;
use coppice_market::Stage::{Joint, Learning};
use coppice_market::{Agreement, Consent, Era, Membership};
use coppice_protocol::log::endorse;
use coppice_protocol::{Key, codec};
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::network::Manner;
use crate::stage::{Stage, key, member};

const VICTIM: usize = 0;

impl Stage {
    /// Adds an era of `members` to `chain`, with all that the `signers` can sign for it.
    pub(crate) fn forge_an_era(&self, chain: &mut Membership, members: &[usize], signers: &[Key]) {
        let proposal = chain.propose(members.iter().copied().map(member).collect());
        let (network, digest) = (self.nodes[0].genesis().id(), proposal.digest());
        let (signed_at, lease_time) = Default::default();
        let consent = Consent { proposal: proposal.clone(), signed_at, lease_time };
        let consents = signers.iter().map(|it| self.sign(it, consent.clone()).encode()).collect();
        let words = |key| [Learning, Joint].map(|stage| endorse(key, network, digest, stage));
        let endorsements = signers.iter().flat_map(words).collect();
        let agreement = Agreement { proposal, consents };
        chain.eras.push(Era { agreement, endorsements, ..chain.eras[0].clone() });
    }

    pub(crate) fn introduction(&self, chain: &Membership) -> Bytes {
        const INTRODUCTION: u8 = 8;
        codec::encode_after(self.nodes[0].genesis().id().0.as_bytes(), &([1, INTRODUCTION], chain))
    }

    pub(crate) async fn until_anchored_at(&self, serial: u64, nodes: &[usize]) {
        let is_anchored = |node: &usize| self.nodes[*node].status().anchor == serial;
        eventually("the change", async || nodes.iter().all(is_anchored).then_some(())).await;
    }
}

/// Nobody that the victim knows has been removed, and all of them are there to tell it the truth.
#[tokio::test(start_paused = true)]
async fn keys_that_came_and_went_cannot_capture_a_node_before_it_has_asked_its_members() {
    let mut stage = Stage::free_to_grow().await;
    *stage.network.grows_without_absentees.lock() = true;
    stage.behave(VICTIM, Manner::CutOff);
    stage.until_these_serve(&[1, 2]).await;
    for newcomer in 3..7 {
        stage.start(newcomer).await;
    }
    stage.agree_by(&[1, 2], &[0, 1, 2, 3, 4, 5, 6]).await;
    stage.until_anchored_at(1, &[1, 2, 3, 4, 5, 6]).await;
    let mut forged = stage.anchors[1].saved().membership();
    stage.agree_by(&[1, 2, 3, 4], &[0, 1, 2]).await;
    stage.until_anchored_at(2, &[1, 2]).await;
    for leaver in 3..7 {
        stage.nodes[leaver].stop().await;
        stage.behave(leaver, Manner::CutOff);
    }
    stage.forge_an_era(&mut forged, &[0, 3, 4], &[3, 4, 5, 6].map(key));

    stage.swap_disks(VICTIM, None).await;
    let introduction = stage.introduction(&forged);
    for _ in 0..1_000 {
        _ = stage.nodes[VICTIM].answer_peer(key(3).address(), introduction.clone()).await;
        sleep(Duration::from_millis(1)).await;
    }
    stage.until_these_serve(&[VICTIM]).await;
    stage.until_anchored_at(2, &[VICTIM]).await;
}

/// Removed keys can sign a branch of any length. It is timed against one check of that branch.
#[tokio::test(start_paused = true)]
async fn a_node_checks_no_signature_of_a_branch_that_a_removed_key_shows_it() {
    let mut stage = Stage::released(1).await;
    let mut forged = stage.anchors[0].saved().membership();
    stage.start(1).await;
    stage.start(2).await;
    stage.agree_by(&[0], &[1, 2]).await;
    stage.until_anchored_at(1, &[1, 2]).await;
    stage.behave(2, Manner::CutOff);
    sleep(Duration::from_secs(15)).await;
    (0..300).for_each(|_| stage.forge_an_era(&mut forged, &[0], &[key(0)]));

    let (node, introduction) = (&stage.nodes[1], stage.introduction(&forged));
    let (mut heard_in, mut checked_in) = (Duration::MAX, Duration::MAX);
    for _ in 0..5 {
        let start = std::time::Instant::now();
        node.answer_peer(key(0).address(), introduction.clone()).await.unwrap();
        heard_in = heard_in.min(start.elapsed());
        let start = std::time::Instant::now();
        node.genesis().check_membership(&forged).unwrap();
        checked_in = checked_in.min(start.elapsed());
    }
    assert!(2 * heard_in < checked_in, "it took {heard_in:?}, and a check takes {checked_in:?}");
}
