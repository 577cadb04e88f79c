//! A daemon whose job fails when it has not yet heard that the lease has expired.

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
use crate::stage::Stage;

/// It misses the expiry, as one does that asks a silent gateway for the time.
struct FailsLate(HonestWorker);

#[async_trait]
impl Worker for FailsLate {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        sleep(Duration::from(job.assignment().time_allowed) + Duration::from_secs(1)).await;
        Err(GaveUp::failed(FailureCause::OutOfMemory, "the backend was killed"))
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_fails_just_after_its_expiry_is_given_back_as_out_of_time() {
    let (stage, key) = (Stage::new(3, 0, |_| {}).await, Key::from_seed(b"prover"));
    let address = key.address();
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), key);
    let worker = Arc::new(FailsLate(HonestWorker::new(stage.nodes[0].genesis().systems())));
    let daemon = Daemon::new(signer, worker, Config { slots: 1, stake_target: None });
    tokio::spawn(daemon.run(CancellationToken::new()));

    submit(&stage, 1_000).await;
    sleep(Duration::from_secs(40)).await;

    let account = stage.nodes[0].reads.account(address).await.unwrap();
    let tally = stage.nodes[0].reads.prover(address).await.unwrap().tally;
    assert_eq!(tally.slashed, Amount::ZERO, "a job that nobody proved cost a bond");
    assert!(account.bonded > Amount::ZERO, "it took no job");
}
