//! A daemon whose backend lets a lease down, or is not yet fit for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::{Instruction, Policy, Registration, Rules, Span};
use coppice_proof::*;
use coppice_protocol::Key;
use coppice_prover::{Config, Daemon, Executor, HonestExecutor};
use coppice_testbed::{FUNDS, eventually};
use parking_lot::Mutex;
use tokio::time::{Instant, advance, sleep};
use tokio_util::sync::CancellationToken;

use crate::daemon::Line;
use crate::execution::submit_a_leaf_of_a_program;
use crate::stage::{Stage, transactions};

const SECOND: Duration = Duration::from_secs(1);
const JOB_TIME: Duration = Duration::from_secs(30);

/// The stand-in as a backend, which needs [`JOB_TIME`] for a leaf and fails it as soon as it is broken.
#[derive(Clone, Debug)]
struct Frail(StandIn, Arc<Mutex<Health>>);

#[derive(Debug, Default)]
struct Health {
    is_starting: bool,
    is_under_test: bool,
    is_broken_until_restarted: bool,
    rejects_until_restarted: bool,
    tests: usize,
    broken_until: Option<Instant>,
    /// One try at a job of this rollup fails.
    unlucky: Option<RollupName>,
    restarts: usize,
    extra_time: Duration,
    breaks_at: Option<Instant>,
    executions_hang_until_restarted: bool,
}

impl Frail {
    /// A paused clock stands still while a blocking thread runs, so the job moves it.
    async fn work(self, rollup: RollupName) -> Result<(), ProveError> {
        let (end, restarts) = (Instant::now() + JOB_TIME, self.1.lock().restarts);
        while Instant::now() < end + self.1.lock().extra_time {
            advance(Duration::from_millis(1)).await;
            let mut health = self.1.lock();
            health.is_broken_until_restarted |=
                health.breaks_at.take_if(|at| *at <= Instant::now()).is_some();
            if health.is_broken_until_restarted
                || health.broken_until > Some(Instant::now())
                || health.unlucky.take_if(|it| *it == rollup).is_some()
                || health.restarts > restarts
            {
                return Err(ProveError::Unable("its device is lost".into()));
            }
        }
        Ok(())
    }
}

impl ProofSystem for Frail {
    fn is_remote(&self) -> bool {
        true
    }
    fn outage(&self) -> Option<String> {
        let health = &mut *self.1.lock();
        health.is_under_test &= health.broken_until > Some(Instant::now());
        (health.is_starting || health.is_under_test).then(|| "it is not fit".into())
    }
    fn doubt(&self) {
        let mut health = self.1.lock();
        (health.is_under_test, health.tests) = (true, health.tests + 1);
    }
    fn starts(&self) -> u64 {
        self.1.lock().restarts as u64 + 1
    }
    fn restart(&self) {
        let mut health = self.1.lock();
        (health.is_broken_until_restarted, health.rejects_until_restarted) = (false, false);
        health.executions_hang_until_restarted = false;
        health.restarts += 1;
    }
    fn sample(&self, _: u16) -> Result<Option<Sample>, CheckError> {
        let profile = StandInSettings::new(Work(1), Work(1)).profile(Depth::new(0).unwrap());
        Ok(Some(Sample::plain(profile.settings, transactions())))
    }
    fn execute_leaf(&self, _: &Task, _: &LeafInput, stop: Cancelled<'_>) -> Result<(), ProveError> {
        while self.1.lock().executions_hang_until_restarted {
            let moment = tokio::spawn(advance(Duration::from_millis(1)));
            if stop() || futures::executor::block_on(moment).is_err() {
                return Err(ProveError::Cancelled);
            }
        }
        let is_broken = self.1.lock().broken_until > Some(Instant::now());
        if is_broken { Err(ProveError::Unable("its device is lost".into())) } else { Ok(()) }
    }
    fn prove_leaf(
        &self,
        task: &Task,
        input: &LeafInput,
        stop: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        if self.1.lock().rejects_until_restarted
            || task.statement.job.batch.rollup.to_string() == "bad"
        {
            return Err(CheckError::rejected("the witness does not fit").into());
        }
        let work = tokio::spawn(self.clone().work(task.statement.job.batch.rollup));
        futures::executor::block_on(work).or(Err(ProveError::Cancelled))??;
        self.0.prove_leaf(task, input, stop)
    }
    fn check(&self, task: &Task, proof: &[u8]) -> Result<ProofId, CheckError> {
        self.0.check(task, proof)
    }
    fn name(&self) -> SystemName {
        self.0.name()
    }
    fn identity(&self) -> Digest {
        self.0.identity()
    }
    fn validate(&self, profile: &Profile) -> Result<(), CheckError> {
        self.0.validate(profile)
    }
    fn merge(&self, _: &Task, _: &[Proof; 2], _: Cancelled<'_>) -> Result<Bytes, ProveError> {
        unreachable!("each batch has one leaf")
    }
    fn describe(
        &self,
        profile: &Profile,
        tree: Tree,
        start: State,
        sample: &Transactions,
    ) -> Result<Manifest, CheckError> {
        self.0.describe(profile, tree, start, sample)
    }
    fn check_final(
        &self,
        _: &Profile,
        _: Tree,
        _: BatchId,
        _: State,
        _: &Transactions,
        _: &[u8],
    ) -> Result<State, CheckError> {
        unreachable!("a prover sees no batch")
    }
}

