//! A running daemon whose proofs a test lets through one by one, and whose steps it reads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use anyhow::{Result, bail};
use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{Client, Operator, Signer};
use coppice_market::{
    Instruction, LeaseId, LeaseOutcome, Policy, ProverView, Registration, Rules, Span,
};
use coppice_proof::{
    Depth, Digest, Sequence, StandInSettings, State, SystemName, Systems, Transactions, Work,
};
use coppice_protocol::{GenesisFile, Key};
use coppice_prover::{
    Caution, Config, Daemon, DaemonError, Executor, GaveUp, HonestExecutor, Job, Observer, Step,
};
use coppice_testbed::{Cluster, Links, PATIENCE, eventually};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Duration, Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub(crate) const NODES: usize = 3;
pub(crate) const START: State = State(Digest::ZERO);

pub(crate) fn kestrel() -> Result<Registration> {
    Ok(Registration {
        name: "kestrel".parse()?,
        profile: StandInSettings::new(Work(1_000), Work(500)).profile(Depth::try_from(1)?),
        start: START,
        window: Span::seconds(3_600),
        backlog_limit: 1,
        thrifty: false,
    })
}

pub(crate) fn payments() -> Result<Transactions> {
    Ok(Transactions::new(["one payment", "another payment"])?)
}

/// A cluster with a rollup, and a prover's account that has money but no stake.
pub(crate) struct Stage {
    pub(crate) cluster: Cluster,
    pub(crate) client: Client,
    /// The prover's own links. Its home is node 0.
    pub(crate) links: Links,
    pub(crate) prover: Signer,
    pub(crate) key: Key,
    operator: Operator,
}

impl Stage {
    pub(crate) async fn set(change: impl FnOnce(&mut Rules)) -> Result<Self> {
        let cluster = Cluster::builder(NODES).genesis(|GenesisFile { rules, .. }| {
            // Unless a test says so, nothing lapses, expires or is raced, however slow the machine.
            rules.policy = Policy::Timeout;
            rules.offer_lifetime = Span::seconds(3_600);
            rules.lease_allowance = Span::seconds(3_600);
            change(rules);
        });
        let cluster = cluster.start().await;
        let (client, links) = (cluster.client(), Links::default());
        let operator = Operator::register(cluster.signer().await, kestrel()?).await?;
        let key = Key::random();
        Signer::new(client.clone(), key.clone()).order(Instruction::Faucet).await?;
        let line = Client::builder(cluster.cleartext_urls())
            .trusting_one()
            .dialer(Arc::new(links.clone()))
            .seed(0)
            .build()?;
        Ok(Self { cluster, client, links, prover: Signer::new(line, key.clone()), key, operator })
    }

    /// One slot, and the minimum stake.
    pub(crate) fn config(&self) -> Config {
        Config { slots: 1, stake_target: Some(self.cluster.genesis().rules.minimum_stake) }
    }

    pub(crate) fn start(&self) -> Running {
        self.start_as(self.prover.clone(), self.config())
    }

    pub(crate) fn start_as(&self, signer: Signer, config: Config) -> Running {
        self.start_with(signer, config, self.cluster.genesis().systems(), None)
    }

    pub(crate) fn start_with(
        &self,
        signer: Signer,
        config: Config,
        systems: Systems,
        caution: Option<Caution>,
    ) -> Running {
        let (sender, steps) = mpsc::unbounded_channel();
        let honest = HonestExecutor::new(systems);
        let hand = Arc::new(Hand {
            honest,
            turns: Semaphore::new(0),
            lie: Mutex::default(),
            started: AtomicUsize::new(0),
            receipts: AtomicUsize::new(0),
            sender,
        });
        let (daemon, shutdown) =
            (Daemon::new(signer, hand.clone(), config), CancellationToken::new());
        let daemon = caution.into_iter().fold(daemon, Daemon::with_caution);
        let run = tokio::spawn(daemon.observed_by(hand.clone()).run(shutdown.clone()));
        Running { hand, steps, shutdown, run: AbortOnDropHandle::new(run) }
    }

    /// Submits the one batch, of two leaves and a merge.
    pub(crate) async fn submit(&mut self) -> Result<()> {
        Ok(self.operator.submit(&payments()?).await.map(drop)?)
    }

    /// Lets `daemon` work freely until the batch is final, and checks its proof.
    pub(crate) async fn finish(&self, daemon: &Running) -> Result<()> {
        daemon.allow(100);
        tokio::select! {
            outcome = timeout(PATIENCE, self.operator.wait_final(Sequence(0))) => drop(outcome??),
            () = daemon.until_ended() => bail!("the daemon ended before the batch was final"),
        }
        self.operator.verified_proof(Sequence(0), START, &payments()?).await?;
        Ok(())
    }

