//! A daemon whose job goes on for longer than its lease.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::{Amount, Instruction, Registration, Span};
use coppice_proof::{BatchId, Depth, Digest, StandInSettings, State, SystemName, Work};
use coppice_protocol::Key;
use coppice_prover::{Caution, Config, Daemon, DaemonError, Executor, GaveUp, HonestExecutor, Job};
use coppice_testbed::{FUNDS, eventually};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::daemon::{Line, stage_with_a_stake, submit_to};
use crate::stage::{Stage, transactions};

/// Never finishes a job, and watches the time as the stock executor does.
struct Endless(HonestExecutor);

#[async_trait]
impl Executor for Endless {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        Err(HonestExecutor::run_out_of_time(job).await)
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_never_finishes_is_given_back_before_its_lease_expires() {
    let (stage, address) = stage_with_a_stake().await;
    let executor = Arc::new(Endless(HonestExecutor::new(stage.nodes[0].genesis().systems())));
    let client = Line::to(&stage, Duration::ZERO).client();
    let signer = Signer::new(client.clone(), Key::from_seed(b"prover"));
    let daemon = Daemon::new(signer, executor, Config { slots: 1, stake_target: None });
    tokio::spawn(daemon.with_caution(Caution::default()).run(CancellationToken::new()));
    submit_to(&stage, "heron", (0, 1_000), transactions().bytes().clone()).await;

    let view = async || stage.nodes[0].reads.prover(address).await.ok();
    let expiry =
        eventually("a lease", async || view().await?.assignments.first()?.expires_at).await;
    eventually("its bond to wait", async || view().await?.waiting_bonds.first().map(drop)).await;
    let left = expiry - client.market().await.unwrap().lease_time;
    assert!((Span(500)..=Span(3_000)).contains(&left), "it was given back with {left} left");
}

async fn submit_a_minute_of_work(stage: &Stage, proof_bytes: u32) {
    let settings = StandInSettings { proof_bytes, ..StandInSettings::new(Work(60_000), Work(500)) };
    let (key, batch) = (Key::from_seed(b"heron"), "heron/0".parse::<BatchId>().unwrap());
    let registration = Registration {
        name: batch.rollup,
        profile: settings.profile(Depth::new(0).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(3_600),
        backlog_limit: 1,
        thrifty: false,
    };
    stage.open_account(&key, Instruction::Register(registration)).await;
    stage.submit_as(batch, &key, transactions().bytes().clone()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_interrupted_daemon_gives_a_job_back_only_while_that_is_free() {
    for (seconds, given_back, left_open) in [(3, 1, 0), (90, 0, 1)] {
        let (stage, address) = stage_with_a_stake().await;
        let executor = Arc::new(Endless(HonestExecutor::new(stage.nodes[0].genesis().systems())));
        let signer =
            Signer::new(Line::to(&stage, Duration::ZERO).client(), Key::from_seed(b"prover"));
        let daemon = Daemon::new(signer, executor, Config { slots: 1, stake_target: None });
        let stop = CancellationToken::new();
        let run = tokio::spawn(daemon.interrupted_by(stop.clone()).run(stop.clone()));
        submit_a_minute_of_work(&stage, 0).await;

        let view = async || stage.nodes[0].reads.prover(address).await.ok();
        eventually("a lease", async || view().await?.assignments.first()?.expires_at).await;
        sleep(Duration::from_secs(seconds)).await;
        stop.cancel();
        assert_eq!(run.await.unwrap(), Err(DaemonError::Interrupted { given_back, left_open }));
        let view = view().await.unwrap();
        let held = view.assignments.iter().filter(|it| it.expires_at.is_some()).count();
        assert_eq!((held, view.waiting_bonds.len()), (left_open, 0));
    }
}

/// The line needs 10 s for the proof.
#[tokio::test(start_paused = true)]
async fn an_interrupted_daemon_gives_back_a_job_whose_proof_is_still_on_its_way() {
    let (stage, _) = stage_with_a_stake().await;
    let executor = HonestExecutor::new(stage.nodes[0].genesis().systems()).inline();
    let line = Line::to(&stage, Duration::ZERO).with_a_slow_way_up(Duration::from_micros(10));
    let signer = Signer::new(line.client(), Key::from_seed(b"prover"));
    let daemon = Daemon::new(signer, Arc::new(executor), Config { slots: 1, stake_target: None });
    let stop = CancellationToken::new();
    let run = tokio::spawn(daemon.interrupted_by(stop.clone()).run(stop.clone()));
    submit_a_minute_of_work(&stage, 1_000_000).await;
    sleep(Duration::from_secs(3)).await;
    stop.cancel();
    assert_eq!(run.await.unwrap(), Err(DaemonError::Interrupted { given_back: 1, left_open: 0 }));
}

/// Needs two minutes for any job, and watches the time as the stock executor does.
struct Slow(HonestExecutor);

#[async_trait]
impl Executor for Slow {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        tokio::select! {
            biased;
            () = sleep(Duration::from_mins(2)) => self.0.prove(job).await,
            out_of_time = HonestExecutor::run_out_of_time(job) => Err(out_of_time),
        }
    }
}

/// The daemon learns that the job is long, and passes on leases that are too short for it.
#[tokio::test(start_paused = true)]
async fn a_daemon_proves_a_job_that_takes_a_hundred_times_its_work() {
    let (stage, address) = stage_with_a_stake().await;
    let executor = Arc::new(Slow(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline()));
    let client = Line::to(&stage, Duration::ZERO).client();
    let signer = Signer::new(client.clone(), Key::from_seed(b"prover"));
    let daemon = Daemon::new(signer, executor, Config { slots: 1, stake_target: None });
    tokio::spawn(daemon.with_caution(Caution::default()).run(CancellationToken::new()));
    let batch = submit_to(&stage, "heron", (0, 1_000), transactions().bytes().clone()).await;

    let mut record = client.batch(batch).await.unwrap().record;
    while record.is_open() {
        assert!(record.failing.is_none(), "a sound job was shown as failing");
        assert!(client.market().await.unwrap().time < record.admission.deadline, "it is late");
        sleep(Duration::from_secs(5)).await;
        record = client.batch(batch).await.unwrap().record;
    }
    assert_eq!(stage.nodes[0].reads.prover(address).await.unwrap().tally.slashed, Amount::ZERO);
}

/// Each try takes so many hundredths of its lease: the first, and then all others.
struct Uneven(HonestExecutor, AtomicU32, u32);

#[async_trait]
impl Executor for Uneven {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        let time =
            Duration::from(job.assignment().time_allowed) * self.1.swap(self.2, Relaxed) / 100;
        tokio::select! {
            biased;
            () = sleep(time) => self.0.prove(job).await,
            out_of_time = HonestExecutor::run_out_of_time(job) => Err(out_of_time),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_lease_is_made_good_whether_its_job_is_slow_or_hangs_once() {
    const MAKE_GOOD: Span = Span::seconds(10);
    for (first, others) in [(115, 115), (125, 125), (10_000, 50)] {
        let stage = Stage::new(3, 0, |rules| rules.make_good = MAKE_GOOD).await;
        let start = async |name: &str, first: u32, others| {
            let key = Key::from_seed(name.as_bytes());
            stage.open_account(&key, Instruction::Stake(FUNDS)).await;
            let stock = HonestExecutor::new(stage.nodes[0].genesis().systems()).inline();
            let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), key.clone());
            let config = Config { slots: 1, stake_target: None };
            let daemon = Daemon::new(signer, Arc::new(Uneven(stock, first.into(), others)), config);
            tokio::spawn(daemon.run(CancellationToken::new()));
            key.address()
        };
        let address = start("prover", first, others).await;
        submit_to(&stage, "heron", (0, 1_000), transactions().bytes().clone()).await;
        let view = async || stage.nodes[0].reads.prover(address).await.ok();
        let lease = async || view().await?.assignments.pop().filter(|it| it.expires_at.is_some());
        let length = Duration::from(eventually("a lease", lease).await.time_allowed);
        assert!(length >= Duration::from(MAKE_GOOD), "it is too short to show the bug: {length:?}");
        start("rival", 1, 1).await;
        sleep(2 * length + Duration::from_secs(15)).await;
        let view = view().await.unwrap();
        let open = view.waiting_bonds.len() + view.expired_bonds.len();
        assert_eq!((view.tally.slashed, open), (Amount::ZERO, 0), "{first}% and then {others}%");
    }
}
