//! A majority checks and stores every batch and proof, and nothing else gets near a disk.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::machine::Lane;
use coppice_market::{
    Amount, BatchTerms, Blob, Claim, Instruction, LeaseOutcome, Order, Receipt, RefusalCode, Rules,
    Span, TermsChange,
};
use coppice_proof::{Address, BatchId, Depth, Profile, Sequence, StandInSettings};
use coppice_protocol::{ApiError, ErrorCode, Key, ProofUpload};
use coppice_testbed::eventually;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::copies::holders;
use crate::network::{Manner, Tamper};
use crate::stage::{PROOF_BYTES, SHORT_PROOF_BYTES, Stage, WORK, batch_of, first_batch, proof_for};

pub(crate) fn has_won(answer: &Result<Receipt, ApiError>) -> bool {
    matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Won { .. })))
}

#[tokio::test(start_paused = true)]
async fn concurrent_proofs_travel_together_and_never_through_the_log() {
    let stage = Stage::new(5, 5, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    stage.network.traffic();

    let deliveries =
        leases.iter().map(|held| stage.deliver(1, &prover, held.lease, proof_for(held)));
    assert!(join_all(deliveries).await.iter().all(has_won));

    let traffic = stage.network.traffic();
    let ((calls, vetted), (_, logged)) = (traffic[&Lane::Proofs], traffic[&Lane::Log]);
    assert_eq!(calls, 2 * (1 + 32), "one parcel and its pushes go to each of two peers");
    assert!(vetted > 2 * 32 * PROOF_BYTES as usize && logged < vetted / 25, "{traffic:?}");
}

#[tokio::test(start_paused = true)]
async fn a_frozen_minority_delays_no_short_proof_and_gets_its_copies_later() {
    let stage = Stage::with_short_proofs(5, 1, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    [1, 2].into_iter().for_each(|node| stage.behave(node, Manner::Frozen));

    let sent = Instant::now();
    assert!(has_won(&stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await));
    assert!(sent.elapsed() < Duration::from_millis(50), "it took {:?}", sent.elapsed());

    sleep(Duration::from_secs(15)).await;
    assert!(stage.stored().iter().all(|bytes| *bytes > SHORT_PROOF_BYTES as usize));
}

#[tokio::test(start_paused = true)]
async fn two_frozen_members_delay_at_most_two_long_proofs_and_each_has_a_majority_s_copies() {
    let stage = Stage::new(5, 4, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    [1, 2].into_iter().for_each(|node| stage.behave(node, Manner::Frozen));

    let mut delays = Vec::new();
    for held in &leases {
        let sent = Instant::now();
        assert!(has_won(&stage.deliver(0, &prover, held.lease, proof_for(held)).await));
        let holders = holders(&stage, &proof_for(held));
        assert!(holders.len() >= 3, "it was acknowledged with copies at {holders:?}");
        delays.extend(Some(sent.elapsed().as_millis()).filter(|millis| *millis >= 50));
    }
    assert!(delays.len() <= 2 && delays.iter().all(|millis| *millis < 250), "{delays:?}");
}

#[tokio::test(start_paused = true)]
async fn a_minority_cannot_have_a_proof_acknowledged() {
    let stage = Stage::new(5, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let deliver = || stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0]));

    [1, 2, 3].into_iter().for_each(|node| stage.behave(node, Manner::Frozen));
    assert!(deliver().await.unwrap_err().retryable);
    stage.behave(3, Manner::Sound);
    assert!(has_won(&deliver().await));
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_that_is_quick_with_worthless_verdicts_is_outvoted() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    stage.behave(1, Manner::QuickAndFalse);
    assert!(has_won(&stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await));
}

#[tokio::test(start_paused = true)]
async fn a_slow_coordinator_is_waited_for_when_there_is_no_majority_without_it() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    stage.behave(1, Manner::QuickAndFalse);
    stage.behave(2, Manner::Slow);
    assert!(has_won(&stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await));
}

