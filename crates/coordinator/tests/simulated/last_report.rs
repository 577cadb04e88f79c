//! A daemon whose job ends when it has not yet heard that the lease has expired.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::{Amount, FailureCause, GiveBack, Instruction, Tally};
use coppice_proof::SystemName;
use coppice_protocol::{Key, SignedRequest};
use coppice_prover::{Config, Daemon, Executor, GaveUp, HonestExecutor, Job};
use coppice_testbed::{FUNDS, Lie, Road};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::daemon::{Line, submit};
use crate::punctual::{Drops, is_slashed, two_leases};
use crate::stage::{Stage, proof_for};

const SECOND: Duration = Duration::from_secs(1);

/// It misses the expiry, as one does that asks a silent gateway for the time.
struct EndsLate {
    stock: HonestExecutor,
    ending: Ending,
}

#[derive(Clone, Copy)]
struct Ending {
    /// How long the job takes, given the length of its lease.
    after: fn(Duration) -> Duration,
    proof_bytes: Option<u32>,
}

const LATE_FAILURE: Ending = Ending { after: |lease| lease + SECOND, proof_bytes: None };
const LATE_PROOF: Ending = Ending { proof_bytes: Some(1_000), ..LATE_FAILURE };

#[async_trait]
impl Executor for EndsLate {
    fn systems(&self) -> Vec<SystemName> {
        self.stock.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        sleep((self.ending.after)(job.assignment().time_allowed.into())).await;
        if self.ending.proof_bytes.is_some() {
            return Ok(proof_for(job.assignment()));
        }
        Err(GaveUp::failed(FailureCause::OutOfMemory, "the backend was killed"))
    }
}

/// The daemon's totals and its bonds, once its first lease would have been slashed.
async fn outcome(ending: Ending, spoil: impl Fn(Line) -> Line) -> (Tally, Amount) {
    let (stage, key) = (Stage::new(3, 0, |_| {}).await, Key::from_seed(b"prover"));
    let address = key.address();
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let signer = Signer::new(spoil(Line::to(&stage, Duration::ZERO)).client(), key);
    let stock = HonestExecutor::new(stage.nodes[0].genesis().systems());
    let executor = Arc::new(EndsLate { stock, ending });
    let daemon = Daemon::new(signer, executor, Config { slots: 1, stake_target: None });
    tokio::spawn(daemon.run(CancellationToken::new()));

    submit(&stage, ending.proof_bytes.unwrap_or(1_000)).await;
    sleep(Duration::from_secs(40)).await;

    let account = stage.nodes[0].reads.account(address).await.unwrap();
    (stage.nodes[0].reads.prover(address).await.unwrap().tally, account.bonded)
}

async fn assert_that_ending_late_is_free(ending: Ending, spoil: impl Fn(Line) -> Line) {
    let (tally, bonded) = outcome(ending, spoil).await;
    assert_eq!(tally.slashed, Amount::ZERO, "a job that nobody proved cost a bond");
    assert!(bonded > Amount::ZERO, "it took no job");
}

#[tokio::test(start_paused = true)]
async fn a_job_that_fails_just_after_its_expiry_is_given_back_as_out_of_time() {
    assert_that_ending_late_is_free(LATE_FAILURE, |line| line).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_whose_proof_is_refused_as_late_is_given_back_as_out_of_time() {
    assert_that_ending_late_is_free(LATE_PROOF, |line| line).await;
}

/// One upload takes 4 s. The copies for a majority would come after the slash.
#[tokio::test(start_paused = true)]
async fn a_late_proof_that_is_large_for_its_line_is_given_back_in_time() {
    let ending = Ending { after: |lease| lease - SECOND, proof_bytes: Some(1_000_000) };
    let slow = |line: Line| line.with_a_slow_way_up(Duration::from_micros(4));
    assert_that_ending_late_is_free(ending, slow).await;
}

#[tokio::test(start_paused = true)]
async fn a_gateway_cannot_swallow_a_report_that_is_sent_after_the_expiry() {
    static KEPT: parking_lot::Mutex<Vec<SignedRequest>> = parking_lot::Mutex::new(Vec::new());
    let lie = |line: Line| line.with_a_liar(Lie::KeepsGiveBacks(&KEPT), Road::Calls);
    assert_that_ending_late_is_free(LATE_PROOF, lie).await;
    assert_that_ending_late_is_free(LATE_FAILURE, lie).await;
}

/// There is no time to make the proof again.
#[tokio::test(start_paused = true)]
async fn a_proof_that_one_gateway_falsely_calls_late_still_wins() {
    let ending = Ending { after: |lease| lease - SECOND, ..LATE_PROOF };
    let lie = |line: Line| line.with_a_liar(Lie::CallsProofsLate, Road::Calls);
    let (tally, _) = outcome(ending, lie).await;
    assert!(tally.won > 0 && tally.slashed == Amount::ZERO, "{tally:?}");
}

/// Whether a lease is slashed whose report reached a majority after its expiry, within the grace.
async fn is_slashed_after_a_report_in_the_grace(is_censored: bool) -> bool {
    let (stage, prover, leases) = two_leases().await;
    let report = GiveBack {
        lease: leases[0].lease,
        terms: None,
        cause: FailureCause::OutOfTime,
        objection: None,
    };
    let request = stage.sign(&prover, report);
    if is_censored {
        (0..3).for_each(|node| stage.tamper(node, Arc::new(Drops(request.payload.clone()))));
    }
    sleep(Duration::from(leases[0].time_allowed) + SECOND / 4).await;

    let followers = (0..3).filter(|node| *node != stage.leader());
    let sent = followers.map(|node| stage.nodes[node].writes.send(request.clone()));
    let _ = timeout(3 * SECOND, join_all(sent)).await;
    stage.network.tampers.lock().clear();
    sleep(10 * SECOND).await;
    is_slashed(&stage, &leases[0]).await
}

#[tokio::test(start_paused = true)]
async fn a_report_in_the_grace_costs_no_bond() {
    assert!(!is_slashed_after_a_report_in_the_grace(false).await);
}

#[tokio::test(start_paused = true)]
async fn a_report_in_the_grace_that_is_kept_out_of_the_log_costs_no_bond() {
    assert!(!is_slashed_after_a_report_in_the_grace(true).await, "a censor cost a bond");
}
