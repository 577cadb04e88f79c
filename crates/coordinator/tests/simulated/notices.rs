//! A tight batch and the stock daemon: pushed inputs and notices, behind a gateway that may lie or be silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings, State, Work};
use coppice_protocol::Key;
use coppice_prover::{Caution, Config, Daemon, HonestExecutor, Observer, Step};
use coppice_testbed::{Lie, Road, eventually};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::daemon::Line;
use crate::stage::{Stage, transactions};

const LEAVES: usize = 8;
const MERGES: usize = LEAVES - 1;
/// Too long to come with an offer, or to be kept by every member.
const PROOF_BYTES: u32 = 40_000;

#[derive(Default)]
struct Counts {
    claims: AtomicUsize,
    sent_ahead: AtomicUsize,
}

impl Observer for Counts {
    fn observe(&self, lease: LeaseId, step: Step<'_>) {
        match step {
            _ if lease.job.position.is_leaf() => {}
            Step::Claiming => _ = self.claims.fetch_add(1, Ordering::Relaxed),
            Step::DeliveringAhead => _ = self.sent_ahead.fetch_add(1, Ordering::Relaxed),
            _ => {}
        }
    }
}

/// Has a daemon on this `line` prove a tight batch, which must cost it nothing. Says how many merges
/// it sent before their offers, and how many it claimed.
async fn prove_on(line: impl FnOnce(Line) -> Line) -> (usize, usize) {
    prove_at(Stage::new(3, 0, |_| {}).await, line).await
}

async fn prove_at(stage: Stage, line: impl FnOnce(Line) -> Line) -> (usize, usize) {
    let (key, reads) = (Key::from_seed(b"prover"), &stage.nodes[0].reads);
    let (address, stake) = (key.address(), Rules::default().minimum_stake.scaled(2, 1));
    stage.open_account(&key, Instruction::Stake(stake)).await;
    let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
    let signer = Signer::new(line(Line::to(&stage, Duration::ZERO)).client(), key);
    let (config, counts) = (Config { slots: 8, stake_target: None }, Arc::<Counts>::default());
    let daemon = Daemon::new(signer, executor, config).observed_by(counts.clone());
    tokio::spawn(daemon.with_caution(Caution::default()).run(CancellationToken::new()));
    eventually("its announcement", async || reads.prover(address).await.ok()).await;

    let operator = Key::from_seed(b"swift");
    let batch = BatchId::new("swift".parse().unwrap(), Sequence(0));
    let settings = StandInSettings::new(Work(700), Work(200));
    let settings = StandInSettings { proof_bytes: PROOF_BYTES, ..settings };
    let registration = Registration {
        name: batch.rollup,
        profile: settings.profile(Depth::new(3).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(8),
        backlog_limit: 1,
        thrifty: false,
    };
    stage.open_account(&operator, Instruction::Register(registration)).await;
    sleep(Duration::from_secs(1)).await;
    stage.submit_as(batch, &operator, transactions().bytes().clone()).await.unwrap();
    let finality = async || reads.batch(batch).await.unwrap().record.finality;
    eventually("the batch to be final", finality).await;

    let (prover, account) =
        (reads.prover(address).await.unwrap(), reads.account(address).await.unwrap());
    assert_eq!((prover.tally.won as usize, prover.tally.slashed), (LEAVES + MERGES, Amount::ZERO));
    assert_eq!((account.bonded, account.stake), (Amount::ZERO, stake));
    (counts.sent_ahead.load(Ordering::Relaxed), counts.claims.load(Ordering::Relaxed))
}

async fn prove_behind(lie: Lie) -> usize {
    prove_on(|line| line.with_a_liar(lie, Road::Stream)).await.0
}

#[tokio::test(start_paused = true)]
async fn a_tight_batch_needs_no_fetch() {
    prove_on(|line| line.with_liars(Lie::Refuses("GetInputs"))).await;
}

#[tokio::test(start_paused = true)]
async fn its_merges_are_delivered_before_their_offers_and_need_no_claims() {
    let (sent_ahead, claims) = prove_on(|line| line).await;
    assert!(sent_ahead >= MERGES - 1, "only one merge may be a trial, and {sent_ahead} were not");
    assert!(claims + sent_ahead <= MERGES, "it claimed {claims}, and sent {sent_ahead} ahead");
}

#[tokio::test(start_paused = true)]
async fn a_busy_gateway_that_is_off_duty_still_checks_what_its_notices_wait_for() {
    let stage = Stage::with_checks_of(Duration::from_millis(5), 3, 0, |_| {}).await;
    *stage.network.distance.lock() = Duration::from_millis(10);
    let (sent_ahead, _) = prove_at(stage, |line| line).await;
    assert!(sent_ahead >= MERGES, "only {sent_ahead} merges had notices");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_pushes_nothing_costs_no_bond() {
    assert_eq!(prove_behind(Lie::NO_PUSHES).await, 0);
    assert_eq!(prove_behind(Lie::Refuses("WatchInputs")).await, 0);
}

#[tokio::test(start_paused = true)]
async fn false_pushed_inputs_cost_no_bond() {
    prove_behind(Lie::FALSE_PUSHES).await;
}

#[tokio::test(start_paused = true)]
async fn a_notice_of_other_children_costs_no_bond() {
    assert_eq!(prove_behind(Lie::FALSE_CHILDREN).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_notice_under_another_merge_s_lease_costs_no_bond() {
    assert!(prove_behind(Lie::SWAPPED_NOTICES).await > 0);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_swallows_deliveries_that_are_claims_costs_no_bond() {
    prove_behind(Lie::SwallowsProofs).await;
}
