//! Proofs that come after the expiry, in time to save the bond.

use std::time::Duration;

use coppice_market::*;
use coppice_protocol::Key;
use futures::future::join_all;
use tokio::time::sleep;

use crate::guises::guise;
use crate::network::Manner;
use crate::punctual::is_slashed;
use crate::stage::{Stage, proof_for};

const MAKE_GOOD: Duration = Duration::from_secs(100);
const SECOND: Duration = Duration::from_secs(1);

/// A prover holds two short leases, and is offered no more.
async fn two_leases() -> (Stage, Key, Vec<Assignment>) {
    let edit = |rules: &mut Rules| {
        (rules.speedup, rules.make_good, rules.slash_delay) = (60, MAKE_GOOD.into(), Span(1_000));
    };
    let stage = Stage::new(3, 1, edit).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    (stage, prover, leases)
}

async fn until_long_expired(leases: &[Assignment]) {
    sleep(Duration::from(leases[0].time_allowed.max(leases[1].time_allowed)) + MAKE_GOOD / 2).await;
}

#[tokio::test(start_paused = true)]
async fn a_proof_after_the_expiry_saves_its_own_bond_and_no_other() {
    let (stage, prover, leases) = two_leases().await;
    until_long_expired(&leases).await;
    let owed = stage.nodes[1].reads.prover(prover.address()).await.unwrap().owed;
    assert!(owed.iter().map(|it| it.assignment.lease).eq(leases.iter().map(|it| it.lease)));
    stage.nodes[1].reads.inputs(leases[0].lease.job).await.unwrap();

    let answer = stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await;
    assert!(matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))), "{answer:?}");
    assert!(!is_slashed(&stage, &leases[1]).await);
    sleep(MAKE_GOOD / 2 + 5 * SECOND).await;
    assert!(!is_slashed(&stage, &leases[0]).await && is_slashed(&stage, &leases[1]).await);
}

#[tokio::test(start_paused = true)]
async fn a_late_proof_that_all_had_and_that_missed_the_log_is_paid_without_its_prover() {
    let (stage, prover, leases) = two_leases().await;
    until_long_expired(&leases).await;
    (0..3).for_each(|node| stage.behave(node, Manner::MissesProofs));
    let upload = guise(&stage, &prover, &leases[0], 0);
    let sent = stage.nodes.iter().map(|node| node.writes.deliver(upload.clone()));
    assert!(join_all(sent).await.iter().all(Result::is_err));
    (0..3).for_each(|node| stage.behave(node, Manner::Sound));

    sleep(MAKE_GOOD).await;
    let tally = stage.nodes[0].reads.prover(prover.address()).await.unwrap().tally;
    assert_eq!((tally.won, tally.slashed), (1, leases[1].bond));
}

#[tokio::test(start_paused = true)]
async fn a_proof_after_a_late_give_back_saves_the_bond() {
    let (stage, prover, leases) = two_leases().await;
    until_long_expired(&leases).await;
    let (lease, cause) = (leases[0].lease, FailureCause::Other);
    let report = stage.sign(&prover, GiveBack { lease, terms: None, cause, objection: None });
    assert_eq!(stage.nodes[0].writes.send(report).await, Ok(Receipt::Applied));

    let answer = stage.deliver(1, &prover, lease, proof_for(&leases[0])).await;
    assert!(matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))), "{answer:?}");
}

#[tokio::test(start_paused = true)]
async fn a_give_back_keeps_its_answer_once_the_lease_is_made_good() {
    let (stage, prover, leases) = two_leases().await;
    until_long_expired(&leases).await;
    let reports = [&leases[0], &leases[1]].map(|&Assignment { lease, .. }| {
        let cause = FailureCause::Other;
        stage.sign(&prover, GiveBack { lease, terms: None, cause, objection: None })
    });
    let [repeated, new] = reports;
    assert_eq!(stage.nodes[0].writes.send(repeated.clone()).await, Ok(Receipt::Applied));
    for held in &leases[..2] {
        stage.deliver(1, &prover, held.lease, proof_for(held)).await.unwrap();
    }
    assert_eq!(stage.nodes[2].writes.send(repeated).await, Ok(Receipt::Applied));
    let refusal = stage.nodes[2].writes.send(new).await.unwrap_err();
    assert!(refusal.is(RefusalCode::LeaseEnded), "{refusal}");
}
