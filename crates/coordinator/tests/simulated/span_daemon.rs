//! The stock daemon runs spans. Whatever befalls one, no bond is lost and no finished job is proved again.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{Operator, Signer};
use coppice_market::*;
use coppice_proof::{
    BatchId, Capabilities, Depth, Digest, GuestProgram, JobId, Position, Sequence, Settings,
    StandInSettings, State, SystemName, Transactions, Work,
};
use coppice_protocol::{Key, Notice};
use coppice_prover::{
    Caution, Config, Daemon, Executor, GaveUp, HonestExecutor, Job, Observer, Step,
};
use coppice_testbed::{Lie, Road, eventually};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::daemon::Line;
use crate::stage::Stage;

const SLOTS: u32 = 4;
const DEPTH: u8 = 4;
const JOBS: usize = 31;
/// The fourth leaf of the second row of four, which no trial takes.
const VICTIM: Position = Position::leaf(7);

/// What befalls the [`VICTIM`] inside a span.
#[derive(Clone, Copy, PartialEq)]
enum Mishap {
    None,
    /// Once.
    Hangs,
    /// Too late for a free give-back, and until it is tried again to make good.
    Fails,
    /// Its program rejects it, every time.
    IsRejected,
}

/// The stock executor, on a machine that takes each job's declared time.
struct Server {
    stock: HonestExecutor,
    capabilities: Capabilities,
    mishap: Mutex<Mishap>,
    /// How often each job was proved under each lease.
    proved: Mutex<BTreeMap<(LeaseId, JobId), usize>>,
    /// Has one more owner for each job that is running.
    running: Arc<()>,
    offers: Mutex<Vec<Assignment>>,
    sent_ahead: Mutex<Vec<LeaseId>>,
}

#[async_trait]
impl Executor for Server {
    fn systems(&self) -> Vec<SystemName> {
        self.stock.systems()
    }

    fn capabilities(&self) -> Capabilities {
        self.capabilities
    }

    async fn execute(&self, job: &Job) -> Result<(), GaveUp> {
        self.stock.execute(job).await?;
        match (*self.mishap.lock(), job.id().position) {
            (Mishap::IsRejected, VICTIM) => Err(GaveUp::failed(FailureCause::InvalidInput, "no")),
            _ => Ok(()),
        }
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        let _running = Arc::clone(&self.running);
        job.inputs().await?;
        sleep(Duration::from_millis(job.work().0)).await;
        if job.id().position == VICTIM && job.assignment().span.is_some() {
            let mishap = *self.mishap.lock();
            match mishap {
                Mishap::Hangs => {
                    *self.mishap.lock() = Mishap::None;
                    pending().await
                }
                Mishap::Fails if job.assignment().expires_at.is_none() => {
                    let times = job.times().await.unwrap();
                    sleep((times.due_at - times.offered_at).scaled(1, 4).into()).await;
                    return Err(GaveUp::failed(FailureCause::Other, "the card was reset"));
                }
                _ => {}
            }
        }
        *self.proved.lock().entry((job.assignment().lease, job.id())).or_default() += 1;
        self.stock.prove(job).await
    }
}

impl Observer for Server {
    fn observe(&self, lease: LeaseId, step: Step<'_>) {
        match step {
            Step::Offered(offer) => self.offers.lock().push(offer.clone()),
            Step::DeliveringAhead => self.sent_ahead.lock().push(lease),
            _ => {}
        }
    }
}

struct Scene {
    stage: Stage,
    server: Arc<Server>,
    batch: BatchId,
    stop: CancellationToken,
}

fn stake() -> Amount {
    Rules::default().minimum_stake.scaled(14, 10)
}

impl Scene {
    async fn set(mishap: Mishap, capabilities: Capabilities) -> Scene {
        let stage = Stage::new(3, 0, |rules| rules.make_good = Rules::default().make_good).await;
        stage.open_account(&Key::from_seed(b"prover"), Instruction::Stake(stake())).await;
        let stock = HonestExecutor::new(stage.nodes[0].genesis().systems()).inline();
        let (proved, running, offers, sent_ahead) = Default::default();
        let mishap = Mutex::new(mishap);
        let server = Server { stock, capabilities, mishap, proved, running, offers, sent_ahead };
        let batch = BatchId::new("heron".parse().unwrap(), Sequence(0));
        Scene { stage, server: Arc::new(server), batch, stop: CancellationToken::new() }
    }

