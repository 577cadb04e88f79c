//! A leader that censors is deposed and costs nobody a bond. No liar and no overload deposes any other.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_consensus::MAX_ENTRY_BYTES;
use coppice_coordinator::Node;
use coppice_coordinator::machine::Lane;
use coppice_market::{Blob, BootId, Hint, LeaseOutcome, Receipt, Span};
use coppice_protocol::log::{Head, Record, Segment};
use coppice_protocol::{NetworkId, codec};
use coppice_telemetry::{Monitored, Scrape};
use futures::future::{join, join_all};
use memchr::memmem;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::network::{Manner, Tamper, segments_in};
use crate::stage::{Stage, first_batch, key, proof_for, transactions};

const DEPOSED_WITHIN: Duration = Duration::from_secs(15);
/// Several times as long as it takes to depose a censor.
const A_WHILE: Duration = Duration::from_secs(25);
const GLANCE: Duration = Duration::from_millis(100);
const RELAY_TOPIC: u8 = 7;

/// While it leads, it drops every proposal that holds one of the `banned` strings of bytes.
struct Censor {
    node: Arc<Node>,
    banned: Vec<Vec<u8>>,
}

impl Tamper for Censor {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        let is_banned = || self.banned.iter().any(|it| memmem::find(&message, it).is_some());
        (lane != Lane::Log || !leads(&self.node) || !is_banned()).then_some(message)
    }
}

fn leads(node: &Node) -> bool {
    node.status().leader == Some(node.address())
}

fn metric(node: &Node, name: &str) -> f64 {
    let mut scrape = Scrape::default();
    node.measure(&mut scrape);
    let text = scrape.text();
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap()
}

impl Stage {
    /// The nodes that do not lead.
    fn followers(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|node| *node != self.leader()).collect()
    }

    /// Makes the leader a censor. The future ends when another leads, which must be in time.
    fn censor(&self, banned: Vec<Vec<u8>>) -> impl Future<Output = ()> {
        let censor = self.leader();
        self.tamper(censor, Arc::new(Censor { node: self.nodes[censor].clone(), banned }));
        let deposed = timeout(DEPOSED_WITHIN, async move {
            while leads(&self.nodes[censor]) || !self.nodes.iter().any(|node| leads(node)) {
                sleep(GLANCE).await;
            }
        });
        async { deposed.await.expect("the censor still leads") }
    }

    fn total(&self, name: &str) -> f64 {
        self.nodes.iter().map(|node| metric(node, name)).sum()
    }
}

