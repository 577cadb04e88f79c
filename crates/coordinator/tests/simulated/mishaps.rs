//! A mishap of two minutes strikes a daemon that holds a lease, and a rival proves the job. No bond is lost.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::{BatchId, Position, SystemName};
use coppice_protocol::{AttemptsQuery, Key};
use coppice_prover::{Caution, Config, Daemon, Executor, GaveUp, HonestExecutor, Job};
use coppice_testbed::{FUNDS, Lie, Road, eventually};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::daemon::{Line, submit_to};
use crate::stage::{Stage, transactions};

const MISHAP: Duration = Duration::from_mins(2);
/// Too long for a free give-back, and short enough for the lease.
const JOB_TIME: Duration = Duration::from_secs(3);

/// The stock executor on a machine that takes [`JOB_TIME`], and then fails the job if it is broken.
struct Machine {
    stock: HonestExecutor,
    broken_until: Mutex<Option<Instant>>,
    tries: AtomicUsize,
}

#[async_trait]
impl Executor for Machine {
    fn systems(&self) -> Vec<SystemName> {
        self.stock.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        sleep(JOB_TIME).await;
        self.tries.fetch_add(1, Relaxed);
        if *self.broken_until.lock() > Some(Instant::now()) {
            return Err(GaveUp::failed(FailureCause::Other, "the device was reset"));
        }
        self.stock.prove(job).await
    }
}

struct Scene {
    stage: Stage,
    machine: Arc<Machine>,
    batch: BatchId,
}

fn stock(stage: &Stage) -> HonestExecutor {
    HonestExecutor::new(stage.nodes[0].genesis().systems()).inline()
}

fn daemon(line: Line, name: &str, executor: Arc<dyn Executor>) -> Daemon {
    let signer = Signer::new(line.client(), Key::from_seed(name.as_bytes()));
    Daemon::new(signer, executor, Config { slots: 1, stake_target: None })
        .with_caution(Caution::default())
}

fn run(daemon: Daemon) -> AbortOnDropHandle<()> {
    let run = async { daemon.run(CancellationToken::new()).await.unwrap() };
    AbortOnDropHandle::new(tokio::spawn(run))
}

impl Scene {
    async fn set() -> Scene {
        let stage = Stage::new(3, 0, |rules| rules.make_good = Rules::default().make_good).await;
        for name in ["prover", "rival"] {
            stage.open_account(&Key::from_seed(name.as_bytes()), Instruction::Stake(FUNDS)).await;
        }
        let batch = submit_to(&stage, "heron", (0, 1_000), transactions().bytes().clone()).await;
        let (broken_until, tries) = Default::default();
        let machine = Arc::new(Machine { stock: stock(&stage), broken_until, tries });
        Scene { stage, machine, batch }
    }

    fn line(&self) -> Line {
        Line::to(&self.stage, Duration::ZERO)
    }

    fn daemon(&self, line: Line) -> Daemon {
        daemon(line, "prover", self.machine.clone())
    }

    async fn view(&self) -> Option<ProverView> {
        self.stage.nodes[0].reads.prover(Key::from_seed(b"prover").address()).await.ok()
    }

    async fn start_until_leased(&self, line: Line) -> AbortOnDropHandle<()> {
        let running = run(self.daemon(line));
        eventually("a lease", async || self.view().await?.assignments.first()?.expires_at).await;
        running
    }

    /// Lets the mishap pass, while a rival proves the job.
    async fn wait_with_a_rival(&self) {
        let _rival = run(daemon(self.line(), "rival", Arc::new(stock(&self.stage))));
        sleep(MISHAP).await;
        assert!(!self.stage.nodes[0].reads.batch(self.batch).await.unwrap().record.is_open());
    }