    /// Starts a daemon with the limit that `prover init` would set.
    async fn start(&self, lie: Option<Lie>) -> AbortOnDropHandle<()> {
        let line = Line::to(&self.stage, Duration::ZERO);
        let line = lie.into_iter().fold(line, |line, lie| line.with_a_liar(lie, Road::Stream));
        let signer = Signer::new(line.client(), Key::from_seed(b"prover"));
        let config = Config { slots: SLOTS, stake_target: None };
        let caution = Caution { max_at_risk: Some(stake().scaled(1, 2)), ..Caution::default() };
        let daemon = Daemon::new(signer, self.server.clone(), config).with_caution(caution);
        let run = daemon.observed_by(self.server.clone()).run(self.stop.clone());
        let running = AbortOnDropHandle::new(tokio::spawn(async { run.await.unwrap() }));
        eventually("its announcement", async || self.view().await).await;
        running
    }

    /// Each leaf's inputs are too long to come with an offer.
    async fn submit(&self, window: Span, program: Option<GuestProgram>) {
        let (key, name) = (Key::from_seed(b"heron"), self.batch.rollup);
        let settings =
            StandInSettings { proof_bytes: 40_000, ..StandInSettings::new(Work(1_000), Work(200)) };
        let mut profile = settings.recursive_profile(Depth::new(DEPTH).unwrap());
        if let Some(program) = &program {
            profile.settings =
                Settings::with_program(program.blob(), profile.settings.own()).unwrap();
        }
        let start = State(Digest::ZERO);
        let terms = Registration { name, profile, start, window, backlog_limit: 1, thrifty: false };
        self.stage.open_account(&key, Instruction::Register(terms.clone())).await;
        if let Some(program) = &program {
            let signer = Signer::new(Line::to(&self.stage, Duration::ZERO).client(), key.clone());
            Operator::register_with_program(signer, terms, program).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        let data = Transactions::new((0..1 << DEPTH).map(|leaf| vec![leaf; 30_000])).unwrap();
        self.stage.submit_as(self.batch, &key, data.bytes().clone()).await.unwrap();
    }

    async fn begin(mishap: Mishap, lie: Option<Lie>) -> (Scene, AbortOnDropHandle<()>) {
        let scene = Scene::set(mishap, Capabilities::ALL).await;
        let running = scene.start(lie).await;
        scene.submit(Span::seconds(3_600), None).await;
        (scene, running)
    }

    async fn view(&self) -> Option<ProverView> {
        self.stage.nodes[0].reads.prover(Key::from_seed(b"prover").address()).await.ok()
    }

    async fn until_a_span_is_leased(&self) -> Assignment {
        let is_leased = |it: &Assignment| it.span.is_some() && it.expires_at.is_some();
        eventually("a span", async || self.view().await?.assignments.into_iter().find(is_leased))
            .await
    }

    fn spans(&self) -> Vec<Assignment> {
        self.server.offers.lock().iter().filter(|it| it.span.is_some()).cloned().collect()
    }

    /// Waits until no bond is locked, and asserts that none was lost.
    async fn assert_no_loss(&self) {
        let (reads, address) = (&self.stage.nodes[0].reads, Key::from_seed(b"prover").address());
        let is_free = |account: &AccountView| account.bonded == Amount::ZERO;
        let free = async || reads.account(address).await.ok().filter(is_free);
        assert_eq!(eventually("every bond to be free", free).await.stake, stake());
    }

    /// The batch goes final, and the daemon earns every job's reward.
    async fn assert_all_paid(&self) {
        let reads = &self.stage.nodes[0].reads;
        eventually("finality", async || reads.batch(self.batch).await.unwrap().record.finality)
            .await;
        self.assert_no_loss().await;
        let rules = Rules::default();
        let least = rules.reward(Work(1_000)).scaled(16, 1) + rules.reward(Work(200)).scaled(15, 1);
        assert!(self.view().await.unwrap().tally.rewards >= least);
    }

    fn proofs_made(&self) -> usize {
        self.server.proved.lock().values().sum()
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_proves_each_job_once_under_far_fewer_leases() {
    let (scene, _running) = Scene::begin(Mishap::None, None).await;
    scene.assert_all_paid().await;
    assert_eq!(scene.proofs_made(), JOBS);
    assert!(scene.server.offers.lock().len() <= JOBS / 2, "{:?}", scene.server.offers.lock().len());
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_announces_no_spans_gets_single_jobs_and_is_paid() {
    let scene = Scene::set(Mishap::None, Capabilities::NOTICES).await;
    let _running = scene.start(None).await;
    scene.submit(Span::seconds(3_600), None).await;
    scene.assert_all_paid().await;
    assert_eq!((scene.spans().len(), scene.server.offers.lock().len()), (0, JOBS));
}

#[tokio::test(start_paused = true)]
async fn a_job_that_hangs_is_tried_again_under_the_same_lease() {
    let (scene, _running) = Scene::begin(Mishap::Hangs, None).await;
    scene.assert_all_paid().await;
    assert!(*scene.server.mishap.lock() == Mishap::None, "the job was in no span");
    assert_eq!((scene.proofs_made(), Arc::strong_count(&scene.server.running)), (JOBS, 1));
}

#[tokio::test(start_paused = true)]
async fn a_span_that_was_given_back_late_is_made_good_with_its_finished_proofs() {
    let (scene, _running) = Scene::begin(Mishap::Fails, None).await;
    let owed = eventually("a debt", async || scene.view().await?.owed.pop()).await.assignment;
    scene.assert_all_paid().await;
    let proved = scene.server.proved.lock();
    let own = Vec::from_iter(
        proved.iter().filter(|((lease, _), _)| *lease == owed.lease).map(|it| *it.1),
    );
    assert_eq!(own, vec![1; owed.span.unwrap().jobs.len()]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_in_the_middle_of_a_span_costs_no_bond_even_after_its_expiry() {
    for down in [Duration::ZERO, Duration::from_mins(2)] {
        let (scene, running) = Scene::begin(Mishap::None, None).await;
        scene.until_a_span_is_leased().await;
        drop(running);
        sleep(down).await;
        let _running = scene.start(None).await;
        scene.assert_all_paid().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_daemon_that_is_stopped_finishes_its_span() {
    let (scene, running) = Scene::begin(Mishap::None, None).await;
    let span = scene.until_a_span_is_leased().await;
    scene.stop.cancel();
    running.await.unwrap();
    scene.assert_no_loss().await;
    assert!(scene.view().await.unwrap().tally.rewards >= span.reward);
}

#[tokio::test(start_paused = true)]
async fn a_leaf_that_its_program_rejects_is_objected_to_before_its_span_is_claimed() {
    let scene = Scene::set(Mishap::IsRejected, Capabilities::ALL).await;
    let _running = scene.start(None).await;
    scene.submit(Span::seconds(3_600), Some(GuestProgram::new("a program".into()))).await;
    let objection = async || scene.stage.nodes[0].reads.batch(scene.batch).await.unwrap().objection;
    assert_eq!(eventually("an objection", objection).await.position, VICTIM);
    assert!(scene.spans().iter().any(|it| it.job_span().contains(VICTIM)));
    scene.assert_no_loss().await;
}

fn with_spans(mut notice: Notice, change: fn(&mut SpanTerms)) -> Vec<Notice> {
    if let Notice::Offered(offer) = &mut notice {
        offer.span.iter_mut().for_each(change);
    }
    vec![notice]
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_lies_about_spans_costs_no_bond() {
    let lies = [
        Lie::Notices(|it| with_spans(it, |span| span.jobs.clear())),
        Lie::Notices(|it| with_spans(it, |span| span.jobs.swap(0, 1))),
        Lie::Notices(|it| {
            with_spans(it, |span| span.jobs[0].task.statement.after.0 = Digest::ZERO)
        }),
        Lie::Notices(|it| with_spans(it, |span| span.jobs[0].work = Work(u64::MAX))),
        Lie::Notices(|mut notice| {
            if let Notice::Offered(offer) = &mut notice {
                offer.span = None;
            }
            vec![notice]
        }),
        Lie::FALSE_CANCELLATION,
        Lie::DENIED_CLAIM,
        Lie::SwallowsProofs,
        Lie::Inputs(100),
        Lie::Refuses("GetInputs"),
    ];
    for lie in lies {
        let (scene, _running) = Scene::begin(Mishap::None, Some(lie)).await;
        scene.assert_all_paid().await;
        assert!(!scene.spans().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_tight_batch_costs_no_bond_whatever_is_pushed() {
    let lies = [Lie::NO_PUSHES, Lie::FALSE_PUSHES, Lie::FALSE_CHILDREN, Lie::SWAPPED_NOTICES];
    for lie in [None].into_iter().chain(lies.map(Some)) {
        let scene = Scene::set(Mishap::None, Capabilities::ALL).await;
        let _running = scene.start(lie).await;
        scene.submit(Span::seconds(9), None).await;
        scene.assert_all_paid().await;
        assert!(!scene.spans().is_empty());
    }
}
