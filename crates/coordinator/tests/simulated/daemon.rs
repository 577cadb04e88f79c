//! The SDK and the daemon, behind a gateway that lies or on a line that is slow.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::{
    Address, BatchId, Depth, Digest, Sequence, StandInSettings, State, SystemName, Work,
};
use coppice_protocol::{Key, LedgerQuery, Notice, SignedRequest, Welcome};
use coppice_prover::{Caution, Config, Daemon, Executor, GaveUp, HonestExecutor, Job};
use coppice_testbed::{FUNDS, Lie, Road, eventually};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub(crate) use crate::line::Line;
use crate::line::{Door, NODES};
use crate::stage::{Stage, first_batch, transactions};

/// Registers a rollup and submits a batch of two leaves and a merge, each of at most a second's work.
pub(crate) async fn submit(stage: &Stage, proof_bytes: u32) -> BatchId {
    submit_to(stage, "heron", (1, proof_bytes), transactions().bytes().clone()).await
}

pub(crate) async fn submit_to(
    stage: &Stage,
    name: &str,
    (depth, proof_bytes): (u8, u32),
    data: Bytes,
) -> BatchId {
    let (key, batch) =
        (Key::from_seed(name.as_bytes()), BatchId::new(name.parse().unwrap(), Sequence(0)));
    let settings = StandInSettings { proof_bytes, ..StandInSettings::new(Work(1_000), Work(500)) };
    let registration = Registration {
        name: batch.rollup,
        profile: settings.profile(Depth::new(depth).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(3_600),
        backlog_limit: 1,
        thrifty: false,
    };
    stage.open_account(&key, Instruction::Register(registration)).await;
    stage.submit_as(batch, &key, data).await.unwrap();
    batch
}

/// Has a daemon prove a batch under the default rules, while its home tells `lie`.
async fn costs_nothing_on(lie: Lie, road: Road) {
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let (key, reads) = (Key::from_seed(b"prover"), &stage.nodes[0].reads);
    let (address, stake) = (key.address(), Rules::default().minimum_stake);
    stage.open_account(&key, Instruction::Stake(stake)).await;

    let mut line = Line::to(&stage, Duration::ZERO);
    line = line.with_a_liar(lie, road);
    let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
    let config = Config { slots: 1, stake_target: Some(stake) };
    let daemon = Daemon::new(Signer::new(line.client(), key), executor, config);
    let caution = Caution { max_at_risk: Some(stake), ..Caution::default() };
    tokio::spawn(daemon.with_caution(caution).run(CancellationToken::new()));
    eventually("its announcement", async || reads.prover(address).await.ok()).await;

    let batch = submit(&stage, 1_000).await;
    let finality = async || reads.batch(batch).await.unwrap().record.finality;
    eventually("the batch to be final", finality).await;
    let (prover, account) =
        (reads.prover(address).await.unwrap(), reads.account(address).await.unwrap());
    assert_eq!((prover.tally.won, prover.tally.slashed), (3, Amount::ZERO));
    assert_eq!((account.bonded, account.stake), (Amount::ZERO, stake));
}

async fn costs_nothing(lie: Lie) {
    costs_nothing_on(lie, Road::Stream).await;
    costs_nothing_on(lie, Road::Calls).await;
}

#[tokio::test(start_paused = true)]
async fn a_false_task_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::FALSE_TASK).await;
}

#[tokio::test(start_paused = true)]
async fn a_false_cancellation_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::FALSE_CANCELLATION).await;
}

#[tokio::test(start_paused = true)]
async fn a_denied_claim_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::DENIED_CLAIM).await;
}

#[tokio::test(start_paused = true)]
async fn a_swallowed_proof_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::SwallowsProofs).await;
}

#[tokio::test(start_paused = true)]
async fn a_denial_of_the_inputs_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::Refuses("GetInputs")).await;
}

#[tokio::test(start_paused = true)]
async fn a_refused_work_stream_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::Refuses("Work")).await;
}

