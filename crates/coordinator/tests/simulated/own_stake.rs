//! An honest daemon keeps its stake, though it is stopped at a bad moment or its machine is flawed.

use std::future::pending;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::{Amount, Assignment, FailureCause, Instruction};
use coppice_proof::{Address, StandIn, SystemName};
use coppice_protocol::Key;
use coppice_prover::{Caution, Config, Daemon, Executor, GaveUp, Job};
use coppice_testbed::{FUNDS, eventually};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::daemon::{Line, submit_to};
use crate::stage::{Stage, proof_for, transactions};

/// Takes a job's usual time, which is too long for a free give-back, and then may fail it.
struct Flawed {
    is_of_kind: fn(&Assignment) -> bool,
    /// The prover that fails all jobs of the kind. It is the first to get one, whomever the scheduler prefers.
    victim: OnceLock<Address>,
}

impl Flawed {
    fn on(is_of_kind: fn(&Assignment) -> bool) -> Arc<Self> {
        Arc::new(Self { is_of_kind, victim: OnceLock::new() })
    }

    fn fails(&self, job: &Assignment) -> bool {
        (self.is_of_kind)(job) && *self.victim.get_or_init(|| job.prover()) == job.prover()
    }
}

#[async_trait]
impl Executor for Flawed {
    fn systems(&self) -> Vec<SystemName> {
        vec![StandIn::NAME.parse().unwrap()]
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        job.inputs().await?;
        let Some(times) = job.times().await else { return pending().await };
        sleep((times.due_at - times.offered_at).scaled(2, 3).into()).await;
        match self.fails(job.assignment()) {
            true => Err(GaveUp::failed(FailureCause::Other, "the flaw")),
            false => Ok(proof_for(job.assignment())),
        }
    }
}

async fn staked(stage: &Stage, name: &str) -> Key {
    let key = Key::from_seed(name.as_bytes());
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    key
}

fn daemon(line: Line, key: &Key, executor: Arc<Flawed>) -> Daemon {
    let (signer, config) =
        (Signer::new(line.client(), key.clone()), Config { slots: 1, stake_target: None });
    Daemon::new(signer, executor, config).with_caution(Caution::default())
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_is_stopped_as_it_restarts_finishes_its_lease_or_says_that_it_could_not() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (key, stopped) = (staked(&stage, "prover").await, CancellationToken::new());
    let start =
        |down| daemon(Line::to(&stage, Duration::ZERO).without(down), &key, Flawed::on(|_| false));
    let crashed = tokio::spawn(start(&[]).run(CancellationToken::new()));
    submit_to(&stage, "heron", (0, 1_000), transactions().bytes().clone()).await;
    let view = async || stage.nodes[0].reads.prover(key.address()).await.ok();
    eventually("a lease", async || view().await?.assignments.first()?.expires_at).await;
    crashed.abort();

    stopped.cancel();
    start(&[]).run(stopped.clone()).await.unwrap();
    let view = view().await.unwrap();
    assert_eq!((view.assignments.len(), view.tally.won), (0, 1));
    start(&[0, 1, 2]).run(stopped).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_machine_that_fails_one_kind_of_job_soon_leaves_that_kind_to_others() {
    let flaws: [fn(&Assignment) -> bool; 3] = [
        |job| job.lease.job.position.is_leaf(),
        |job| !job.lease.job.position.is_leaf(),
        |job| job.lease.job.position.level == 2,
    ];
    for flaw in flaws {
        let stage = Stage::new(3, 0, |_| {}).await;
        let executor = Flawed::on(flaw);
        for name in ["one", "other"] {
            let key = staked(&stage, name).await;
            let daemon = daemon(Line::to(&stage, Duration::ZERO), &key, executor.clone());
            tokio::spawn(daemon.run(CancellationToken::new()));
        }
        let mut batches = Vec::new();
        for name in ('a'..='z').map(|letter| format!("{letter}-{}", letter as u8)) {
            let data = transactions().bytes().clone();
            batches.push(submit_to(&stage, &name, (2, 1_000), data).await);
        }
        let reads = &stage.nodes[0].reads;
        for batch in batches {
            while reads.batch(batch).await.unwrap().record.is_open() {
                assert!(!reads.batch(batch).await.unwrap().record.late);
                sleep(Duration::from_secs(5)).await;
            }
        }
        let victim = *executor.victim.get().unwrap();
        let has_settled =
            async || (reads.account(victim).await.unwrap().bonded == Amount::ZERO).then_some(());
        eventually("its bonds to settle", has_settled).await;
        let tally = reads.prover(victim).await.unwrap().tally;
        assert!(tally.slashed > Amount::ZERO && tally.expired <= 3 && tally.won > 5, "{tally:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn jobs_that_nobody_proves_keep_no_daemon_from_sound_work() {
    let stage = Stage::new(3, 0, |_| {}).await;
    for name in ["one", "other"] {
        let executor = Flawed::on(|job| job.lease.job.batch.rollup.to_string() != "sound");
        let key = staked(&stage, name).await;
        let daemon = daemon(Line::to(&stage, Duration::ZERO), &key, executor);
        tokio::spawn(daemon.run(CancellationToken::new()));
    }
    let submit = |name| submit_to(&stage, name, (0, 1_000), transactions().bytes().clone());
    for name in ["heron", "egret"] {
        submit(name).await;
    }
    sleep(Duration::from_secs(60)).await;
    let sound = submit("sound").await;
    sleep(Duration::from_secs(50)).await;
    assert!(!stage.nodes[0].reads.batch(sound).await.unwrap().record.is_open());
}
