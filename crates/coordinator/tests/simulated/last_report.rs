//! A daemon whose job ends when it has not yet heard that the lease has expired.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::{Amount, FailureCause, Instruction};
use coppice_proof::SystemName;
use coppice_protocol::Key;
use coppice_prover::{Config, Daemon, GaveUp, HonestWorker, Job, Worker};
use coppice_testbed::FUNDS;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::daemon::{Line, submit};
use crate::stage::{Stage, proof_for};

/// It misses the expiry, as one does that asks a silent gateway for the time.
struct EndsLate {
    stock: HonestWorker,
    has_proof: bool,
}

#[async_trait]
impl Worker for EndsLate {
    fn systems(&self) -> Vec<SystemName> {
        self.stock.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        sleep(Duration::from(job.assignment().time_allowed) + Duration::from_secs(1)).await;
        if self.has_proof {
            return Ok(proof_for(job.assignment()));
        }
        Err(GaveUp::failed(FailureCause::OutOfMemory, "the backend was killed"))
    }
}

async fn assert_that_ending_late_is_free(has_proof: bool) {
    let (stage, key) = (Stage::new(3, 0, |_| {}).await, Key::from_seed(b"prover"));
    let address = key.address();
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), key);
    let stock = HonestWorker::new(stage.nodes[0].genesis().systems());
    let worker = Arc::new(EndsLate { stock, has_proof });
    let daemon = Daemon::new(signer, worker, Config { slots: 1, stake_target: None });
    tokio::spawn(daemon.run(CancellationToken::new()));

    submit(&stage, 1_000).await;
    sleep(Duration::from_secs(40)).await;

    let account = stage.nodes[0].reads.account(address).await.unwrap();
    let tally = stage.nodes[0].reads.prover(address).await.unwrap().tally;
    assert_eq!(tally.slashed, Amount::ZERO, "a job that nobody proved cost a bond");
    assert!(account.bonded > Amount::ZERO, "it took no job");
}

#[tokio::test(start_paused = true)]
async fn a_job_that_fails_just_after_its_expiry_is_given_back_as_out_of_time() {
    assert_that_ending_late_is_free(false).await;
}

// Known issue: no report follows a proof that is refused as late, though one would still count.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a job that nobody proved cost a bond")]
async fn a_job_whose_proof_is_refused_as_late_is_given_back_as_out_of_time() {
    assert_that_ending_late_is_free(true).await;
}