#[tokio::test(start_paused = true)]
async fn one_coordinator_cannot_make_a_daemon_stake_more_than_its_target() {
    costs_nothing_on(Lie::HidesStake, Road::Stream).await;
}

#[tokio::test(start_paused = true)]
async fn made_up_losses_do_not_idle_a_daemon_for_good() {
    let lie = Lie::Notices(|mut notice| {
        if let Notice::Welcome(Welcome { prover, .. }) = &mut notice
            && let Some(ProverView { tally, .. }) = prover
        {
            (tally.slashed, tally.deficit) = (Amount(u64::MAX), Amount(u64::MAX));
        }
        let Notice::Offered(offer) = &notice else { return vec![notice] };
        let record = LeaseRecord {
            height: 0,
            children: None,
            machine: None,
            lease: LeaseId { attempt: offer.lease.attempt + 1_000, ..offer.lease },
            prover: offer.prover(),
            offered_at: offer.offered_at,
            term: None,
            ended_at: offer.offered_at,
            outcome: LeaseOutcome::Expired { slashed: Rules::default().minimum_stake },
            proof: None,
        };
        vec![Notice::Ended(record.into()), notice]
    });
    costs_nothing_on(lie, Road::Stream).await;
}

/// Never ends a job, so each of its leases expires.
struct Stuck(HonestExecutor);

