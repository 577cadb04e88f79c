//! Anybody may show an anchor to a node that is stranded, and some of them mean no good.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::Stage::{Joint, Learning};
use coppice_market::{Agreement, Consent, Era, Instruction, Membership, Order};
use coppice_proof::Address;
use coppice_protocol::log::endorse;
use coppice_protocol::{Anchor, Key, codec};
use coppice_testbed::{FUNDS, eventually};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::network::Manner;
use crate::stage::{Stage, key, member};

const VICTIM: usize = 0;

impl Stage {
    /// Adds an era of `members` to `chain`, with all that the `signers` can sign for it.
    fn forge_an_era(&self, chain: &mut Membership, members: &[usize], signers: &[Key]) {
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

    fn introduction(&self, chain: &Membership) -> Bytes {
        const INTRODUCTION: u8 = 8;
        codec::encode_after(self.nodes[0].genesis().id().0.as_bytes(), &([1, INTRODUCTION], chain))
    }

    async fn until_anchored_at(&self, serial: u64, nodes: &[usize]) {
        let is_anchored = |node: &usize| self.nodes[*node].status().anchor == serial;
        eventually("the change", async || nodes.iter().all(is_anchored).then_some(())).await;
    }
}

/// Nobody that the victim knows has been removed, and all of them are there to tell it the truth.
#[tokio::test(start_paused = true)]
async fn keys_that_came_and_went_cannot_capture_a_node_before_it_has_asked_its_members() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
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
    let mut stage = Stage::new(1, 0, |_| {}).await;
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

/// Node 3 replaces node 2, and goes on running. The founders get back their disks and their anchors
/// from before that, and take a payment. Gives its payee.
async fn restore_the_founders() -> (Stage, Address) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = [0, 1, 2].map(|node| stage.back_up(node));
    stage.start(3).await;
    stage.agree_by(&[0, 1], &[0, 1, 3]).await;
    stage.until_anchored_at(1, &[0, 1, 3]).await;
    // The lost history has the later terms.
    for _ in 0..3 {
        stage.cut_power(&[0, 1, 3]).await;
        stage.until_these_serve(&[0, 1, 3]).await;
    }
    for founder in 0..3 {
        stage.nodes[founder].stop().await;
        stage.behave(founder, Manner::CutOff);
    }
    for (founder, backup) in backups.into_iter().enumerate() {
        let anchor = Anchor::of_founders(stage.nodes[0].genesis());
        stage.anchors[founder] = Arc::new(Mutex::new(anchor));
        stage.swap_disks(founder, Some(backup)).await;
    }
    let payee = Key::from_seed(b"payee");
    let order = stage.sign(&payee, Order { nonce: 0, id: None, instruction: Instruction::Faucet });
    eventually("a payment", async || stage.nodes[0].writes.send(order.clone()).await.ok()).await;
    (stage, payee.address())
}

async fn assert_paid(stage: &Stage, node: usize, payee: Address) {
    let read = async || stage.nodes[node].reads.account(payee).await.ok();
    assert_eq!(eventually("the founder to serve", read).await.balance, FUNDS);
}

#[tokio::test(start_paused = true)]
async fn restored_founders_that_reach_each_other_ignore_the_newcomer_of_a_lost_change() {
    let (mut stage, payee) = restore_the_founders().await;
    for founder in [0, 1, 2, 0, 1, 2] {
        stage.cut_power(&[founder]).await;
        sleep(Duration::from_secs(15)).await;
        assert_paid(&stage, founder, payee).await;
    }
}

/// Node 1 comes back late after a power cut, so the others take the newcomer's introduction.
async fn strand_restored_founders() -> (Stage, Address) {
    let (mut stage, payee) = restore_the_founders().await;
    stage.cut_power(&[0, 1, 2]).await;
    stage.behave(1, Manner::CutOff);
    sleep(Duration::from_secs(5)).await;
    stage.behave(1, Manner::Sound);
    (stage, payee)
}