async fn submit(stage: &Stage, name: &str) {
    submit_work(stage, name, Work(10_000)).await;
}

async fn submit_work(stage: &Stage, name: &str, work: Work) {
    let (key, name) = (Key::from_seed(name.as_bytes()), name.parse().unwrap());
    let registration = Registration {
        name,
        profile: StandInSettings::new(work, Work(500)).profile(Depth::new(0).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(3_600),
        backlog_limit: 1,
        thrifty: false,
    };
    stage.open_account(&key, Instruction::Register(registration)).await;
    let batch = BatchId::new(name, Sequence(0));
    stage.submit_as(batch, &key, transactions().bytes().clone()).await.unwrap();
}

fn start_daemon(stage: &Stage, key: &Key, health: Health) -> (Frail, Arc<HonestExecutor>) {
    let backend = Frail(StandIn::new(stage.nodes[0].genesis().stand_in), Arc::new(health.into()));
    let executor = Arc::new(HonestExecutor::new(Systems::default().with(backend.clone())));
    let signer = Signer::new(Line::to(stage, Duration::ZERO).client(), key.clone());
    let daemon = Daemon::new(signer, executor.clone(), Config { slots: 2, stake_target: None });
    tokio::spawn(daemon.run(CancellationToken::new()));
    (backend, executor)
}

/// The `fault` comes at four fifths of the jobs of these `rollups`. Gives the number of restarts.
async fn wins_despite(rollups: &[&str], fault: impl FnOnce(&mut Health)) -> usize {
    let stage = Stage::new(3, 0, |rules| rules.policy = Policy::Race).await;
    let key = Key::from_seed(b"prover");
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let (backend, _) = start_daemon(&stage, &key, Health::default());
    let until_won = async |jobs: usize| {
        for _ in 0..300 {
            sleep(SECOND).await;
            let prover = stage.nodes[0].reads.prover(key.address()).await.unwrap();
            assert_eq!((prover.expired_bonds, prover.waiting_bonds), (vec![], vec![]));
            if prover.tally.won as usize == jobs {
                return;
            }
        }
        panic!("it has not won {jobs} jobs");
    };
    submit(&stage, "first").await;
    until_won(1).await;

    for rollup in rollups {
        submit(&stage, rollup).await;
    }
    sleep(JOB_TIME * 4 / 5).await;
    fault(&mut backend.1.lock());
    until_won(1 + rollups.len()).await;
    backend.1.lock().restarts
}

#[tokio::test(start_paused = true)]
async fn a_process_that_stays_broken_is_replaced_before_the_second_tries() {
    for rollups in [&["heron"][..], &["heron", "egret"]] {
        assert_eq!(wins_despite(rollups, |it| it.is_broken_until_restarted = true).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_passing_fault_does_not_use_up_the_second_try() {
    for length in [SECOND, 6 * SECOND] {
        wins_despite(&["heron"], |it| it.broken_until = Some(Instant::now() + length)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_job_s_failure_does_not_restart_the_process_under_another() {
    assert_eq!(wins_despite(&["heron", "egret"], |it| it.unlucky = "heron".parse().ok()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn no_second_try_waits_for_its_turn_until_it_is_too_late() {
    // Jobs of 36 s fail after 33 s, in leases of 88 s.
    let crash = |it: &mut Health| {
        (it.breaks_at, it.extra_time) = (Some(Instant::now() + 9 * SECOND), 6 * SECOND);
    };
    wins_despite(&["heron", "egret"], crash).await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_job_that_fails_once_is_proved_by_a_new_process() {
    assert_eq!(wins_despite(&["heron"], |it| it.unlucky = "heron".parse().ok()).await, 1);
}

/// Its leases expire meanwhile.
#[tokio::test(start_paused = true)]
async fn a_daemon_whose_backend_is_slow_to_start_reports_no_job_and_loses_no_bond() {
    let stage = Stage::new(3, 0, |rules| rules.make_good = Rules::default().make_good).await;
    let key = stage.hire("prover", 2).await;
    submit(&stage, "heron").await;
    submit(&stage, "egret").await;
    assert_eq!(stage.lease_offers(&key).await.len(), 2);
    let (backend, executor) =
        start_daemon(&stage, &key, Health { is_starting: true, ..Health::default() });
    let view = async || stage.nodes[0].reads.prover(key.address()).await.unwrap();
    for _ in 0..120 {
        sleep(SECOND).await;
        let prover = view().await;
        assert_eq!(prover.assignments.len() + prover.expired_bonds.len(), 2, "{prover:?}");
    }
    backend.1.lock().is_starting = false;
    assert_eq!(executor.systems(), [backend.name()]);
    eventually("both jobs to be won", async || (view().await.tally.won == 2).then_some(())).await;
    let prover = view().await;
    assert_eq!((prover.tally.slashed.0, prover.owed), (0, vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_backend_that_rejects_sound_jobs_is_replaced_and_a_bad_batch_is_tested_once() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let key = Key::from_seed(b"prover");
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let (backend, executor) = start_daemon(&stage, &key, Health::default());
    let until_won = async |jobs| {
        let won = async || stage.nodes[0].reads.prover(key.address()).await.ok();
        eventually("a proof", async || won().await.filter(|it| it.tally.won == jobs)).await
    };
    submit(&stage, "first").await;
    until_won(1).await;
    backend.1.lock().rejects_until_restarted = true;
    submit(&stage, "heron").await;
    assert_eq!(until_won(2).await.tally.slashed.0, 0);
    assert_eq!(backend.1.lock().restarts, 1);

    submit(&stage, "bad").await;
    sleep(60 * SECOND).await;
    assert_eq!(backend.1.lock().tests, 1);
    assert_eq!(executor.systems(), [backend.name()]);
}

#[tokio::test(start_paused = true)]
async fn a_job_larger_than_any_proved_gets_a_new_process_before_it_is_given_back() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (key, reads) = (Key::from_seed(b"prover"), &stage.nodes[0].reads);
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let (backend, _) = start_daemon(&stage, &key, Health::default());
    let until_won = async |jobs| {
        let view = async || reads.prover(key.address()).await.ok();
        eventually("a proof", async || view().await.filter(|it| it.tally.won == jobs)).await
    };
    submit(&stage, "first").await;
    until_won(1).await;
    backend.1.lock().is_broken_until_restarted = true;
    submit_work(&stage, "heron", Work(20_000)).await;
    until_won(2).await;
    let job = "heron/0".parse::<BatchId>().unwrap().job(Position::leaf(0));
    let page = reads.attempts(coppice_protocol::AttemptsQuery { job, from: 0 }).await.unwrap();
    let outcome = page.ended[0].outcome;
    assert!(matches!(outcome, coppice_market::LeaseOutcome::Won { .. }), "{outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_self_test_that_outlasts_a_lease_costs_no_bond() {
    let stage = Stage::new(3, 0, |rules| rules.make_good = Rules::default().make_good).await;
    let key = stage.hire("prover", 2).await;
    submit(&stage, "heron").await;
    assert_eq!(stage.lease_offers(&key).await.len(), 1);
    start_daemon(&stage, &key, Health { is_starting: true, ..Health::default() });
    sleep(600 * SECOND).await;
    let tally = stage.nodes[0].reads.prover(key.address()).await.unwrap().tally;
    assert_eq!((tally.won, tally.slashed.0), (1, 0));
}

/// The only daemon proves a sound leaf of a program, though its backend has a `fault`, and never blames it.
async fn proves_a_program_despite(fault: impl FnOnce(&mut Health)) {
    let (stage, key) = (Stage::new(3, 0, |_| {}).await, Key::from_seed(b"prover"));
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    fault(&mut start_daemon(&stage, &key, Health::default()).0.1.lock());
    let batch = submit_a_leaf_of_a_program(&stage).await;
    for _ in 0..600 {
        let record = stage.nodes[0].reads.batch(batch).await.unwrap().record;
        assert_eq!(record.failing, None);
        if record.finality.is_some() {
            return;
        }
        sleep(SECOND).await;
    }
    panic!("the batch is not final");
}

#[tokio::test(start_paused = true)]
async fn a_backend_that_fails_every_execution_blames_no_program() {
    proves_a_program_despite(|it| it.broken_until = Some(Instant::now() + 120 * SECOND)).await;
}

#[tokio::test(start_paused = true)]
async fn a_backend_whose_executions_hang_is_replaced() {
    proves_a_program_despite(|it| it.executions_hang_until_restarted = true).await;
}
