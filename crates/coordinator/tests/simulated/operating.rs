//! What the SDK tells an operator of its batches, while another terminal acts on the same rollup.

use std::time::{Duration, SystemTime};

use coppice_client::{BatchOptions, Error, Operator, Signer};
use coppice_market::{Abandon, Amount, BatchTerms, Instruction, RefusalCode, Span, Submission};
use coppice_proof::{BatchId, Sequence, StandInSettings, Work};
use coppice_protocol::{ErrorCode, Key};
use futures::stream;
use tokio::time::{sleep, timeout};

use crate::daemon::Line;
use crate::network::Manner;
use crate::stage::{Stage, WORK, first_batch, proof_for, transactions};

const FIRST: Sequence = Sequence(0);

/// The stage, and its operator's own key at a terminal.
async fn desk() -> (Stage, Signer) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let owner = Signer::new(Line::to(&stage, Duration::ZERO).client(), stage.operator.clone());
    (stage, owner)
}

async fn open(signer: &Signer) -> Operator {
    Operator::open(signer.clone(), first_batch().rollup).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_refused_just_if_its_own_work_costs_more_than_its_cap_or_the_balance() {
    for work in [Work(WORK.0 / 10), Work(WORK.0 * 2)] {
        let (stage, owner) = desk().await;
        let (mut operator, batch) =
            (open(&owner).await, transactions().with_leaf_work(&[work]).unwrap());
        let quote = operator.quote(&batch).await.unwrap();
        let (cost, one) = (quote.fee + quote.handling_fee, Amount(1));
        let within = |most| BatchOptions { max_fee: Some(most), ..Default::default() };
        let mut is_refused = async |options, code: RefusalCode| {
            let foretold = operator.quote_with(options, &batch).await.unwrap().refusal.unwrap();
            let error = operator.submit_with(options, &batch).await.unwrap_err();
            assert!(matches!(&error, Error::Api(it) if it.is(code)), "{error:?}");
            assert_eq!((&*foretold.code, foretold.message), (error.code(), error.to_string()));
        };
        is_refused(within(cost - one), RefusalCode::FeeTooHigh).await;

        let unlooked = stage.submission(first_batch(), batch.bytes());
        let unlooked =
            stage.sign(&stage.operator, Submission { max_fee: Some(cost - one), ..unlooked });
        let bytes = stream::iter([Ok(batch.bytes().clone())]);
        let error = stage.nodes[0].writes.submit_batch(unlooked, bytes).await.unwrap_err();
        assert!(error.is(RefusalCode::FeeTooHigh), "{error}");

        let bank = Signer::new(owner.client().clone(), Key::from_seed(b"bank"));
        bank.order(Instruction::Faucet).await.unwrap();
        let balance = owner.client().account(owner.account()).await.unwrap().balance;
        let amount = balance - stage.nodes[0].genesis().rules.order_fee - cost + one;
        owner.order(Instruction::Transfer { to: bank.account(), amount }).await.unwrap();
        is_refused(within(cost), RefusalCode::InsufficientFunds).await;
        bank.order(Instruction::Transfer { to: owner.account(), amount: one }).await.unwrap();
        assert_eq!(operator.quote_with(within(cost), &batch).await.unwrap().refusal, None);
        assert_eq!(operator.submit_with(within(cost), &batch).await.unwrap().fee, quote.fee);
    }
}

#[tokio::test(start_paused = true)]
async fn a_quote_refuses_a_signer_that_the_submission_would() {
    let ((_stage, owner), key) = (desk().await, Key::from_seed(b"stranger"));
    let hot = Signer::with_hot_key(owner.client().clone(), owner.account(), key.clone());
    for signer in [hot, Signer::new(owner.client().clone(), key)] {
        let mut operator = open(&signer).await;
        let foretold = operator.quote(&transactions()).await.unwrap().refusal;
        let error = operator.submit(&transactions()).await.unwrap_err();
        assert_eq!(foretold.map(|it| it.code).as_deref(), Some(error.code()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_abandoned_before_the_wait_is_told_as_abandoned() {
    let (stage, owner) = desk().await;
    let mut submitter = open(&owner).await;
    submitter.submit(&transactions()).await.unwrap();
    let operators = [submitter, open(&owner).await];
    let both_are_told = async || {
        for operator in &operators {
            let answer = timeout(Duration::from_mins(1), operator.wait_final(FIRST)).await;
            assert!(answer.unwrap().unwrap_err().is(ErrorCode::Abandoned));
        }
    };
    let BatchId { rollup, sequence: from, epoch } = first_batch();
    owner.abandon(Abandon { rollup, from, epoch, data: None }).await.unwrap();
    both_are_told().await;

    // Another batch under its number is not the one that they wait for.
    let (prover, mut successor) = (stage.hire("prover", 1).await, open(&owner).await);
    successor.submit(&transactions()).await.unwrap();
    let lease = &stage.lease_offers(&prover).await[0];
    stage.deliver(0, &prover, lease.lease, proof_for(lease)).await.unwrap();
    successor.wait_final(FIRST).await.unwrap();
    both_are_told().await;
}

#[tokio::test(start_paused = true)]
async fn a_good_proof_under_other_settings_than_were_pinned_is_not_called_bad() {
    let (stage, owner) = desk().await;
    let (prover, mut operator) = (stage.hire("prover", 1).await, open(&owner).await);
    let terms = BatchTerms { window: Span::seconds(900), ..operator.registration().terms() };
    operator.set_terms(FIRST, terms.clone()).await.unwrap();
    let profile =
        StandInSettings::new(Work(20), Work(20)).profile(operator.registration().profile.depth);
    let terms = BatchTerms { settings: profile.settings.clone(), ..terms };
    owner.set_terms(first_batch().rollup, FIRST, terms).await.unwrap();
    let start = operator.submit(&transactions()).await.unwrap().start;
    let lease = &stage.lease_offers(&prover).await[0];
    stage.deliver(0, &prover, lease.lease, proof_for(lease)).await.unwrap();

    let error = operator.verified_proof(FIRST, start, &transactions()).await.unwrap_err();
    assert_eq!(error.code(), "profile_changed");
    assert!(!error.to_string().contains("::"), "programs in any language are shown this");
    operator.pin_profile(FIRST, profile);
    operator.verified_proof(FIRST, start, &transactions()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_operator_s_slow_clock_takes_nothing_from_the_window() {
    let (stage, owner) = desk().await;
    let own = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let lead = (own - stage.clocks[0].true_time().0 as i64).max(0) + 3_600_000;
    stage.clocks.iter().for_each(|clock| clock.set_skew(lead));
    sleep(Duration::from_secs(10)).await;
    let mut operator = open(&owner).await;
    sleep(Duration::from_secs(7)).await;
    let admission = operator.submit(&transactions()).await.unwrap();
    let left = admission.deadline - admission.admitted_at;
    assert!(left.0.abs_diff(operator.registration().window.0) < 500, "{left}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_applies_the_log_late_does_not_count_that_as_a_batch_s_time() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let late = (1..3).find(|&node| node != stage.leader()).unwrap();
    stage.behave(late, Manner::Straggling);
    let (prover, leases) = stage.lease_leaves("prover").await;
    stage.deliver(0, &prover, leases[0].lease, proof_for(&leases[0])).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    stage.behave(late, Manner::Sound);
    stage.until_these_serve(&[late]).await;

    let times = async |node: usize| stage.nodes[node].reads.batch_times(first_batch().into()).await;
    times(0).await.unwrap();
    let answer = times(late).await;
    assert!(answer.as_ref().is_err_and(|it| it.is(ErrorCode::NotFound)), "{answer:?}");
}