// Known issue: a restored node trusts a lost change whose newcomer still runs. To go back from it could lose data.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "gave up waiting for the founder to serve")]
async fn restored_founders_that_start_apart_ignore_the_newcomer_of_a_lost_change() {
    let (stage, payee) = strand_restored_founders().await;
    for founder in 0..3 {
        assert_paid(&stage, founder, payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restored_founders_have_lost_nothing_once_the_newcomer_of_a_lost_change_is_stopped() {
    let (mut stage, payee) = strand_restored_founders().await;
    sleep(Duration::from_secs(20)).await;
    stage.nodes[3].stop().await;
    stage.behave(3, Manner::CutOff);
    stage.cut_power(&[0, 1, 2]).await;
    for founder in 0..3 {
        assert_paid(&stage, founder, payee).await;
    }
}

/// One old disk among three members must lose nothing, whatever the keys that left may say.
#[tokio::test(start_paused = true)]
async fn a_restored_founder_that_has_met_most_members_of_a_change_stays_with_them() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = [0, 1, 2].map(|node| stage.back_up(node));
    stage.start(3).await;
    stage.start(4).await;
    stage.agree_by(&[0, 1], &[0, 3, 4]).await;
    stage.until_anchored_at(1, &[0, 3, 4]).await;
    let payee = Key::from_seed(b"payee");
    let order = stage.sign(&payee, Order { nonce: 0, id: None, instruction: Instruction::Faucet });
    eventually("a payment", async || stage.nodes[0].writes.send(order.clone()).await.ok()).await;
    (0..3).for_each(|founder| stage.behave(founder, Manner::CutOff));
    for (founder, backup) in backups.into_iter().enumerate().rev() {
        let anchor = Anchor::of_founders(stage.nodes[0].genesis());
        stage.anchors[founder] = Arc::new(Mutex::new(anchor));
        stage.swap_disks(founder, Some(backup)).await;
        (1..3).for_each(|leaver| stage.behave(leaver, Manner::CutOff));
    }
    // It is shown the change, and then hears the leavers before it has caught up.
    let introduction = stage.introduction(&stage.anchors[3].saved().membership());
    (3..5).for_each(|newcomer| stage.behave(newcomer, Manner::CutOff));
    sleep(Duration::from_secs(1)).await;
    stage.nodes[0].answer_peer(key(3).address(), introduction).await.unwrap();
    (1..3).for_each(|leaver| stage.behave(leaver, Manner::Sound));
    sleep(Duration::from_secs(10)).await;
    assert!(!stage.nodes[0].status().ready);

    (3..5).for_each(|newcomer| stage.behave(newcomer, Manner::Sound));
    assert_paid(&stage, 0, payee.address()).await;
}

/// Three members grow to five while node 0 is away, and take a payment. Then nodes 1 and 2 get back
/// their disks and anchors, so no founder knows of the change. Gives the payee.
///
/// The newcomers are cut off after so much `time_to_tell` the restored nodes, and node 0 returns.
async fn restore_two_of_five(time_to_tell: Duration) -> (Stage, Address) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = [1, 2].map(|node| (node, stage.back_up(node)));
    stage.behave(0, Manner::CutOff);
    stage.until_these_serve(&[1, 2]).await;
    stage.start(3).await;
    stage.start(4).await;
    stage.agree_by(&[1, 2], &[0, 1, 2, 3, 4]).await;
    stage.until_anchored_at(1, &[1, 2, 3, 4]).await;
    let payee = Key::from_seed(b"payee");
    let order = stage.sign(&payee, Order { nonce: 0, id: None, instruction: Instruction::Faucet });
    eventually("a payment", async || stage.nodes[1].writes.send(order.clone()).await.ok()).await;

    (1..3).for_each(|founder| stage.behave(founder, Manner::CutOff));
    if time_to_tell.is_zero() {
        (3..5).for_each(|newcomer| stage.behave(newcomer, Manner::CutOff));
    }
    for (founder, backup) in backups {
        let anchor = Anchor::of_founders(stage.nodes[0].genesis());
        stage.anchors[founder] = Arc::new(Mutex::new(anchor));
        stage.swap_disks(founder, Some(backup)).await;
    }
    sleep(time_to_tell).await;
    (3..5).for_each(|newcomer| stage.behave(newcomer, Manner::CutOff));
    stage.behave(0, Manner::Sound);
    sleep(Duration::from_secs(5)).await;
    (stage, payee.address())
}

#[tokio::test(start_paused = true)]
async fn founders_that_have_not_forked_catch_up_with_the_newcomers_that_they_have_met() {
    let (stage, payee) = restore_two_of_five(Duration::from_secs(5)).await;
    (3..5).for_each(|newcomer| stage.behave(newcomer, Manner::Sound));
    for member in 0..5 {
        assert_paid(&stage, member, payee).await;
    }
}

// Known issue: with their anchors restored too, nothing tells the founders from a network that never grew.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the founders serve without the payment")]
async fn founders_that_have_met_no_newcomer_do_not_serve_without_a_payment_that_those_hold() {
    let (stage, payee) = restore_two_of_five(Duration::ZERO).await;
    sleep(Duration::from_secs(10)).await;
    if let Ok(account) = stage.nodes[0].reads.account(payee).await {
        assert_eq!(account.balance, FUNDS, "the founders serve without the payment");
    }
}

// Known issue: founders that reach each other take no introduction, so their fork goes on.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the founders serve without the payment")]
async fn founders_that_have_forked_stop_serving_once_the_newcomers_reach_them() {
    let (stage, payee) = restore_two_of_five(Duration::ZERO).await;
    sleep(Duration::from_secs(10)).await;
    (3..5).for_each(|newcomer| stage.behave(newcomer, Manner::Sound));
    sleep(Duration::from_secs(60)).await;
    if let Ok(account) = stage.nodes[0].reads.account(payee).await {
        assert_eq!(account.balance, FUNDS, "the founders serve without the payment");
    }
}
