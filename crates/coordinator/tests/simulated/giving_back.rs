//! A give-back undoes no forgery, and is called applied only if it was.

use std::time::Duration;

use coppice_market::{
    Assignment, Blob, Claim, FailureCause, GiveBack, LeaseOutcome, Receipt, RefusalCode, Span,
};
use coppice_protocol::ProofUpload;
use coppice_protocol::log::Record;
use tokio::time::sleep;

use crate::recollection::{outcome, until_expiry};
use crate::stage::{PROOF_BYTES, Stage, proof_for, transactions};

const SECOND: Duration = Duration::from_secs(1);

fn report_on(held: &Assignment) -> GiveBack {
    GiveBack { lease: held.lease, terms: None, cause: FailureCause::Other, objection: None }
}

/// Delivers junk to the first node, gives the job back at the `gateway`, and expects a slash.
async fn forge_and_give_back(stage: &Stage, gateway: usize) {
    let (prover, leases) = stage.lease_leaves("prover").await;
    let junk = vec![7; PROOF_BYTES as usize].into();
    let give_back = async {
        sleep(SECOND / 4).await;
        stage.nodes[gateway].writes.send(stage.sign(&prover, report_on(&leases[0]))).await
    };
    let (_, answer) = tokio::join!(stage.deliver(0, &prover, leases[0].lease, junk), give_back);
    let outcome = outcome(stage, 0, &leases[0]).await;
    assert!(matches!(outcome, LeaseOutcome::Forged { .. }), "{outcome:?} by node {gateway}");
    assert!(answer.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_forgery_is_slashed_though_its_job_is_given_back_during_the_check() {
    for (check, gateway) in [SECOND / 2, SECOND * 5].into_iter().cycle().zip(0..5) {
        let stage = Stage::with_checks_of(check, 5, 0, |_| {}).await;
        forge_and_give_back(&stage, gateway).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_quick_checker_that_has_found_a_forgery_does_not_outvote_a_slow_one() {
    for gateway in 0..3 {
        let mut stage = Stage::with_checks_of(SECOND * 5, 3, 0, |_| {}).await;
        stage.check_time = SECOND;
        stage.restart(0, false).await;
        sleep(SECOND * 20).await;
        forge_and_give_back(&stage, gateway).await;
    }
}

#[tokio::test(start_paused = true)]
async fn once_a_lease_has_ended_only_a_give_back_that_applied_is_called_applied() {
    let stage = Stage::new(3, 1, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let send = async |key, held| stage.nodes[1].writes.send(stage.sign(key, report_on(held))).await;
    sleep(3 * SECOND).await;
    assert_eq!(send(&prover, &leases[0]).await.unwrap(), Receipt::Applied);
    let rescuer = stage.hire("rescuer", 2).await;
    let rescue = loop {
        sleep(SECOND / 4).await;
        let mut held = stage.lease_offers(&rescuer).await.into_iter();
        if let Some(rescue) = held.find(|it| it.lease.job == leases[0].lease.job) {
            break rescue;
        }
    };
    stage.deliver(0, &rescuer, rescue.lease, proof_for(&rescue)).await.unwrap();
    until_expiry(&stage, 0, &leases[1], Span::ZERO).await;
    for held in &leases {
        assert!(matches!(outcome(&stage, 0, held).await, LeaseOutcome::Expired { .. }));
    }
    assert_eq!(send(&prover, &leases[0]).await.unwrap(), Receipt::Applied);
    assert!(send(&prover, &leases[1]).await.unwrap_err().is(RefusalCode::LeaseEnded));
    assert!(send(&rescuer, &rescue).await.unwrap_err().is(RefusalCode::LeaseEnded));
}

#[tokio::test(start_paused = true)]
async fn a_forgery_is_slashed_though_a_lying_gateway_asks_nobody_about_its_give_back() {
    for check in [SECOND / 2, SECOND * 5, SECOND * 20] {
        let stage = Stage::with_checks_of(check, 5, 0, |_| {}).await;
        let (prover, leases) = stage.lease_leaves("prover").await;
        let junk = vec![7; PROOF_BYTES as usize].into();
        let give_back = async {
            sleep(SECOND / 8).await;
            let bare = Record::Request(stage.sign(&prover, report_on(&leases[0])));
            assert_eq!(stage.nodes[4].commit(&bare).await.unwrap(), [Ok(Receipt::Applied)]);
        };
        _ = tokio::join!(stage.deliver(0, &prover, leases[0].lease, junk), give_back);
        let outcome = outcome(&stage, 0, &leases[0]).await;
        assert!(matches!(outcome, LeaseOutcome::Forged { .. }), "{outcome:?} after {check:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn so_is_a_forgery_that_was_its_offer_s_only_claim() {
    for check in [SECOND / 2, SECOND * 5, SECOND * 20] {
        let stage = Stage::with_checks_of(check, 5, 0, |_| {}).await;
        let prover = stage.hire("prover", 1).await;
        stage.submit(&stage.operator, transactions().bytes().clone()).await.unwrap();
        let offer = stage.assignments(&prover).await.remove(0);
        let junk = vec![7; PROOF_BYTES as usize];
        let delivery = Claim::by_delivery(offer.lease, &offer.task).deliver(Blob::of(&junk));
        let upload = ProofUpload { request: stage.sign(&prover, delivery), proof: junk.into() };
        let give_back = async {
            sleep(SECOND / 8).await;
            let bare = Record::Request(stage.sign(&prover, report_on(&offer)));
            assert_eq!(stage.nodes[4].commit(&bare).await.unwrap(), [Ok(Receipt::Applied)]);
        };
        _ = tokio::join!(stage.nodes[0].writes.deliver(upload), give_back);
        let outcome = outcome(&stage, 0, &offer).await;
        assert!(matches!(outcome, LeaseOutcome::Forged { .. }), "{outcome:?} after {check:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_give_back_that_a_majority_has_cleared_ends_its_lease_at_once() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let sent_at = tokio::time::Instant::now();
    stage.nodes[1].writes.send(stage.sign(&prover, report_on(&leases[0]))).await.unwrap();
    assert_eq!(outcome(&stage, 1, &leases[0]).await, LeaseOutcome::GivenBack);
    assert!(sent_at.elapsed() < 3 * SECOND);
}