    /// The first lease has ended with a proof, and none with a slash.
    async fn assert_made_good(&self) {
        let query = AttemptsQuery { job: self.batch.job(Position::leaf(0)), from: 0 };
        let attempts = async || self.stage.nodes[0].reads.attempts(query).await.unwrap();
        let settled = async || Some(attempts().await).filter(|page| page.open.is_empty());
        let page = eventually("every lease to end", settled).await;
        assert_eq!(page.ended[0].outcome, LeaseOutcome::Discharged);
        let view = self.view().await.unwrap();
        assert_eq!(view.tally.slashed, Amount::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_comes_back_with_no_disk_proves_its_expired_job() {
    let hide = Lie::Notices(|mut notice| {
        if let coppice_protocol::Notice::Welcome(welcome) = &mut notice {
            welcome.prover.iter_mut().for_each(|prover| prover.owed.clear());
        }
        vec![notice]
    });
    for lie in [None, Some(hide)] {
        let scene = Scene::set().await;
        drop(scene.start_until_leased(scene.line()).await);
        scene.wait_with_a_rival().await;
        let line = lie.into_iter().fold(scene.line(), |it, lie| it.with_a_liar(lie, Road::Stream));
        let _running = run(scene.daemon(line));
        scene.assert_made_good().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_is_stopped_as_it_comes_back_makes_good_first() {
    let (scene, stopped) = (Scene::set().await, CancellationToken::new());
    drop(scene.start_until_leased(scene.line()).await);
    scene.wait_with_a_rival().await;
    stopped.cancel();
    scene.daemon(scene.line()).run(stopped).await.unwrap();
    scene.assert_made_good().await;
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_was_cut_off_delivers_the_proof_that_it_has() {
    let scene = Scene::set().await;
    let line = scene.line();
    let cutter = line.cutter();
    let _running = scene.start_until_leased(line).await;
    sleep(JOB_TIME / 3).await;
    let cut = cutter.await;
    scene.wait_with_a_rival().await;
    drop(cut);
    scene.assert_made_good().await;
    assert_eq!(scene.machine.tries.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_was_given_back_late_is_tried_until_the_machine_is_mended() {
    for is_restarted in [false, true] {
        let scene = Scene::set().await;
        *scene.machine.broken_until.lock() = Some(Instant::now() + MISHAP);
        let running = scene.start_until_leased(scene.line()).await;
        eventually("a give-back", async || scene.view().await?.waiting_bonds.pop()).await;
        let running = Some(running).filter(|_| !is_restarted);
        scene.wait_with_a_rival().await;
        let _running = running.unwrap_or_else(|| run(scene.daemon(scene.line())));
        scene.assert_made_good().await;
        assert!(scene.machine.tries.load(Relaxed) <= 12, "it has not rested between its tries");
    }
}

#[tokio::test(start_paused = true)]
async fn a_proof_under_a_later_lease_makes_the_earlier_one_good_with_no_more_work() {
    let scene = Scene::set().await;
    *scene.machine.broken_until.lock() = Some(Instant::now() + MISHAP);
    let _running = scene.start_until_leased(scene.line()).await;
    eventually("a give-back", async || scene.view().await?.waiting_bonds.pop()).await;
    *scene.machine.broken_until.lock() = None;
    scene.assert_made_good().await;
    assert_eq!(scene.machine.tries.load(Relaxed), 2);
}

#[tokio::test(start_paused = true)]
async fn a_daemon_announces_no_slot_that_an_owed_job_fills() {
    let scene = Scene::set().await;
    drop(scene.start_until_leased(scene.line()).await);
    scene.wait_with_a_rival().await;
    let _running = run(scene.daemon(scene.line()));
    for slots in [0, 1] {
        eventually("its slots", async || (scene.view().await?.slots == slots).then_some(())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_that_nobody_can_prove_is_shown_as_failing_long_before_its_time_to_make_good_ends() {
    let scene = Scene::set().await;
    *scene.machine.broken_until.lock() = Some(Instant::now() + Duration::from_hours(1));
    let _both = ["prover", "rival"].map(|it| run(daemon(scene.line(), it, scene.machine.clone())));
    let reads = &scene.stage.nodes[0].reads;
    eventually("a verdict", async || reads.batch(scene.batch).await.unwrap().record.failing).await;
    assert_eq!(scene.view().await.unwrap().tally.slashed, Amount::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_is_still_unproved_is_tried_once_more_at_its_last_chance() {
    let scene = Scene::set().await;
    *scene.machine.broken_until.lock() = Some(Instant::now() + MISHAP);
    let running = scene.start_until_leased(scene.line()).await;
    eventually("a give-back", async || scene.view().await?.waiting_bonds.pop()).await;
    drop(running);
    // With no slots it gets no new lease on the job.
    let signer = Signer::new(scene.line().client(), Key::from_seed(b"prover"));
    let idle = Daemon::new(signer, scene.machine.clone(), Config { slots: 0, stake_target: None });
    let _running = run(idle);
    let tries = || scene.machine.tries.load(Relaxed);
    sleep(MISHAP).await;
    let before = tries();
    sleep(Duration::from_mins(4)).await;
    let view = scene.view().await.unwrap();
    assert_eq!((tries() - before, view.tally.won, view.waiting_bonds), (1, 1, vec![]));
}

/// A try that begins while the machine is broken never ends. It is stopped as the stock executor's are.
struct Hanging(Arc<Machine>);

#[async_trait]
impl Executor for Hanging {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        if *self.0.broken_until.lock() > Some(Instant::now()) {
            return Err(HonestExecutor::run_out_of_time(job).await);
        }
        self.0.prove(job).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_that_hangs_is_stopped_and_made_again() {
    let scene = Scene::set().await;
    *scene.machine.broken_until.lock() = Some(Instant::now() + MISHAP);
    let _running = run(daemon(scene.line(), "prover", Arc::new(Hanging(scene.machine.clone()))));
    eventually("a lease", async || scene.view().await?.assignments.first()?.expires_at).await;
    scene.wait_with_a_rival().await;
    sleep(2 * MISHAP).await;
    scene.assert_made_good().await;
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_is_stopped_tries_a_job_that_it_has_given_back_once_more() {
    for is_mended in [true, false] {
        let (scene, stop) = (Scene::set().await, CancellationToken::new());
        *scene.machine.broken_until.lock() = Some(Instant::now() + Duration::from_hours(1));
        let running = tokio::spawn(scene.daemon(scene.line()).run(stop.clone()));
        eventually("a lease", async || scene.view().await?.assignments.first()?.expires_at).await;
        scene.wait_with_a_rival().await;
        let tries = || scene.machine.tries.load(Relaxed);
        let earlier = tries();
        eventually("a try to fail", async || (tries() > earlier).then_some(())).await;
        scene.machine.broken_until.lock().take_if(|_| is_mended);
        let before = tries();
        stop.cancel();
        running.await.unwrap().unwrap();
        assert_eq!(tries() - before, 1);
        if is_mended {
            scene.assert_made_good().await;
        }
    }
}