    /// Waits until the stake is exactly at its target.
    pub(crate) async fn until_fully_staked(&self) {
        let look = async || {
            let account = self.client.account(self.prover.account()).await.ok()?;
            self.config().stake_target.filter(|&target| target == account.stake)
        };
        eventually("the stake to reach its target", look).await;
    }

    /// Waits until the market's view of the prover meets `condition`.
    pub(crate) async fn until(&self, condition: impl Fn(&ProverView) -> bool) -> ProverView {
        let look =
            async || self.client.prover(self.prover.account()).await.ok()?.filter(&condition);
        eventually("the prover's standing to change", look).await
    }
}

/// A daemon. Dropping this is a crash.
pub(crate) struct Running {
    hand: Arc<Hand>,
    steps: mpsc::UnboundedReceiver<(LeaseId, Seen)>,
    pub(crate) shutdown: CancellationToken,
    pub(crate) run: AbortOnDropHandle<Result<(), DaemonError>>,
}

/// The steps that the tests tell their stories in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Seen {
    Leased,
    Resumed,
    Won,
    Slashed,
    Gone,
    Passed,
    GivenBack,
}

impl Running {
    /// How many jobs its executor has been given.
    pub(crate) fn jobs_started(&self) -> usize {
        self.hand.started.load(SeqCst)
    }

    /// Waits until so many deliveries have been answered. A notice can tell of a win sooner.
    pub(crate) async fn until_arrivals(&self, count: usize) {
        let has_all = async || (self.hand.receipts.load(SeqCst) >= count).then_some(());
        eventually("the receipts", has_all).await;
    }

    async fn until_ended(&self) {
        while !self.run.is_finished() {
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Lets so many more proofs be made.
    pub(crate) fn allow(&self, proofs: usize) {
        self.hand.turns.add_permits(proofs);
    }

    /// Has the next proof be `bytes`.
    pub(crate) fn lie(&self, bytes: &'static str) {
        *self.hand.lie.lock() = Some(bytes.into());
        self.allow(1);
    }

    /// Waits for the next step, which must be `expected`, and says which lease took it.
    pub(crate) async fn sees(&mut self, expected: Seen) -> LeaseId {
        let step = timeout(PATIENCE, self.steps.recv()).await;
        let (lease, seen) = step.ok().flatten().expect("another step");
        assert_eq!(seen, expected, "{lease}");
        lease
    }

    /// Waits for the next step of one `lease`. Others may be claimed and given back meanwhile.
    pub(crate) async fn next_step_of(&mut self, lease: LeaseId) -> Seen {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let step = timeout_at(deadline, self.steps.recv()).await;
            match step.ok().flatten().expect("another step") {
                (of, seen) if of == lease => return seen,
                (other, seen) => assert!(matches!(seen, Seen::Leased | Seen::GivenBack), "{other}"),
            }
        }
    }
}

struct Hand {
    honest: HonestExecutor,
    turns: Semaphore,
    lie: Mutex<Option<Bytes>>,
    started: AtomicUsize,
    receipts: AtomicUsize,
    sender: mpsc::UnboundedSender<(LeaseId, Seen)>,
}

#[async_trait]
impl Executor for Hand {
    fn systems(&self) -> Vec<SystemName> {
        self.honest.systems()
    }

    async fn systems_change_from(&self, known: &[SystemName]) {
        self.honest.systems_change_from(known).await;
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        self.started.fetch_add(1, SeqCst);
        let proof = self.honest.prove(job).await?;
        self.turns.acquire().await.expect("it is never closed").forget();
        Ok(self.lie.lock().take().unwrap_or(proof))
    }
}

impl Observer for Hand {
    fn observe(&self, lease: LeaseId, step: Step<'_>) {
        let seen = match step {
            Step::Leased { .. } => Seen::Leased,
            Step::Resumed(_) => Seen::Resumed,
            Step::Ended(LeaseOutcome::Won { .. }) => Seen::Won,
            Step::Ended(LeaseOutcome::Forged { .. } | LeaseOutcome::Expired { .. }) => {
                Seen::Slashed
            }
            Step::Gone => Seen::Gone,
            Step::Declined(_) => Seen::Passed,
            Step::GivenBack => Seen::GivenBack,
            Step::Delivered { .. } => {
                self.receipts.fetch_add(1, SeqCst);
                return;
            }
            _ => return,
        };
        _ = self.sender.send((lease, seen));
    }
}
