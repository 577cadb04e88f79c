//! A daemon of one slot owes a short job, and is offered another rollup's.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings, State, SystemName, Work};
use coppice_protocol::Key;
use coppice_prover::{Config, Daemon, Executor, GaveUp, HonestExecutor, Job};
use coppice_testbed::{FUNDS, eventually};
use tokio::sync::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::daemon::Line;
use crate::stage::{Stage, transactions};

const SHORT: Work = Work(4_000);
/// It outlasts the time to make good.
const LONG: Work = Work(400_000);

/// Takes each job's work over it, one job at a time. While it is broken, it then fails those of `heron`.
struct Machine {
    stock: HonestExecutor,
    slot: Mutex<()>,
    is_broken: AtomicBool,
}

#[async_trait]
impl Executor for Machine {
    fn systems(&self) -> Vec<SystemName> {
        self.stock.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        let _slot = self.slot.lock().await;
        sleep(Duration::from_millis(job.work().0)).await;
        if self.is_broken.load(Relaxed) && job.id().batch.rollup.to_string() == "heron" {
            return Err(GaveUp::failed(FailureCause::Other, "the device was reset"));
        }
        self.stock.prove(job).await
    }
}

struct Scene(Stage);

impl Scene {
    async fn set() -> Scene {
        let stage = Stage::new(3, 0, |rules| rules.make_good = Rules::default().make_good).await;
        for name in ["prover", "rival"] {
            stage.open_account(&Key::from_seed(name.as_bytes()), Instruction::Stake(FUNDS)).await;
        }
        Scene(stage)
    }

    async fn submit(&self, name: &str, work: Work) -> BatchId {
        let (key, name) = (Key::from_seed(name.as_bytes()), name.parse().unwrap());
        let profile = StandInSettings::new(work, Work(500)).profile(Depth::new(0).unwrap());
        let (start, window) = (State(Digest::ZERO), Span::seconds(7_200));
        let terms = Registration { name, profile, start, window, backlog_limit: 1, thrifty: false };
        self.0.open_account(&key, Instruction::Register(terms)).await;
        let batch = BatchId::new(name, Sequence(0));
        self.0.submit_as(batch, &key, transactions().bytes().clone()).await.unwrap();
        batch
    }

    fn start(&self, name: &str, refused: &[&str]) -> (Arc<Machine>, AbortOnDropHandle<()>) {
        let stock = HonestExecutor::new(self.0.nodes[0].genesis().systems()).inline();
        let machine = Arc::new(Machine { stock, slot: Mutex::default(), is_broken: false.into() });
        let refused_rollups = refused.iter().map(|it| it.parse().unwrap()).collect();
        let client = Line::to(&self.0, Duration::ZERO).client();
        let signer = Signer::new(client, Key::from_seed(name.as_bytes()))
            .with_conditions(Conditions { refused_rollups, ..Conditions::default() });
        let daemon = Daemon::new(signer, machine.clone(), Config { slots: 1, stake_target: None });
        let run = async { daemon.run(CancellationToken::new()).await.unwrap() };
        (machine, AbortOnDropHandle::new(tokio::spawn(run)))
    }

    /// Waits until the prover's view `is` so.
    async fn until(&self, is: impl Fn(&ProverView) -> bool) -> ProverView {
        let address = Key::from_seed(b"prover").address();
        for _ in 0..10_000 {
            if let Some(view) = self.0.nodes[0].reads.prover(address).await.ok().filter(&is) {
                return view;
            }
            sleep(Duration::from_millis(100)).await;
        }
        panic!("it never was: {:?}", self.0.nodes[0].reads.prover(address).await);
    }

    async fn is_final(&self, batch: BatchId) -> bool {
        self.0.nodes[0].reads.batch(batch).await.unwrap().record.finality.is_some()
    }

    async fn assert_made_good_and_went_on(&self) {
        let view =
            self.until(|it| it.waiting_bonds.is_empty() && it.expired_bonds.is_empty()).await;
        assert_eq!(view.tally.slashed, Amount::ZERO);
        self.until(|it| holds(it, "whale")).await;
    }
}

fn holds(view: &ProverView, rollup: &str) -> bool {
    let mut leases = view.assignments.iter().filter(|it| it.expires_at.is_some());
    leases.any(|it| it.lease.job.batch.rollup.to_string() == rollup)
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_comes_back_to_a_debt_and_a_long_offer_makes_good_first() {
    let scene = Scene::set().await;
    scene.submit("heron", SHORT).await;
    let first_run = scene.start("prover", &[]);
    scene.until(|it| holds(it, "heron")).await;
    drop(first_run);
    scene.submit("whale", LONG).await;
    scene.until(|it| !it.owed.is_empty() && !it.assignments.is_empty()).await;
    let _both = [scene.start("prover", &[]), scene.start("rival", &["whale"])];
    scene.assert_made_good_and_went_on().await;
}

#[tokio::test(start_paused = true)]
async fn a_long_job_is_not_claimed_while_one_that_was_given_back_may_yet_be_proved_by_a_rival() {
    for rival_comes_after in [0, 60].map(Duration::from_secs) {
        let scene = Scene::set().await;
        let (machine, _running) = scene.start("prover", &[]);
        machine.is_broken.store(true, Relaxed);
        scene.submit("heron", SHORT).await;
        scene.until(|it| holds(it, "heron")).await;
        scene.submit("whale", LONG).await;
        scene.until(|it| !it.waiting_bonds.is_empty()).await;
        machine.is_broken.store(false, Relaxed);
        sleep(rival_comes_after).await;
        let _rival = scene.start("rival", &["whale"]);
        scene.assert_made_good_and_went_on().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_job_gets_the_slot_of_a_debt_that_can_wait() {
    let scene = Scene::set().await;
    let (machine, _running) = scene.start("prover", &[]);
    machine.is_broken.store(true, Relaxed);
    scene.submit("heron", SHORT).await;
    scene.until(|it| !it.waiting_bonds.is_empty()).await;
    let batch = scene.submit("egret", SHORT).await;
    eventually("the short job", async || scene.is_final(batch).await.then_some(())).await;
    assert!(!scene.until(|_| true).await.owed.is_empty(), "it has waited for the debt to end");
}