/// Delivers just before the expiry to a gateway that can gather no majority. Requires that a second
/// delivery wins after the expiry, and that nothing is slashed. Gives the first answer.
async fn deliver_through_a_failing_gateway(stage: &Stage) -> Result<Receipt, ApiError> {
    let (prover, leases) = stage.lease_leaves("prover").await;
    let deliver = |node| stage.deliver(node, &prover, leases[0].lease, proof_for(&leases[0]));
    sleep(Duration::from(leases[0].time_allowed) - Duration::from_secs(1)).await;

    // Three nodes get the bytes before expiry, but the gateway cannot show it.
    [3, 4].into_iter().for_each(|node| stage.behave(node, Manner::Frozen));
    stage.behave(2, Manner::QuickAndFalse);
    let first = deliver(0).await;

    [2, 3, 4].into_iter().for_each(|node| stage.behave(node, Manner::Sound));
    sleep(Duration::from_secs(3)).await;
    assert!(has_won(&deliver(1).await));

    sleep(stage.nodes[0].genesis().rules.slash_delay.scaled(2, 1).into()).await;
    let tally = stage.nodes[0].reads.prover(prover.address()).await.unwrap().tally;
    assert_eq!((tally.won, tally.rewards, tally.slashed), (1, leases[0].reward, Amount::ZERO));
    first
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_came_in_time_costs_no_bond_though_its_gateway_failed() {
    let stage = Stage::with_short_proofs(5, 0, |rules| rules.speedup = 60).await;
    let error = deliver_through_a_failing_gateway(&stage).await.unwrap_err();
    assert!(error.retryable, "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_long_proof_that_came_in_time_costs_no_bond_though_its_gateway_failed() {
    let stage = Stage::new(5, 0, |rules| rules.speedup = 60).await;
    let first = deliver_through_a_failing_gateway(&stage).await;
    // Another holder may have the proof accepted before the gateway gives up.
    assert!(has_won(&first) || first.as_ref().is_err_and(|it| it.retryable), "{first:?}");
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_was_only_named_before_expiry_is_late() {
    let stage = Stage::new(3, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("withholder").await;
    let proof = proof_for(&leases[0]);
    let request = stage.sign(&prover, Claim::from(&leases[0]).deliver(Blob::of(&proof)));
    for node in &stage.nodes {
        let promise = ProofUpload { request: request.clone(), proof: Bytes::new() };
        assert!(node.writes.deliver(promise).await.unwrap_err().is(ErrorCode::DigestMismatch));
    }

    sleep((leases[0].time_allowed + Span::seconds(8)).into()).await;
    let late = stage.nodes[0].writes.deliver(ProofUpload { request, proof }).await;
    assert!(late.unwrap_err().is(RefusalCode::LeaseExpired));
}

#[tokio::test(start_paused = true)]
async fn a_forgery_is_slashed_once_and_every_node_has_the_evidence() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("forger").await;
    let (lease, forgery) = (leases[0].lease, Bytes::from("trust me"));

    let first = stage.deliver(0, &prover, lease, forgery.clone()).await;
    assert!(matches!(first, Ok(Receipt::Delivered(LeaseOutcome::Forged { .. }))));
    assert_eq!(stage.deliver(2, &prover, lease, forgery.clone()).await, first);
    for node in &stage.nodes {
        assert_eq!(node.reads.slash(lease).await.unwrap().proof, Some(forgery.clone()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_strangers_bytes_reach_no_peer_and_no_disk() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (_, leases) = stage.lease_leaves("prover").await;
    sleep(Duration::from_secs(1)).await;
    let (stranger, before) = (Key::from_seed(b"stranger"), stage.stored());
    stage.network.traffic();

    let theft = stage.deliver(0, &stranger, leases[0].lease, proof_for(&leases[0])).await;
    assert!(theft.unwrap_err().is(RefusalCode::NotYourLease));
    let intrusion = stage.submit(&stranger, "junk".into()).await;
    assert!(intrusion.unwrap_err().is(RefusalCode::NotYourRollup));
    assert_eq!(stage.stored(), before);
    assert!(!stage.network.traffic().contains_key(&Lane::Proofs));
}

#[tokio::test(start_paused = true)]
async fn an_account_cannot_pile_up_bytes_that_never_commit() {
    const MEBIBYTE: u64 = 1 << 20;
    let stage = Stage::new(3, 0, |rules| {
        (rules.max_batch_bytes, rules.max_proof_bytes, rules.max_slots) = (MEBIBYTE, MEBIBYTE, 1);
        rules.reading_interval = Span::seconds(1);
    })
    .await;
    let junk = async |fill: u8| {
        let data = batch_of(MEBIBYTE, fill);
        stage.strand(&[0, 1, 2], first_batch(), &stage.operator, &data).await.code
    };
    for fill in 1..=4 {
        assert_eq!(junk(fill).await, ErrorCode::Unavailable);
    }
    assert_eq!(junk(5).await, ErrorCode::Busy);

    let lifetime = stage.nodes[0].genesis().rules.verdict_lifetime;
    sleep((lifetime - Span::seconds(1)).into()).await;
    assert!(stage.stored().iter().all(|bytes| *bytes as u64 > 4 * MEBIBYTE));
    sleep(Duration::from_secs(10)).await;
    assert_eq!(stage.stored(), [0; 3]);
    assert_eq!(junk(5).await, ErrorCode::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn bytes_outlive_their_batch_only_for_a_verdict_that_could_still_count() {
    let stage = Stage::new(3, 0, |_| {}).await;
    // Long enough that each node knows why it holds what it does.
    sleep(Duration::from_secs(5)).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let junk = batch_of(4 * u64::from(PROOF_BYTES), 7);
    assert!(has_won(&stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await));
    let next = BatchId { sequence: Sequence(1), ..first_batch() };
    let refusal = stage.strand(&[0, 1, 2], next, &stage.operator, &junk).await;
    assert_eq!(refusal.code, ErrorCode::Unavailable);

    sleep(Duration::from_secs(20)).await;
    let only_the_junk = junk.len()..junk.len() + PROOF_BYTES as usize / 4;
    assert!(stage.stored().iter().all(|bytes| only_the_junk.contains(bytes)));
}

/// Loses every record that names this coordinator, if it names one.
struct Censor(Mutex<Option<Address>>);

impl Tamper for Censor {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        let is_named =
            |it: Address| message.windows(it.as_bytes().len()).any(|w| w == it.as_bytes());
        (lane != Lane::Log || !self.0.lock().is_some_and(is_named)).then_some(message)
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_node_keeps_what_it_vouched_for_until_the_log_has_voided_its_verdicts() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let junk = batch_of(4 * u64::from(PROOF_BYTES), 7);
    stage.strand(&[0, 1, 2], first_batch(), &stage.operator, &junk).await;
    sleep(Duration::from_secs(1)).await;

    // It catches up with the log, but the log hears nothing of its new boot.
    let victim = stage.follower();
    let censor = Arc::new(Censor(Mutex::new(Some(stage.nodes[victim].address()))));
    stage.tamper(stage.leader(), censor.clone());
    stage.cut_power(&[victim]).await;
    sleep(Duration::from(Rules::default().verdict_lifetime) / 2).await;
    assert!(stage.stored()[victim] >= junk.len());

    *censor.0.lock() = None;
    eventually("the bytes to go", async || (stage.stored()[victim] < junk.len()).then_some(()))
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_slash_waits_for_a_punctual_proof_and_one_that_is_not_sent_again_is_paid_too() {
    let stage = Stage::new(5, 1, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let rules = &stage.nodes[0].genesis().rules;
    let deliver =
        |leaf: usize| stage.deliver(0, &prover, leases[leaf].lease, proof_for(&leases[leaf]));

    // Three nodes have both proofs in time, but nothing can reach the log.
    [3, 4].into_iter().for_each(|node| stage.behave(node, Manner::Frozen));
    stage.behave(2, Manner::QuickAndFalse);
    assert!(join_all([0, 1].map(deliver)).await.iter().all(Result::is_err));
    sleep((leases[0].time_allowed + rules.slash_delay.scaled(2, 1)).into()).await;

    [2, 3, 4].into_iter().for_each(|node| stage.behave(node, Manner::Sound));
    assert!(has_won(&deliver(0).await));
    sleep(rules.verdict_lifetime.into()).await;
    let progress = stage.nodes[0].reads.batch(first_batch()).await.unwrap().levels;
    assert_eq!(progress[0].proved, 2);
    assert!(stage.nodes[0].reads.slash(leases[1].lease).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_resent_proof_travels_again_only_to_those_who_lack_it() {
    // Every member fetches a root, for the final proof.
    let stage = Stage::new(5, 1, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let deliver = |node| stage.deliver(node, &prover, leases[0].lease, proof_for(&leases[0]));
    [2, 3, 4].into_iter().for_each(|node| stage.behave(node, Manner::MissesProofs));
    assert!(deliver(0).await.is_err());
    [2, 3, 4].into_iter().for_each(|node| stage.behave(node, Manner::Sound));
    stage.network.traffic();
    stage.network.pulled_proofs();

    assert!(has_won(&deliver(1).await));

    let (_, pushed) = stage.network.traffic()[&Lane::Proofs];
    let copies = pushed / PROOF_BYTES as usize + stage.network.pulled_proofs();
    assert_eq!(2 + copies, holders(&stage, &proof_for(&leases[0])).len(), "two had it already");
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_checked_before_a_change_of_terms_is_checked_again() {
    let (stage, data) = (Stage::new(3, 0, |_| {}).await, batch_of(100, 1));
    let request = stage.sign(&stage.operator, stage.submission(first_batch(), &data));
    let submit = |node: usize| {
        let chunks = futures::stream::iter([Ok(data.clone())]);
        stage.nodes[node].writes.submit_batch(request.clone(), chunks)
    };
    (0..3).for_each(|node| stage.behave(node, Manner::MissesBatches));
    assert!(join_all((0..3).map(submit)).await.iter().all(Result::is_err));
    (0..3).for_each(|node| stage.behave(node, Manner::Sound));

    let other =
        StandInSettings { proof_bytes: 2 * PROOF_BYTES, ..StandInSettings::new(WORK, WORK) };
    let Profile { system, settings, .. } = other.profile(Depth::new(0).unwrap());
    let terms = BatchTerms { system, settings, window: Span::seconds(36_000), backlog_limit: 1 };
    let change = TermsChange { rollup: first_batch().rollup, from: Sequence(0), terms };
    let order = Order { nonce: 2, id: None, instruction: Instruction::SetTerms(change) };
    stage.nodes[0].writes.send(stage.sign(&stage.operator, order)).await.unwrap();

    let answer = submit(0).await;
    assert!(matches!(answer, Ok(Receipt::Admitted(_))), "{answer:?}");
}
