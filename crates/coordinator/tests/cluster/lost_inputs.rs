//! Every copy of a proof or a witness is lost, which is more than the network promises to survive.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{BatchOptions, Client, Operator};
use coppice_market::{
    Amount, Blob, Failing, FailureCause, LeaseOutcome, OpenPhase, Policy, Registration, Rules, Span,
};
use coppice_proof::{
    BatchId, Depth, Digest, Position, Sequence, StandInSettings, State, SystemName, Transactions,
    Work,
};
use coppice_protocol::{AttemptsQuery, ErrorCode};
use coppice_prover::{Config, Daemon, GaveUp, HonestWorker, Job, Worker};
use coppice_testbed::{Cluster, eventually};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::world::rewards;

const SIZE: usize = 3;
/// Enough that a check is worth moving to a remote worker.
const CHECK_HASHES: u64 = 20_000;
const LONG_BYTES: u32 = 20_000;
const START: State = State(Digest::ZERO);

/// An honest prover that starts a job only while the test lets it do jobs of that level.
struct Held {
    honest: HonestWorker,
    levels: watch::Receiver<u8>,
}

#[async_trait]
impl Worker for Held {
    fn systems(&self) -> Vec<SystemName> {
        self.honest.systems()
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        let level = job.assignment().lease.job.position.level;
        self.levels.clone().wait_for(|levels| level < *levels).await.map_err(GaveUp::because)?;
        self.honest.prove(job).await
    }
}

struct Scene {
    cluster: Cluster,
    client: Client,
    operator: Operator,
    /// How many levels of the tree may be proved.
    levels: watch::Sender<u8>,
    provers: JoinSet<()>,
}

impl Scene {
    async fn start(size: usize) -> Scene {
        Scene::under(size, |rules| rules.slash_delay = Span::seconds(1)).await
    }

    async fn under(size: usize, edit: impl FnOnce(&mut Rules)) -> Scene {
        let mut cluster = Cluster::builder(size).genesis(|it| edit(&mut it.rules)).start().await;
        for node in 0..size {
            cluster.add_worker(node).await;
        }
        for node in 0..size {
            let lists_all = async || {
                let directory = cluster.client_of(node).directory().await.ok()?;
                let mut workers = directory.holders.iter().flat_map(|holder| &holder.workers);
                workers.all(|worker| worker.address.is_some()).then_some(())
            };
            eventually("every worker to be in the directory", lists_all).await;
        }
        let settings = StandInSettings {
            proof_bytes: LONG_BYTES,
            check_hashes: CHECK_HASHES,
            ..StandInSettings::new(Work(10), Work(10))
        };
        let registration = Registration {
            name: "kestrel".parse().unwrap(),
            profile: settings.profile(Depth::new(1).unwrap()),
            start: START,
            window: Span::seconds(600),
            backlog_limit: 1,
            thrifty: false,
        };
        let operator = Operator::register(cluster.signer().await, registration).await.unwrap();
        let (client, levels) = (cluster.client(), watch::Sender::new(0));
        Scene { cluster, client, operator, levels, provers: JoinSet::new() }
    }

    async fn hire_provers(&mut self, levels: u8) {
        self.levels.send_replace(levels);
        for _ in 0..2 {
            let honest = HonestWorker::new(self.cluster.genesis().systems());
            let worker = Arc::new(Held { honest, levels: self.levels.subscribe() });
            let config = Config { slots: 2, stake_target: Some(Amount(10_000_000)) };
            let daemon = Daemon::new(self.cluster.signer().await, worker, config);
            self.provers.spawn(async { daemon.run(CancellationToken::new()).await.unwrap() });
        }
    }

    async fn submit(&mut self, witnesses: &[Bytes]) -> (BatchId, Transactions) {
        let names = [0, 1].map(|leaf| witnesses.get(leaf).map(|witness| Blob::of(witness)));
        let data = Transactions::new(["one", "two"]).unwrap().with_witnesses(&names).unwrap();
        let submitted =
            self.operator.submit_with_witnesses(BatchOptions::default(), &data, witnesses);
        (submitted.await.unwrap().batch, data)
    }

    fn wipe_every_worker(&mut self) {
        (0..SIZE).for_each(|worker| self.cluster.wipe_worker(worker));
        (0..SIZE).for_each(|worker| self.cluster.restart_worker(worker));
    }

