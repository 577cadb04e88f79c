//! A tight batch across an ocean: leaves that start before their entry is committed, verdicts that go
//! straight to the leader, and connections that are warmed beforehand.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{Client, Connection, Dial, Signer};
use coppice_coordinator::machine::Lane;
use coppice_market::*;
use coppice_proof::{BatchId, Depth, Digest, Sequence, StandInSettings, State, Work};
use coppice_protocol::{Key, Notice};
use coppice_prover::{Config, Daemon, HonestExecutor, Observer, Step};
use coppice_testbed::eventually;
use futures::stream;
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex, split};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::daemon::Line;
use crate::network::{Manner, ONE_WAY, Tamper};
use crate::round_trips::Distant;
use crate::stage::{Stage, member, proof_for, transactions};

const NODES: usize = 5;
const ROUND_TRIP: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_secs(3);

fn batch() -> BatchId {
    BatchId::new("swift".parse().unwrap(), Sequence(0))
}

fn operator() -> Key {
    Key::from_seed(b"swift")
}

/// Five nodes that are far apart, and a rollup of one leaf with this `window`.
async fn stage_with(window: Span) -> Stage {
    let stage = Stage::new(NODES, 0, |_| {}).await;
    let registration = Registration {
        name: batch().rollup,
        profile: StandInSettings::new(Work(700), Work(200)).profile(Depth::new(0).unwrap()),
        start: State(Digest::ZERO),
        window,
        backlog_limit: 1,
        thrifty: false,
    };
    stage.open_account(&operator(), Instruction::Register(registration)).await;
    *stage.network.distance.lock() = ROUND_TRIP / 2 - ONE_WAY;
    stage
}

async fn submit_at(stage: &Stage, node: usize) -> bool {
    let data = transactions().bytes().clone();
    let request = stage.sign(&operator(), stage.submission(batch(), &data));
    stage.nodes[node].writes.submit_batch(request, stream::iter([Ok(data)])).await.is_ok()
}

fn round_trips_since(start: Instant) -> f64 {
    start.elapsed().div_duration_f64(ROUND_TRIP)
}

#[tokio::test(start_paused = true)]
async fn a_leaf_s_very_offer_is_foretold_within_two_round_trips_of_its_batch() {
    let stage = stage_with(Span::seconds(3)).await;
    let prover = stage.hire("prover", 1).await;
    let mut work = Signer::new(Line::to(&stage, Duration::ZERO).client(), prover).work();
    let pushes = work.pushes();
    assert!(matches!(work.next().await, Ok(Notice::Welcome(_))));
    sleep(PAUSE).await;

    let began = Instant::now();
    let foretold = async { (pushes.next().await.notice, round_trips_since(began)) };
    let offered = async {
        loop {
            if let Notice::Offered(offer) = work.next().await.unwrap() {
                return offer;
            }
        }
    };
    let ((notice, took), offer, is_accepted) =
        tokio::join!(foretold, offered, submit_at(&stage, stage.follower()));

    assert!(is_accepted && took < 1.8, "it took {took:.2} round trips");
    assert_eq!(notice, Some(offer));
    assert!(work.is_pushed(notice.unwrap().lease.job));
}

/// From a root's arrival at a follower, until the leader has accepted it. Its prover must be paid once.
async fn round_trips_for_a_root(window: Span) -> f64 {
    let stage = stage_with(window).await;
    let prover = stage.hire("prover", 1).await;
    assert!(submit_at(&stage, 0).await);
    let held = stage.lease_offers(&prover).await.remove(0);
    let (leader, began) = (&stage.nodes[stage.leader()], Instant::now());
    let accepted = async {
        while leader.inspect(|market, _| market.prover(prover.address()).unwrap().tally.won == 0) {
            sleep(Duration::from_millis(1)).await;
        }
        round_trips_since(began)
    };
    let delivery = stage.deliver(stage.follower(), &prover, held.lease, proof_for(&held));
    let (took, receipt) = tokio::join!(accepted, delivery);
    receipt.unwrap();
    sleep(PAUSE).await;
    let tally = leader.reads.prover(prover.address()).await.unwrap().tally;
    assert_eq!((tally.won, tally.slashed), (1, Amount::ZERO));
    took
}

#[tokio::test(start_paused = true)]
async fn only_a_tight_batch_s_root_is_spared_the_way_back_to_its_gateway() {
    let tight = round_trips_for_a_root(Span::seconds(3)).await;
    let loose = round_trips_for_a_root(Span::seconds(30)).await;
    assert!(tight < 2.3 && loose >= 2.5, "they took {tight:.2} and {loose:.2} round trips");
}