#[async_trait]
impl Executor for Stuck {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, _: &Job) -> Result<Bytes, GaveUp> {
        std::future::pending().await
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_hides_slashes_does_not_let_a_daemon_pass_its_limit() {
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let (key, limit) = (Key::from_seed(b"prover"), Amount(1_000));
    let address = key.address();
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let hide = Lie::Notices(|mut notice| {
        if let Notice::Ended(record) = &mut notice {
            record.outcome = LeaseOutcome::Excused;
        }
        vec![notice]
    });
    let mut line = Line::to(&stage, Duration::ZERO);
    line = line.with_a_liar(hide, Road::Stream);
    let executor = Arc::new(Stuck(HonestExecutor::new(stage.nodes[0].genesis().systems())));
    let config = Config { slots: 1, stake_target: None };
    let daemon = Daemon::new(Signer::new(line.client(), key), executor, config);
    let caution = Caution { max_at_risk: Some(limit), ..Caution::default() };
    tokio::spawn(daemon.with_caution(caution).run(CancellationToken::new()));

    submit(&stage, 1_000).await;
    sleep(Duration::from_secs(70)).await;
    let slashed = stage.nodes[0].reads.prover(address).await.unwrap().tally.slashed;
    assert!(slashed <= limit, "it lost more than its limit: {slashed}");
    assert!(slashed > Amount::ZERO, "it took no job");
}

/// Runs a careful daemon of two slots, until the handle is dropped.
pub(crate) fn start(
    stage: &Stage,
    line: Line,
    max_at_risk: Option<Amount>,
) -> AbortOnDropHandle<()> {
    let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
    let signer = Signer::new(line.client(), Key::from_seed(b"prover"));
    let daemon = Daemon::new(signer, executor, Config { slots: 2, stake_target: None });
    let daemon = daemon.with_caution(Caution { max_at_risk, ..Caution::default() });
    AbortOnDropHandle::new(tokio::spawn(async {
        daemon.run(CancellationToken::new()).await.unwrap()
    }))
}

pub(crate) async fn stage_with_a_stake() -> (Stage, Address) {
    let (stage, key) = (Stage::new(NODES, 0, |_| {}).await, Key::from_seed(b"prover"));
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    (stage, key.address())
}

type Kept = parking_lot::Mutex<Vec<SignedRequest>>;

/// The gateway keeps a daemon's claims, and sends them in 20 s later. Meanwhile the daemon may be
/// restarted behind a gateway that tells the `next` lie.
async fn kept_claims_cost_nothing(kept: &'static Kept, next: Option<Lie>) {
    let (stage, address) = stage_with_a_stake().await;
    let start_behind = |lie| {
        let mut line = Line::to(&stage, Duration::ZERO);
        line = line.with_a_liar(lie, Road::Calls);
        start(&stage, line, None)
    };
    let mut _daemon = start_behind(Lie::KeepsClaims(kept));
    // The look that a daemon makes as it starts must not see the offers.
    sleep(Duration::from_secs(3)).await;
    submit_to(&stage, "heron", (0, 1_000), transactions().bytes().clone()).await;
    eventually("a claim", async || kept.lock().first().map(drop)).await;
    if let Some(lie) = next {
        _daemon = start_behind(lie);
    }
    sleep(Duration::from_secs(20)).await;
    let (claims, thief) = (kept.lock().clone(), Line::to(&stage, Duration::ZERO).client());
    for claim in &claims {
        _ = thief.send(claim).await;
    }
    sleep(Duration::from_secs(60)).await;
    let tally = stage.nodes[0].reads.prover(address).await.unwrap().tally;
    assert_eq!((tally.slashed, tally.won), (Amount::ZERO, 1));
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_a_gateway_keeps_and_sends_in_late_costs_no_bond() {
    static KEPT: Kept = Kept::new(Vec::new());
    kept_claims_cost_nothing(&KEPT, None).await;
}

#[tokio::test(start_paused = true)]
async fn a_kept_claim_of_an_earlier_run_costs_no_bond() {
    static KEPT: Kept = Kept::new(Vec::new());
    let hide = Lie::Notices(|mut notice| match &mut notice {
        Notice::Welcome(Welcome { prover, .. }) => {
            prover.iter_mut().for_each(|prover| prover.assignments.clear());
            vec![notice]
        }
        _ => Vec::new(),
    });
    kept_claims_cost_nothing(&KEPT, Some(hide)).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_bond_is_above_every_limit_is_shown_as_failing() {
    let (stage, _) = stage_with_a_stake().await;
    let _daemon = start(&stage, Line::to(&stage, Duration::ZERO), Some(Amount(1)));
    let batch = submit(&stage, 1_000).await;
    let failing = async || stage.nodes[0].reads.batch(batch).await.unwrap().record.failing;
    assert_eq!(eventually("the job to be failing", failing).await.cause, FailureCause::BondTooHigh);
}

#[tokio::test(start_paused = true)]
async fn the_report_of_a_pass_cannot_be_used_once_the_offer_is_claimed() {
    static KEPT: Kept = Kept::new(Vec::new());
    let (stage, _) = stage_with_a_stake().await;
    let mut line = Line::to(&stage, Duration::ZERO);
    line = line.with_a_liar(Lie::KeepsGiveBacks(&KEPT), Road::Calls);
    let daemon = start(&stage, line, Some(Amount(1)));
    submit(&stage, 1_000).await;
    // The daemon must end before it announces itself again, which would bring it a new offer.
    let reported = async {
        while KEPT.lock().is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(coppice_testbed::PATIENCE, reported).await.expect("no report came");
    drop(daemon);

    let report = KEPT.lock()[0].clone();
    let lease = report.open::<GiveBack>(report.network).unwrap().request.lease;
    let client = Line::to(&stage, Duration::ZERO).client();
    let claim = stage.sign(&Key::from_seed(b"prover"), Claim::from(lease));
    let answer = client.send(&claim).await;
    assert!(matches!(answer, Ok(Receipt::Leased { .. })), "{answer:?}");
    assert!(client.send(&report).await.unwrap_err().is(RefusalCode::WrongTerms));
}

/// Runs out of time on every job, and says so as late as the stock executor does.
struct TooSlow(HonestExecutor);

#[async_trait]
impl Executor for TooSlow {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        sleep(job.assignment().time_allowed.scaled(9, 10).into()).await;
        Err(GaveUp::failed(FailureCause::OutOfTime, "the lease is about to expire"))
    }
}

/// It runs all along, with more slots than its limit covers. A quick rival shows each lease to have
/// been long enough, and then leaves the next batch to it.
#[tokio::test(start_paused = true)]
async fn a_running_daemon_that_is_too_slow_loses_no_more_than_its_limit_and_can_read_why() {
    let brisk =
        |rules: &mut Rules| (rules.lease_allowance, rules.slash_delay) = (Span(2_000), Span(500));
    let (stage, limit) = (Stage::new(NODES, 0, brisk).await, Amount(2_500));
    let (slow, quick) = (Key::from_seed(b"slow"), Key::from_seed(b"prover"));
    stage.open_account(&slow, Instruction::Stake(FUNDS)).await;
    stage.open_account(&quick, Instruction::Stake(FUNDS)).await;
    let (address, client) = (slow.address(), Line::to(&stage, Duration::ZERO).client());
    let executor = Arc::new(TooSlow(HonestExecutor::new(stage.nodes[0].genesis().systems())));
    let config = Config { slots: 4, stake_target: None };
    let daemon = Daemon::new(Signer::new(client.clone(), slow), executor, config);
    let caution = Caution { max_at_risk: Some(limit), ..Caution::default() };
    tokio::spawn(daemon.with_caution(caution).run(CancellationToken::new()));

    for rollup in ["heron", "egret", "ibis"] {
        let batch = submit_to(&stage, rollup, (2, 1_000), transactions().bytes().clone()).await;
        sleep(Duration::from_secs(1)).await;
        let _rival = start(&stage, Line::to(&stage, Duration::ZERO), None);
        eventually("finality", async || client.batch(batch).await.unwrap().record.finality).await;
        drop(_rival);
        sleep(Duration::from_secs(60)).await;
    }
    assert_eq!(stage.nodes[0].reads.prover(address).await.unwrap().tally.slashed, Amount(2_000));
    let query = LedgerQuery { account: Some(address), ..LedgerQuery::default() };
    let entries = client.agreed_entries(query, u64::MAX).await.unwrap();
    let slashes = entries
        .iter()
        .filter_map(|it| if let Reason::Slash(lease) = it.reason { Some(lease) } else { None });
    assert_eq!(slashes.clone().count(), 2);
    for lease in slashes {
        assert!(matches!(
            client.slash(lease).await.unwrap().slash.evidence,
            Evidence::Expiry { .. }
        ));
    }
}

/// One copy of so many bytes takes 40 s, so copies that share the line outlast a client's patience.
const LARGE: usize = 1_000_000;
const SLOW_BYTE: Duration = Duration::from_micros(40);

/// A backend's final proof may be this large, but not the stand-in's. So the gateways make one up.
#[tokio::test(start_paused = true)]
async fn a_final_proof_that_is_large_for_its_line_can_be_fetched() {
    static PROOF: [u8; LARGE] = [0; LARGE];
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let client = |down: Option<usize>| {
        let mut line = Line::to(&stage, SLOW_BYTE);
        let serve = |door: Door| door.behind(Lie::FinalProof(&PROOF), Road::Calls);
        line.doors = line.doors.into_iter().map(serve).collect();
        down.into_iter().for_each(|node| line.doors[node].0.close_channel());
        line.client()
    };
    let fetched = [
        client(None).final_proof(first_batch()).await,
        client(None).agreed_final_proof(first_batch()).await,
        client(Some(2)).agreed_final_proof(first_batch()).await,
    ];
    assert_eq!(fetched.map(|proof| proof.map(|it| it.len())), [Ok(LARGE), Ok(LARGE), Ok(LARGE)]);
}

#[tokio::test(start_paused = true)]
async fn a_slash_report_that_is_large_for_its_line_can_be_fetched() {
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let forger = stage.hire("forger", 1).await;
    submit(&stage, LARGE as u32).await;
    let leases = stage.lease_offers(&forger).await;
    stage.deliver(0, &forger, leases[0].lease, vec![1; LARGE].into()).await.unwrap();
    let report = Line::to(&stage, SLOW_BYTE).client().slash(leases[0].lease).await;
    assert_eq!(report.map(drop), Ok(()));
}