fn address_of(node: &usize) -> Vec<u8> {
    key(*node).address().as_bytes().to_vec()
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_censors_one_or_two_members_is_deposed() {
    for (size, victims) in [(3, 1), (3, 2), (5, 1), (5, 2), (7, 2)] {
        let stage = Stage::new(size, 0, |_| {}).await;
        stage.censor(stage.followers()[..victims].iter().map(address_of).collect()).await;
        sleep(Duration::from_secs(2)).await;
        assert!(stage.nodes.iter().all(|node| node.status().ready));
        join_all(stage.nodes.iter().map(|node| node.stop())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_censors_a_rollup_is_deposed_and_the_batch_goes_in() {
    let stage = Stage::new(5, 0, |_| {}).await;
    let (data, gateway) = (transactions().bytes().clone(), &stage.nodes[stage.follower()]);
    let request = stage.sign(&stage.operator, stage.submission(first_batch(), &data));
    let deposed = stage.censor(vec![b"kestrel".to_vec()]);
    let chunks = || futures::stream::iter([Ok(data.clone())]);
    let submit = async {
        while gateway.writes.submit_batch(request.clone(), chunks()).await.is_err() {
            sleep(GLANCE).await;
        }
    };
    timeout(A_WHILE, join(deposed, submit)).await.unwrap();
}

/// The margin is far shorter than it takes to depose the leader, and the prover sends only once.
#[tokio::test(start_paused = true)]
async fn a_leader_that_censors_a_prover_is_deposed_and_has_nobody_slashed() {
    for size in [3, 5] {
        let stage = Stage::new(size, 0, |rules| {
            (rules.speedup, rules.slash_delay) = (60, Span::seconds(3));
        })
        .await;
        let (prover, leases) = stage.lease_leaves("prover").await;
        let (lease, proof) = (leases[0].lease, proof_for(&leases[0]));
        sleep(Duration::from(leases[0].time_allowed) - Duration::from_secs(1)).await;

        let gateway = stage.follower();
        let banned =
            vec![prover.address().as_bytes().to_vec(), Blob::of(&proof).digest.as_bytes().to_vec()];
        _ = join(stage.censor(banned), stage.deliver(gateway, &prover, lease, proof.clone())).await;
        sleep(Duration::from_secs(10)).await;

        let receipt = stage.deliver(gateway, &prover, lease, proof).await;
        assert!(matches!(receipt, Ok(Receipt::Delivered(LeaseOutcome::Won { .. }))), "{receipt:?}");
        join_all(stage.nodes.iter().map(|node| node.stop())).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_honest_cleared_time_passes_a_censored_segment_by_more_than_it_takes_to_hear_of_it() {
    let stage = Stage::new(5, 0, |_| {}).await;
    sleep(Duration::from_secs(12)).await;
    let (followers, leader) = (stage.followers(), &stage.nodes[stage.leader()]);
    let lease_time = || leader.inspect(|market, _| market.lease_time());
    let cleared = |node: usize| {
        let address = key(node).address();
        leader.inspect(|market, _| market.coordinator(address).unwrap().workload.cleared_until)
    };
    let (start, deposed) =
        (lease_time(), stage.censor(followers[..2].iter().map(address_of).collect()));
    sleep(Duration::from_secs(6)).await;
    assert!(lease_time() - start > Span::seconds(5));
    assert!(followers.iter().all(|node| cleared(*node) - start < Span::seconds(2)));

    deposed.await;
    sleep(Duration::from_secs(15)).await;
    assert!(followers.iter().all(|node| lease_time() - cleared(*node) < Span::seconds(1)));
}

/// The leader and the two would be a majority with no receipt, if the two cleared the margin at once.
#[tokio::test(start_paused = true)]
async fn a_leader_that_withholds_its_receipt_and_shuts_out_two_members_has_nobody_slashed() {
    let stage = Stage::new(5, 0, |rules| rules.speedup = 60).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let (lease, followers) = (&leases[0], stage.followers());
    let (shut_out, holder) = (&followers[..2], followers[2]);
    stage.behave(stage.leader(), Manner::MissesProofs);
    shut_out.iter().for_each(|node| stage.behave(*node, Manner::CutOff));
    _ = timeout(
        Duration::from_secs(1),
        stage.deliver(holder, &prover, lease.lease, proof_for(lease)),
    )
    .await;
    sleep((lease.time_allowed + stage.nodes[0].genesis().rules.slash_delay.scaled(4, 1)).into())
        .await;

    // The log reaches them some seconds before the holders do.
    shut_out.iter().for_each(|node| stage.behave(*node, Manner::MissesProofs));
    sleep(Duration::from_secs(4)).await;
    shut_out.iter().for_each(|node| stage.behave(*node, Manner::Sound));
    sleep(Duration::from_secs(15)).await;
    let tally = stage.nodes[holder].reads.prover(prover.address()).await.unwrap().tally;
    assert_eq!((tally.won, tally.expired), (1, 0));
}

/// Sees the head of one member's stream go by.
struct Eavesdropper {
    node: Arc<Node>,
    author: usize,
    head: Mutex<Head>,
}

impl Tamper for Eavesdropper {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        let network = self.node.genesis().id();
        for segment in segments_in(&message, network) {
            if segment.author.coordinator == key(self.author).address() {
                *self.head.lock() = segment.verify(network).unwrap();
            }
        }
        Some(message)
    }
}

/// A liar's node is stopped, and its key asks each of the others to relay segments of every kind.
#[tokio::test(start_paused = true)]
async fn no_segment_that_a_liar_sends_makes_anybody_complain_about_an_honest_leader() {
    let stage = Stage::new(5, 0, |_| {}).await;
    let (leader, liar) = (stage.leader(), stage.follower());
    let node = stage.nodes[leader].clone();
    let spy = Arc::new(Eavesdropper { node: node.clone(), author: liar, head: Mutex::default() });
    stage.tamper(leader, spy.clone());
    sleep(Duration::from_secs(1)).await;
    stage.nodes[liar].stop().await;
    sleep(Duration::from_secs(1)).await;

    let network = node.genesis().id();
    let chain = |signer, boot, mut head, bytes: usize| {
        let mut sign = || {
            let record = Bytes::from(vec![0; bytes]);
            let (segment, after) =
                Segment::sign(&key(signer), network, BootId(boot), head, &[record]);
            head = after;
            segment
        };
        [sign(), sign(), sign()]
    };
    let honest = Vec::from_iter((0..5).filter(|node| *node != liar));
    let relay = async |to: usize, segments: &[Bytes]| {
        // The version and the topic, and then the segments.
        let message = codec::encode_after(network.0.as_bytes(), &([1, RELAY_TOPIC], segments));
        stage.nodes[to].answer_peer(key(liar).address(), message).await.unwrap();
    };
    let head = *spy.head.lock();
    let mut forged = chain(liar, 0, head, 1)[0].to_vec();
    *forged.iter_mut().nth_back(10).unwrap() ^= 1;
    for &to in &honest {
        relay(to, &[forged.clone().into()]).await;
        relay(to, &chain(liar, 0, head, MAX_ENTRY_BYTES)).await;
        relay(to, &chain(liar, 0, head, 1)[1..]).await;
        relay(to, &chain(leader, 0, head, 1)).await;
        relay(to, &["nonsense".into()]).await;
    }
    sleep(A_WHILE).await;
    assert_eq!(stage.total("coppice_relays_total"), 0.0);
    // Each is given another fork of the stream, and only one can be logged.
    for &to in &honest {
        relay(to, &chain(liar, to as u64, head, MAX_ENTRY_BYTES / 3)).await;
    }
    sleep(A_WHILE).await;
    assert!(stage.total("coppice_relays_total") > 0.0);
    assert_eq!((stage.leader(), stage.total("coppice_complaints_total")), (leader, 0.0));
}

/// Their own proposals and their requests for a relay are lost, so they alone complain.
struct LosesSegmentsOf {
    authors: Vec<Vec<u8>>,
    is_leader: bool,
}

impl Tamper for LosesSegmentsOf {
    fn message(&self, lane: Lane, message: Bytes) -> Option<Bytes> {
        let is_theirs = self.authors.iter().any(|it| memmem::find(&message, it).is_some());
        let is_relay = message[size_of::<NetworkId>() + 1] == RELAY_TOPIC;
        (lane != Lane::Log || !is_theirs || !(self.is_leader || is_relay)).then_some(message)
    }
}

#[tokio::test(start_paused = true)]
async fn two_complainers_cause_no_election() {
    let stage = Stage::new(5, 0, |_| {}).await;
    let (leader, followers) = (stage.leader(), stage.followers());
    let (term, complainers) = (stage.nodes[leader].status().term, &followers[..2]);
    for node in 0..5 {
        let authors = complainers.iter().map(address_of).collect();
        stage.tamper(node, Arc::new(LosesSegmentsOf { authors, is_leader: node == leader }));
    }
    sleep(A_WHILE).await;
    assert_eq!(stage.total("coppice_complaints_total"), 2.0);
    assert!(stage.nodes.iter().all(|node| node.status().term == term));
    assert!(followers[2..].iter().all(|node| stage.nodes[*node].status().ready));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_slow_for_everybody_starts_no_election() {
    let stage = Stage::new(5, 0, |_| {}).await;
    let term = stage.nodes[0].status().term;
    stage.slow_log_disks(Duration::from_millis(4_600));
    stage.behave(stage.leader(), Manner::Straggling);
    sleep(A_WHILE).await;
    let (started, follower) = (Instant::now(), &stage.nodes[stage.follower()]);
    let hint = Record::Hint(Hint { coordinator: follower.address(), leases: Vec::new() });
    timeout(4 * A_WHILE, follower.commit(&hint)).await.unwrap().unwrap().unwrap();
    assert!(started.elapsed() > Duration::from_secs(6), "a censor is given this long");
    assert_eq!(stage.total("coppice_complaints_total"), 0.0);
    assert!(stage.nodes.iter().all(|node| node.status().term == term));
}