struct NoEntries;

impl Tamper for NoEntries {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        (lane != Lane::Log).then_some(message)
    }
}

#[derive(Default)]
struct SentAhead(AtomicUsize);

impl Observer for SentAhead {
    fn observe(&self, _: LeaseId, step: Step<'_>) {
        self.0.fetch_add(matches!(step, Step::DeliveringAhead).into(), Ordering::Relaxed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leaf_whose_entry_a_new_leader_drops_is_neither_paid_nor_slashed() {
    let (stage, key) = (stage_with(Span::seconds(3)).await, Key::from_seed(b"prover"));
    let (address, stake) = (key.address(), Rules::default().minimum_stake.scaled(2, 1));
    stage.open_account(&key, Instruction::Stake(stake)).await;
    let executor = Arc::new(HonestExecutor::new(stage.nodes[0].genesis().systems()).inline());
    let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), key);
    let (config, ahead) = (Config { slots: 1, stake_target: None }, Arc::<SentAhead>::default());
    let daemon = Daemon::new(signer, executor, config).observed_by(ahead.clone());
    tokio::spawn(daemon.run(CancellationToken::new()));
    sleep(2 * PAUSE).await;

    // Only the leader and the daemon's gateway get the entry, and are then lost.
    let lost = [stage.leader(), 0];
    let others = Vec::from_iter((0..NODES).filter(|node| !lost.contains(node)));
    let cut = async {
        sleep(ROUND_TRIP / 2).await;
        others.iter().for_each(|&node| stage.tamper(node, Arc::new(NoEntries)));
        sleep(2 * ROUND_TRIP).await;
        lost.iter().for_each(|&node| stage.behave(node, Manner::CutOff));
        stage.network.tampers.lock().clear();
    };
    let (is_accepted, ()) = tokio::join!(submit_at(&stage, lost[0]), cut);
    assert!(!is_accepted && ahead.0.load(Ordering::Relaxed) == 1);

    sleep(10 * PAUSE).await;
    let reads = &stage.nodes[others[0]].reads;
    let prover = eventually("a new leader", async || reads.prover(address).await.ok()).await;
    let account = reads.account(address).await.unwrap();
    assert_eq!(reads.rollup(batch().rollup).await.unwrap().next_sequence, Sequence(0));
    assert_eq!((prover.tally.won, account.bonded, account.stake), (0, Amount::ZERO, stake));
}

/// A distant line with a slow start, which counts the bytes that come down it.
struct Cold(Distant, Arc<AtomicUsize>);

#[async_trait]
impl Dial for Cold {
    fn has_slow_start(&self) -> bool {
        true
    }

    async fn dial(&self, address: &str) -> io::Result<Box<dyn Connection>> {
        let ((mut answers, mut to_node), (near, far)) =
            (split(self.0.dial(address).await?), duplex(1 << 16));
        let ((mut calls, mut to_client), count) = (split(far), self.1.clone());
        tokio::spawn(async move { tokio::io::copy(&mut calls, &mut to_node).await });
        tokio::spawn(async move {
            let mut packet = [0; 1_500];
            while let Ok(length @ 1..) = answers.read(&mut packet).await {
                count.fetch_add(length, Ordering::Relaxed);
                _ = to_client.write_all(&packet[..length]).await;
            }
        });
        Ok(Box::new(near))
    }
}

#[tokio::test(start_paused = true)]
async fn a_prover_s_connection_is_warmed_once_and_only_when_it_has_stake() {
    let (stage, bytes) = (stage_with(Span::seconds(3)).await, Arc::<AtomicUsize>::default());
    let line = Cold(Distant(Line::to(&stage, Duration::ZERO), Arc::default()), bytes.clone());
    let client =
        Client::builder((0..NODES).map(|node| member(node).rpc_url)).dialer(Arc::new(line));
    let mut work = Signer::new(client.build().unwrap(), Key::from_seed(b"prover")).work();
    work.pushes().expect_slots(2);
    tokio::spawn(async move { while work.next().await.is_ok() {} });
    let megabytes = || bytes.load(Ordering::Relaxed) as f64 / f64::from(1 << 20);

    sleep(2 * PAUSE).await;
    assert!(megabytes() < 0.05, "a stranger was sent {} MB", megabytes());
    stage.hire("prover", 2).await;
    sleep(40 * PAUSE).await;
    assert!((3.9..4.1).contains(&megabytes()), "it was sent {} MB", megabytes());
}