    async fn fails_and_is_resubmitted(
        &mut self,
        batch: BatchId,
        at: Position,
        witnesses: &[Bytes],
    ) {
        let failing = async || self.client.batch(batch).await.unwrap().record.failing;
        let failing = eventually("the batch to be failing", failing).await;
        assert_eq!(failing, Failing { position: at, cause: FailureCause::InputsLost });
        let refusal = self.client.inputs(batch.job(at)).await.unwrap_err();
        assert!(refusal.is(ErrorCode::InputsLost), "{refusal}");

        self.operator.abandon(Sequence(0)).await.unwrap();
        let (_, data) = self.submit(witnesses).await;
        self.operator.wait_final(Sequence(0)).await.unwrap();
        self.operator.verified_proof(Sequence(0), START, &data).await.unwrap();
        let is_idle =
            async || (self.client.market().await.unwrap().headroom.busy_slots == 0).then_some(());
        eventually("every lease to end", is_idle).await;
        // This panics at a slash.
        rewards(&self.client).await;
        for node in 0..SIZE {
            self.cluster.whole(node).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_whose_proofs_are_lost_fails_and_can_be_resubmitted_and_nobody_is_slashed() {
    let mut scene = Scene::start(SIZE).await;
    scene.hire_provers(1).await;
    let (batch, _) = scene.submit(&[]).await;
    let proved = async || Some(scene.client.batch(batch).await.unwrap().levels[0].proved);
    eventually("both leaves to be proved", async || proved().await.filter(|it| *it == 2)).await;

    scene.wipe_every_worker();
    scene.levels.send_replace(2);
    scene.fails_and_is_resubmitted(batch, Position::leaf(0).parent(), &[]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_whose_witness_is_lost_fails_and_can_be_resubmitted_and_nobody_is_slashed() {
    let (mut scene, witnesses) = (Scene::start(SIZE).await, [vec![7; LONG_BYTES as usize].into()]);
    let (batch, _) = scene.submit(&witnesses).await;
    scene.wipe_every_worker();
    scene.hire_provers(2).await;
    scene.fails_and_is_resubmitted(batch, Position::leaf(0), &witnesses).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_inputs_of_a_job_that_is_proved_are_pruned_before_its_batch_is_final() {
    let (mut scene, witnesses) = (Scene::start(SIZE).await, [vec![7; LONG_BYTES as usize].into()]);
    scene.hire_provers(1).await;
    let (batch, _) = scene.submit(&witnesses).await;
    let refusal = async || scene.client.inputs(batch.job(Position::leaf(0))).await.err();
    let refusal = eventually("the leaf's witness to be let go", refusal).await;
    assert!(refusal.is(ErrorCode::Pruned), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_witness_is_on_the_coordinator_s_own_disk_once_it_is_acknowledged() {
    let mut scene = Scene::start(1).await;
    let (batch, _) = scene.submit(&["short".into()]).await;
    scene.cluster.wipe_worker(0);
    scene.hire_provers(2).await;
    let is_over = async || {
        let record = scene.client.batch(batch).await.unwrap().record;
        (!record.is_open() || record.failing.is_some()).then_some(record.failing)
    };
    assert_eq!(eventually("the batch to be final", is_over).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prover_whose_inputs_come_late_works_on_in_the_margin_after_expiry() {
    let short_leases =
        |it: &mut Rules| (it.policy, it.slash_delay) = (Policy::Timeout, Span::seconds(600));
    let mut scene = Scene::under(SIZE, short_leases).await;
    let (batch, _) = scene.submit(&[vec![7; LONG_BYTES as usize].into()]).await;
    (0..SIZE).for_each(|worker| scene.cluster.kill_worker(worker));
    scene.hire_provers(2).await;
    let query = AttemptsQuery { job: batch.job(Position::leaf(0)), from: 0 };
    let expired = async || {
        let open = scene.client.attempts(query).await.unwrap().open;
        open.iter().find(|lease| lease.phase == OpenPhase::Expired).map(|lease| lease.lease)
    };
    let lease = eventually("a lease to expire without being given back", expired).await;

    (0..SIZE).for_each(|worker| scene.cluster.restart_worker(worker));
    scene.operator.wait_final(Sequence(0)).await.unwrap();
    let ended = async || {
        let page = scene.client.attempts(query).await.unwrap();
        page.ended.iter().find(|record| record.lease == lease).map(|record| record.outcome)
    };
    let outcome = eventually("that lease to end", ended).await;
    assert!(matches!(outcome, LeaseOutcome::Won { .. } | LeaseOutcome::Discharged), "{outcome:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_coordinator_is_repairing_from_the_moment_that_it_drops_a_worker() {
    let mut scene = Scene::start(1).await;
    scene.submit(&[vec![7; LONG_BYTES as usize].into()]).await;
    scene.cluster.whole(0).await;
    scene.cluster.wipe_worker(0);
    let alone = async || scene.cluster.status(0).await.filter(|it| it.workers.len() == 1);
    assert!(eventually("the worker to be dropped", alone).await.repairing.is_some());
}
