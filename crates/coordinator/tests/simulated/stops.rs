//! What a daemon's stops and restarts do to its record, and to what it has learnt of itself.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Signer;
use coppice_market::*;
use coppice_proof::{Position, SystemName};
use coppice_protocol::{AttemptsQuery, Key};
use coppice_prover::{Caution, Config, Daemon, Executor, GaveUp, HonestExecutor, Job};
use coppice_testbed::{FUNDS, eventually};
use tokio::sync::Notify;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::daemon::{Line, stage_with_a_stake, submit_to};
use crate::stage::{Stage, transactions};

fn stock(stage: &Stage) -> HonestExecutor {
    HonestExecutor::new(stage.nodes[0].genesis().systems()).inline()
}

fn daemon(stage: &Stage, name: &str, executor: Arc<dyn Executor>, slots: u32) -> Daemon {
    let client = Line::to(stage, Duration::ZERO).client();
    let signer = Signer::new(client, Key::from_seed(name.as_bytes()));
    Daemon::new(signer, executor, Config { slots, stake_target: None })
        .with_caution(Caution::default())
}

#[tokio::test(start_paused = true)]
async fn a_busy_daemon_that_stops_cleanly_lets_no_offer_lapse() {
    let (stage, address) = stage_with_a_stake().await;
    let batch = submit_to(&stage, "heron", (9, 1_000), transactions().bytes().clone()).await;
    let reads = &stage.nodes[0].reads;
    for run in 0..8 {
        let stop = CancellationToken::new();
        let running =
            tokio::spawn(daemon(&stage, "prover", Arc::new(stock(&stage)), 2).run(stop.clone()));
        sleep(Duration::from_millis(200 + 7 * run)).await;
        stop.cancel();
        running.await.unwrap().unwrap();
        sleep(Duration::from_secs(5)).await;
        let prover = reads.prover(address).await.unwrap();
        assert!(prover.tally.won > run, "it was not busy");
        assert_eq!(prover.lapsed_offers, [], "after run {run}");
    }
    assert_eq!(reads.batch(batch).await.unwrap().record.finality, None, "it ran out of work");
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_reaches_only_a_minority_knows_a_drain_from_a_rival_for_its_name() {
    let (stage, key) = (Stage::new(5, 0, |_| {}).await, Key::from_seed(b"prover"));
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let line = || Line::to(&stage, Duration::ZERO);
    let signer = Signer::new(line().without(&[2, 3, 4]).client(), key.clone());
    let daemon =
        Daemon::new(signer, Arc::new(stock(&stage)), Config { slots: 1, stake_target: None });
    let running = tokio::spawn(daemon.run(CancellationToken::new()));
    let view = async || stage.nodes[0].reads.prover(key.address()).await.ok();
    let view = eventually("its announcement", view).await;
    sleep(Duration::from_secs(1)).await;

    let owner = Signer::new(line().client(), key);
    let stop = owner.announcement(view.announcement_serial + 1, 0, view.systems);
    let stop = owner.sign_announcement(Announcement { instance: Daemon::DRAINED, ..stop }).await;
    owner.client().send(&stop.unwrap()).await.unwrap();
    assert_eq!(running.await.unwrap(), Ok(()));
}

/// Each job ends the daemon's process, until the machine is mended.
struct Fatal {
    stock: HonestExecutor,
    death: Notify,
    is_mended: AtomicBool,
}

#[async_trait]
impl Executor for Fatal {
    fn systems(&self) -> Vec<SystemName> {
        self.stock.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        if self.is_mended.load(Relaxed) {
            return self.stock.prove(job).await;
        }
        sleep(Duration::from_secs(3)).await;
        self.death.notify_one();
        std::future::pending().await
    }
}

impl Fatal {
    /// Starts the daemon again after each death, so many `seconds` later.
    async fn supervise(
        self: &Arc<Self>,
        stage: &Stage,
        folder: &Path,
        seconds: u64,
        stop: &CancellationToken,
    ) {
        loop {
            let daemon = daemon(stage, "prover", self.clone(), 1).keeping_inputs_in(folder.into());
            tokio::select! {
                ended = daemon.run(stop.clone()) => return ended.unwrap(),
                () = self.death.notified() => sleep(Duration::from_secs(seconds)).await,
            }
        }
    }
}

/// Submits a leaf of a new rollup, which a rival proves if the machine has not. Says if the machine claimed it.
async fn offer_a_leaf(stage: &Stage, number: usize) -> bool {
    let (name, reads) = (format!("heron-{number}"), &stage.nodes[0].reads);
    let batch = submit_to(stage, &name, (0, 1_000), transactions().bytes().clone()).await;
    sleep(Duration::from_secs(10)).await;
    let stop = CancellationToken::new();
    let rival = tokio::spawn(daemon(stage, "rival", Arc::new(stock(stage)), 1).run(stop.clone()));
    eventually("finality", async || reads.batch(batch).await.unwrap().record.finality).await;
    stop.cancel();
    rival.await.unwrap().unwrap();
    sleep(Duration::from_secs(40)).await;
    let query = AttemptsQuery { job: batch.job(Position::leaf(0)), from: 0 };
    let (ended, own) = (reads.attempts(query).await.unwrap().ended, Key::from_seed(b"prover"));
    ended.iter().any(|it| it.prover == own.address() && it.term.is_some())
}

#[tokio::test(start_paused = true)]
async fn a_daemon_remembers_which_jobs_kill_it_and_tries_one_soon_after_a_clean_stop() {
    for pause in [0, 5] {
        let ((stage, address), folder) = (stage_with_a_stake().await, tempfile::tempdir().unwrap());
        stage.open_account(&Key::from_seed(b"rival"), Instruction::Stake(FUNDS)).await;
        let (death, is_mended) = Default::default();
        let machine = Arc::new(Fatal { stock: stock(&stage), death, is_mended });
        let claims_among = async |numbers: std::ops::Range<usize>| {
            let (stop, mut claims) = (CancellationToken::new(), Vec::new());
            let offer = async {
                for number in numbers {
                    claims.push(offer_a_leaf(&stage, number).await);
                }
                stop.cancel();
            };
            tokio::join!(
                Box::pin(offer),
                Box::pin(machine.supervise(&stage, folder.path(), pause, &stop))
            );
            claims
        };
        let claims = claims_among(0..8).await;
        let lost = stage.nodes[0].reads.prover(address).await.unwrap().tally.expired;
        assert!((2..=3).contains(&lost), "it lost {lost} bonds: {claims:?}");

        machine.is_mended.store(true, Relaxed);
        let claims = claims_among(8..13).await;
        assert!(!claims[0] && claims[4], "{claims:?}");
    }
}
