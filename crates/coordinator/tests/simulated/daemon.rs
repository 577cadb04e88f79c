//! The SDK and the daemon, behind a gateway that lies or on a line that is slow.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{Client, Connection, Dial, Signer};
use coppice_coordinator::{Limits, Node, serve_connections};
use coppice_market::*;
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings, State, SystemName, Work};
use coppice_protocol::{Key, Notice, Welcome};
use coppice_prover::{Caution, Config, Daemon, GaveUp, HonestWorker, Job, Worker};
use coppice_testbed::{FUNDS, Lie, Road, eventually};
use futures::{StreamExt, channel::mpsc};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, copy, duplex, split};
use tokio::sync::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tonic::transport::Endpoint;
use tower::service_fn;

use crate::stage::{Stage, first_batch, member, transactions};

const NODES: usize = 3;
const PACKET_BYTES: usize = 1_500;

/// Where a server takes its connections.
#[derive(Clone)]
struct Door(mpsc::UnboundedSender<DuplexStream>);

impl Door {
    fn of(node: &Arc<Node>) -> Door {
        let (door, incoming) = mpsc::unbounded();
        tokio::spawn(serve_connections(node.clone(), incoming, Limits::default()));
        Door(door)
    }

    fn behind(self, lie: Lie, road: Road) -> Door {
        let connect = service_fn(move |_| std::future::ready(self.knock().map(TokioIo::new)));
        let node = Endpoint::from_static("http://node").connect_with_connector_lazy(connect);
        let (door, incoming) = mpsc::unbounded();
        drop(lie.tell(road, node, incoming.map(Ok)).detach());
        Door(door)
    }

    fn knock(&self) -> io::Result<DuplexStream> {
        let (near, far) = duplex(PACKET_BYTES);
        self.0.unbounded_send(far).map(|()| near).map_err(io::Error::other)
    }
}

/// A client's way to the nodes. All their answers share it, and each byte takes `byte_time`.
struct Line {
    doors: Vec<Door>,
    byte_time: Arc<Mutex<Duration>>,
}

impl Line {
    fn to(stage: &Stage, byte_time: Duration) -> Line {
        Line {
            doors: stage.nodes.iter().map(Door::of).collect(),
            byte_time: Arc::new(Mutex::new(byte_time)),
        }
    }

    /// Its home is node 0.
    fn client(self) -> Client {
        let urls = (0..NODES).map(|node| member(node).rpc_url);
        Client::builder(urls).dialer(Arc::new(self)).seed(0).build().unwrap()
    }
}

#[async_trait]
impl Dial for Line {
    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let node = (0..NODES).find(|&node| member(node).rpc_url.ends_with(address)).unwrap();
        let (mut answers, mut to_node) = split(self.doors[node].knock()?);
        let (near, far) = duplex(PACKET_BYTES);
        let ((mut calls, mut to_client), line) = (split(far), self.byte_time.clone());
        let down = async move {
            let mut packet = [0; PACKET_BYTES];
            while let Ok(length @ 1..) = answers.read(&mut packet).await {
                let byte_time = line.lock().await;
                sleep(*byte_time * length as u32).await;
                drop(byte_time);
                _ = to_client.write_all(&packet[..length]).await;
            }
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = copy(&mut calls, &mut to_node) => {}
                () = down => {}
            }
        });
        Ok(Box::new(near))
    }
}

/// Registers a rollup and submits a batch of two leaves and a merge, each of at most a second's work.
async fn submit(stage: &Stage, proof_bytes: u32) -> BatchId {
    let (key, batch) =
        (Key::from_seed(b"heron"), BatchId::new("heron".parse().unwrap(), Sequence(0)));
    let settings = StandInSettings { proof_bytes, ..StandInSettings::new(Work(1_000), Work(500)) };
    let registration = Registration {
        name: batch.rollup,
        profile: settings.profile(Depth::new(1).unwrap()),
        start: State(Digest::ZERO),
        window: Span::seconds(3_600),
        backlog_limit: 1,
        thrifty: false,
    };
    stage.open_account(&key, Instruction::Register(registration)).await;
    stage.submit_as(batch, &key, transactions().bytes().clone()).await.unwrap();
    batch
}

/// Has a daemon prove a batch under the default rules, while its home tells `lie`.
async fn costs_nothing_on(lie: Lie, road: Road) {
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let (key, reads) = (Key::from_seed(b"prover"), &stage.nodes[0].reads);
    let (address, stake) = (key.address(), Rules::default().minimum_stake);
    stage.open_account(&key, Instruction::Stake(stake)).await;

    let mut line = Line::to(&stage, Duration::ZERO);
    line.doors[0] = line.doors[0].clone().behind(lie, road);
    let worker = Arc::new(HonestWorker::new(stage.nodes[0].genesis().systems()).inline());
    let config = Config { slots: 1, stake_target: Some(stake) };
    let daemon = Daemon::new(Signer::new(line.client(), key), worker, config);
    let caution = Caution { max_at_risk: Some(stake), ..Caution::default() };
    tokio::spawn(daemon.with_caution(caution).run(CancellationToken::new()));
    eventually("its announcement", async || reads.prover(address).await.ok()).await;

    let batch = submit(&stage, 1_000).await;
    let finality = async || reads.batch(batch).await.unwrap().record.finality;
    eventually("the batch to be final", finality).await;
    let (prover, account) =
        (reads.prover(address).await.unwrap(), reads.account(address).await.unwrap());
    assert_eq!((prover.tally.won, prover.tally.slashed), (3, Amount::ZERO));
    assert_eq!((account.bonded, account.stake), (Amount::ZERO, stake));
}

