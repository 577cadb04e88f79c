//! A burst of far more bytes than the coordinators' lines carry.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_market::{Assignment, Claim};
use coppice_proof::{Address, BatchId};
use coppice_protocol::Key;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::runtime::{Builder, RngSeed};
use tokio::sync::Mutex;
use tokio::time::{Instant, interval, sleep};

use crate::daemon::submit_to;
use crate::network::Manner;
use crate::stage::{Stage, proof_for, transactions};

const PROOF_BYTES: u32 = 100_000;
/// That is 10 Mbit/s.
const BYTES_PER_MILLISECOND: usize = 1_250;
/// The messages on a line take turns of this many bytes.
const TURN_BYTES: usize = 4 * BYTES_PER_MILLISECOND;

/// Each node's line: outwards, and inwards.
#[derive(Default)]
pub(crate) struct ThinLines(BTreeMap<Address, [Mutex<()>; 2]>);

impl ThinLines {
    /// Takes so many `bytes` from one end to the other. A client is no end, since its own line is fat.
    pub(crate) async fn carry(&self, ends: [Option<Address>; 2], bytes: usize) {
        let cross = async |way: usize| {
            let Some(lines) = ends[way].and_then(|it| self.0.get(&it)) else { return };
            for sent in (0..bytes).step_by(TURN_BYTES) {
                let (_turn, millis) = (
                    lines[way].lock().await,
                    (bytes - sent).min(TURN_BYTES) / BYTES_PER_MILLISECOND,
                );
                if millis > 0 {
                    sleep(Duration::from_millis(millis as u64)).await;
                }
            }
        };
        tokio::join!(cross(0), cross(1));
    }
}

/// Claims, fetches, proves and delivers through one `gateway`.
async fn prove(stage: &Stage, prover: &Key, offer: Assignment, gateway: usize) {
    let (node, lines) = (&stage.nodes[gateway], stage.network.thin_lines.get().unwrap());
    if node.writes.send(stage.sign(prover, Claim::from(offer.lease))).await.is_ok() {
        lines.carry([Some(node.address()), None], offer.input_bytes.unwrap() as usize).await;
        sleep(Duration::from_millis(offer.work.0)).await;
        lines.carry([None, Some(node.address())], PROOF_BYTES as usize).await;
        _ = stage.deliver(gateway, prover, offer.lease, proof_for(&offer)).await;
    }
}

/// Takes every offer at once, and gives how many there have been when `work` ends.
async fn prove_during(stage: &Stage, provers: &[Key], work: impl Future<Output = ()>) -> usize {
    let (mut seen, mut running) = (BTreeSet::new(), FuturesUnordered::new());
    let (sender, mut offers) = tokio::sync::mpsc::unbounded_channel();
    let look = async |prover| {
        let mut looks = interval(Duration::from_millis(100));
        loop {
            looks.tick().await;
            let view = stage.nodes[0].reads.prover(Key::address(prover)).await;
            view.into_iter()
                .flat_map(|it| it.assignments)
                .for_each(|it| _ = sender.send((prover, it)));
        }
    };
    let (mut work, mut looking) =
        (std::pin::pin!(work), futures::future::join_all(provers.iter().map(look)));
    loop {
        tokio::select! {
            biased;
            () = &mut work => return seen.len(),
            Some(()) = running.next() => {}
            Some((prover, offer)) = offers.recv() => if seen.insert(offer.lease) {
                running.push(prove(stage, prover, offer, seen.len() % stage.nodes.len()));
            },
            _ = &mut looking => {}
        }
    }
}

/// Has a new rollup's batch proved, and gives the seconds that it took.
async fn seconds_for(stage: &Stage, name: &str, depth: u8) -> f64 {
    let began = Instant::now();
    let batch: BatchId =
        submit_to(stage, name, (depth, PROOF_BYTES), transactions().bytes().clone()).await;
    while !stage.nodes[0].reads.batch(batch).await.is_ok_and(|it| it.record.finality.is_some()) {
        assert!(began.elapsed() < Duration::from_mins(5), "{batch} is never final");
        sleep(Duration::from_millis(250)).await;
    }
    began.elapsed().as_secs_f64()
}

async fn on_thin_lines() -> (Stage, [Key; 2]) {
    let stage = Stage::new(5, 0, |_| {}).await;
    let provers = [stage.hire("ada", 256).await, stage.hire("ben", 256).await];
    let lines =
        ThinLines(stage.nodes.iter().map(|it| (it.address(), Default::default())).collect());
    assert!(stage.network.thin_lines.set(lines).is_ok());
    (stage, provers)
}

/// Proves a batch of 1,023 jobs after a quiet time, and a small one beside it. Gives the seconds for each.
async fn burst() -> (f64, f64) {
    let (stage, provers) = on_thin_lines().await;
    let (term, mut seconds) = (stage.nodes[0].status().term, (0.0, 0.0));
    let offers = prove_during(&stage, &provers, async {
        seconds_for(&stage, "warm", 4).await;
        sleep(Duration::from_mins(2)).await;
        let small = async {
            sleep(Duration::from_secs(10)).await;
            seconds_for(&stage, "small", 1).await
        };
        seconds = tokio::join!(seconds_for(&stage, "burst", 9), small);
    });

    let offers = offers.await;
    assert!(offers < (31 + 3 + 1_023) * 11 / 10, "{offers} offers");
    assert!(stage.nodes.iter().all(|node| node.status().term == term), "there was an election");
    seconds
}

/// A jam turns the least difference into a large one, so every run makes the same choices.
fn repeatably<T>(run: impl Future<Output = T>) -> T {
    let mut runtime = Builder::new_current_thread();
    runtime.rng_seed(RngSeed::from_bytes(b"coppice")).enable_time().start_paused(true);
    runtime.build().unwrap().block_on(run)
}

#[test]
fn a_burst_on_thin_lines_causes_no_election_and_few_races_and_delays_only_its_sender() {
    let (_, small) = repeatably(burst());
    assert!(small < 10.0, "{small} s");
}

/// Known issue: the lines carry less than they could. See `journal/full-lines.md`.
#[test]
#[should_panic = "the lines were not kept busy"]
fn a_burst_keeps_thin_lines_busy() {
    let (took, _) = repeatably(burst());
    // Five lines take in three copies of each proof.
    let least = 3.0 * 1_023.0 * f64::from(PROOF_BYTES) / (5e3 * BYTES_PER_MILLISECOND as f64);
    assert!(least / took > 0.8, "the lines were not kept busy: {took} s for {least} s");
}

#[test]
fn on_busy_thin_lines_a_leader_may_be_silent_for_some_seconds_but_no_longer() {
    repeatably(silence_the_leader());
}

async fn silence_the_leader() {
    let (stage, provers) = on_thin_lines().await;
    prove_during(&stage, &provers, async {
        seconds_for(&stage, "warm", 4).await;
        submit_to(&stage, "burst", (9, PROOF_BYTES), transactions().bytes().clone()).await;
        for (seconds, is_replaced) in [(3, false), (8, true)] {
            sleep(Duration::from_secs(10)).await;
            let (leader, follower) = (stage.leader(), &stage.nodes[stage.follower()]);
            let term = follower.status().term;
            stage.behave(leader, Manner::Vanished);
            sleep(Duration::from_secs(seconds)).await;
            assert_eq!(follower.status().term > term, is_replaced, "after {seconds} s");
            stage.behave(leader, Manner::Sound);
        }
    })
    .await;
}