async fn costs_nothing(lie: Lie) {
    costs_nothing_on(lie, Road::Stream).await;
    costs_nothing_on(lie, Road::Calls).await;
}

#[tokio::test(start_paused = true)]
async fn a_false_task_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::FALSE_TASK).await;
}

#[tokio::test(start_paused = true)]
async fn a_false_cancellation_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::FALSE_CANCELLATION).await;
}

#[tokio::test(start_paused = true)]
async fn a_denied_claim_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::DENIED_CLAIM).await;
}

#[tokio::test(start_paused = true)]
async fn a_swallowed_proof_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::SwallowsProofs).await;
}

#[tokio::test(start_paused = true)]
async fn a_denial_of_the_inputs_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::Refuses("GetInputs")).await;
}

#[tokio::test(start_paused = true)]
async fn a_refused_work_stream_is_seen_through_within_a_usual_lease() {
    costs_nothing(Lie::Refuses("Work")).await;
}

#[tokio::test(start_paused = true)]
async fn one_coordinator_cannot_make_a_daemon_stake_more_than_its_target() {
    costs_nothing_on(Lie::HidesStake, Road::Stream).await;
}

#[tokio::test(start_paused = true)]
async fn made_up_losses_do_not_idle_a_daemon_for_good() {
    let lie = Lie::Notices(|mut notice| {
        if let Notice::Welcome(Welcome { prover, .. }) = &mut notice
            && let Some(ProverView { tally, .. }) = prover
        {
            (tally.slashed, tally.deficit) = (Amount(u64::MAX), Amount(u64::MAX));
        }
        let Notice::Offered(offer) = &notice else { return vec![notice] };
        let record = LeaseRecord {
            machine: None,
            lease: LeaseId { attempt: offer.lease.attempt + 1_000, ..offer.lease },
            prover: offer.prover(),
            offered_at: offer.offered_at,
            term: None,
            ended_at: offer.offered_at,
            outcome: LeaseOutcome::Expired { slashed: Rules::default().minimum_stake },
            proof: None,
        };
        vec![Notice::Ended(record.into()), notice]
    });
    costs_nothing_on(lie, Road::Stream).await;
}

/// Never ends a job, so each of its leases expires.
struct Stuck(HonestWorker);

#[async_trait]
impl Worker for Stuck {
    fn systems(&self) -> Vec<SystemName> {
        self.0.systems()
    }

    async fn prove(&self, _: &Job) -> Result<Bytes, GaveUp> {
        std::future::pending().await
    }
}

// Known issue: a daemon asks a majority for its losses only when it starts, or believes them high.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it lost more than its limit")]
async fn a_gateway_that_hides_slashes_does_not_let_a_daemon_pass_its_limit() {
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let (key, limit) = (Key::from_seed(b"prover"), Amount(1_000));
    let address = key.address();
    stage.open_account(&key, Instruction::Stake(FUNDS)).await;
    let hide = Lie::Notices(|mut notice| {
        if let Notice::Ended(record) = &mut notice {
            record.outcome = LeaseOutcome::Excused;
        }
        vec![notice]
    });
    let mut line = Line::to(&stage, Duration::ZERO);
    line.doors[0] = line.doors[0].clone().behind(hide, Road::Stream);
    let worker = Arc::new(Stuck(HonestWorker::new(stage.nodes[0].genesis().systems())));
    let config = Config { slots: 1, stake_target: None };
    let daemon = Daemon::new(Signer::new(line.client(), key), worker, config);
    let caution = Caution { max_at_risk: Some(limit), ..Caution::default() };
    tokio::spawn(daemon.with_caution(caution).run(CancellationToken::new()));

    submit(&stage, 1_000).await;
    sleep(Duration::from_secs(70)).await;
    let slashed = stage.nodes[0].reads.prover(address).await.unwrap().tally.slashed;
    assert!(slashed <= limit, "it lost more than its limit: {slashed}");
}

/// One copy of so many bytes takes 40 s, so copies that share the line outlast a client's patience.
const LARGE: usize = 1_000_000;
const SLOW_BYTE: Duration = Duration::from_micros(40);

/// A backend's final proof may be this large, but not the stand-in's. So the gateways make one up.
#[tokio::test(start_paused = true)]
async fn a_final_proof_that_is_large_for_its_line_can_be_fetched() {
    static PROOF: [u8; LARGE] = [0; LARGE];
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let client = |down: Option<usize>| {
        let mut line = Line::to(&stage, SLOW_BYTE);
        let serve = |door: Door| door.behind(Lie::FinalProof(&PROOF), Road::Calls);
        line.doors = line.doors.into_iter().map(serve).collect();
        down.into_iter().for_each(|node| line.doors[node].0.close_channel());
        line.client()
    };
    let fetched = [
        client(None).final_proof(first_batch()).await,
        client(None).agreed_final_proof(first_batch()).await,
        client(Some(2)).agreed_final_proof(first_batch()).await,
    ];
    assert_eq!(fetched.map(|proof| proof.map(|it| it.len())), [Ok(LARGE), Ok(LARGE), Ok(LARGE)]);
}

#[tokio::test(start_paused = true)]
async fn a_slash_report_that_is_large_for_its_line_can_be_fetched() {
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let forger = stage.hire("forger", 1).await;
    submit(&stage, LARGE as u32).await;
    let leases = stage.lease_offers(&forger).await;
    stage.deliver(0, &forger, leases[0].lease, vec![1; LARGE].into()).await.unwrap();
    let report = Line::to(&stage, SLOW_BYTE).client().slash(leases[0].lease).await;
    assert_eq!(report.map(drop), Ok(()));
}
