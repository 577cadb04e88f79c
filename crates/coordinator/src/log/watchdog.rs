//! Notices a leader that censors, as the request timers of PBFT and Prime do.
//!
//! 1. A member whose segment stays unlogged sends it to every member.
//! 2. Each checks that the segment is next in its stream. Until it is logged, that member's cleared time
//!    stands still, so no slash overtakes a receipt in it. After a while the member *relays* the
//!    segment: it proposes it itself.
//! 3. A member whose own or relayed segment stays unlogged *complains*: it stops supporting the
//!    leader. Consensus replaces a leader that a majority complains about, and no other.
//!
//! Nobody takes another's word: a member complains only about a proposal that it made itself, and
//! that any honest leader would have logged. `crates/market/tests/model/` checks these rules.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_consensus::bundler::MAX_IN_FLIGHT;
use coppice_consensus::{LogIndex, MAX_ENTRY_BYTES, NodeId, Status};
use coppice_market::LeaseTime;
use coppice_proof::Address;
use coppice_protocol::log::{Head, Segment};
use coppice_protocol::{NetworkId, codec};
use coppice_telemetry::Scrape;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Log;
use crate::machine::{Lane, Tasks};
use crate::peers::{Peers, Topic};
use crate::timeouts::{
    BROADCAST_AFTER, COMPLAIN_AFTER, PROPOSAL_RETRY, RELAY_AFTER, SLOW_LOG, SLOW_LOG_FACTOR,
    WATCHDOG_TICK,
};

pub(crate) struct Watchdog {
    network: NetworkId,
    log: Arc<Log>,
    peers: Arc<Peers>,
    tasks: Tasks,
    /// At most one for each other member.
    relays: Mutex<BTreeMap<Address, Relay>>,
    counts: Mutex<Counts>,
}

/// Consecutive segments of another member, which this node knows to be unlogged.
struct Relay {
    segments: Vec<Bytes>,
    /// The head before each. Once the stream is at none of these, they are taken or never can be.
    follows: Vec<Head>,
    since: LeaseTime,
    age: Duration,
    proposing: Option<DropGuard>,
}

#[derive(Default)]
struct Counts {
    relays: u64,
    complaints: u64,
    /// The age of the oldest unlogged segment, own or relayed.
    oldest: Duration,
}

/// Tells overload from censorship. A censor's log flows, and only some proposals are missing from it.
#[derive(Default)]
struct Stopwatch {
    /// The last entry written here, at each of the ticks within `SLOW_LOG`.
    written: VecDeque<LogIndex>,
}

impl Stopwatch {
    /// How much time one tick counts as. A pause of this process counts as one tick.
    fn tick(&mut self, written: LogIndex, applied: LogIndex) -> Duration {
        self.written.push_back(written);
        let is_full = WATCHDOG_TICK * self.written.len() as u32 > SLOW_LOG;
        match self.written.pop_front_if(|_| is_full) {
            Some(earlier) if earlier > applied => WATCHDOG_TICK / SLOW_LOG_FACTOR,
            _ => WATCHDOG_TICK,
        }
    }
}

/// The last leader that this node has followed.
#[derive(Default)]
struct Tenure {
    leader: Option<NodeId>,
    /// It runs on through a new term, or a censor could reset it by being elected again.
    length: Duration,
    has_complaint: bool,
}

impl Watchdog {
    pub(crate) fn new(
        network: NetworkId,
        log: Arc<Log>,
        peers: Arc<Peers>,
        tasks: Tasks,
    ) -> Watchdog {
        Watchdog { network, log, peers, tasks, relays: Mutex::default(), counts: Mutex::default() }
    }

    pub(crate) async fn run(self: Arc<Self>) {
        let (mut stopwatch, mut tenure) = (Stopwatch::default(), Tenure::default());
        let mut next_broadcast = Instant::now();
        loop {
            sleep(WATCHDOG_TICK).await;
            let elapsed =
                stopwatch.tick(self.log.recovery.last_written(), self.log.consensus.applied());
            let own = self.log.outbox.age_by(elapsed);
            if own >= BROADCAST_AFTER && next_broadcast <= Instant::now() {
                next_broadcast = Instant::now() + BROADCAST_AFTER;
                self.tasks.spawn(self.clone().broadcast());
            }
            let oldest = own.max(self.age_relays_by(elapsed));
            self.counts.lock().oldest = oldest;
            self.judge(&mut tenure, oldest, elapsed);
        }
    }

    /// Forgets the relays that are over, and starts those that are due. Gives the longest time for
    /// which one has been proposed.
    fn age_relays_by(self: &Arc<Self>, elapsed: Duration) -> Duration {
        let mut relays = self.relays.lock();
        relays.retain(|author, relay| self.is_unlogged(*author, &relay.follows));
        for (&author, relay) in relays.iter_mut() {
            relay.age += elapsed;
            if relay.age >= RELAY_AFTER && relay.proposing.is_none() {
                let stop = CancellationToken::new();
                let propose =
                    self.clone().propose(author, relay.follows.clone(), relay.segments.clone());
                self.tasks.spawn_urgent(stop.clone().run_until_cancelled_owned(propose).map(drop));
                relay.proposing = Some(stop.drop_guard());
                self.counts.lock().relays += 1;
            }
        }
        relays.values().map(|relay| relay.age.saturating_sub(RELAY_AFTER)).max().unwrap_or_default()
    }

    /// Complains if something has been unlogged for too long under the present leader.
    fn judge(&self, tenure: &mut Tenure, oldest: Duration, elapsed: Duration) {
        let Status { leader: Some(leader), term, .. } = *self.log.status().borrow() else { return };
        if tenure.leader != Some(leader) {
            *tenure = Tenure { leader: Some(leader), ..Tenure::default() };
        }
        tenure.length += elapsed;
        let complains = oldest.min(tenure.length) >= COMPLAIN_AFTER
            && self.log.replica.membership.lock().is_enrolled(self.log.replica.own)
            && self.log.consensus.suspect_leader(term);
        if complains && !tenure.has_complaint {
            self.counts.lock().complaints += 1;
            tracing::warn!(%leader, "the leader leaves a segment unlogged; asking for another leader");
        }
        tenure.has_complaint = complains;
    }

    /// Sends this node's oldest unlogged segments to every member.
    async fn broadcast(self: Arc<Self>) {
        let segments = Vec::from_iter(one_entry_of(self.log.outbox.unlogged()));
        let message = self.peers.message(Topic::Relay, &segments);
        let send =
            |peer| timeout(COMPLAIN_AFTER, self.peers.call(peer, Lane::Log, message.clone()));
        join_all(self.log.replica.colleagues().into_iter().map(send)).await;
    }

    /// Takes on as many of a peer's unlogged segments as continue its stream.
    pub(crate) async fn answer_relay(&self, author: Address, message: &[u8]) -> Option<Bytes> {
        let since = self.log.replica.look(|market| market.lease_time()).await;
        if self.relays.lock().contains_key(&author) {
            return Some(Bytes::new());
        }
        let (follows, segments) = self.continuation(author, codec::decode(message)?);
        if self.is_unlogged(author, &follows) {
            let relay = Relay { segments, follows, since, age: Duration::ZERO, proposing: None };
            self.relays.lock().entry(author).or_insert(relay);
        }
        Some(Bytes::new())
    }

    /// Those of `offered` that every replica would take if they were logged now, each with the head
    /// before it. So a liar cannot make this node wait for something that no leader could log.
    fn continuation(&self, author: Address, offered: Vec<Bytes>) -> (Vec<Head>, Vec<Bytes>) {
        let mut head = self.log.streams.lock().head(author);
        let taken = head.serial;
        let segments = one_entry_of(offered).map_while(Segment::decode);
        let link = |segment: Segment| {
            let is_next = segment.author.coordinator == author && segment.follows == head;
            head = is_next.then(|| segment.verify(self.network))??;
            Some((segment.follows, segment.encoded))
        };
        segments.skip_while(|segment| segment.follows.serial < taken).map_while(link).unzip()
    }

    /// All go in one entry, so one round trip settles them, whatever else their author has logged.
    async fn propose(self: Arc<Self>, author: Address, follows: Vec<Head>, segments: Vec<Bytes>) {
        while self.is_unlogged(author, &follows) {
            _ = self.log.consensus.propose_at_once(segments.clone()).boxed().await;
            sleep(PROPOSAL_RETRY).await;
        }
    }

    fn is_unlogged(&self, author: Address, follows: &[Head]) -> bool {
        let head = self.log.streams.lock().head(author);
        follows.contains(&head) && self.log.replica.membership.lock().is_enrolled(author)
    }

    /// When this node first knew of the oldest segment that it is waiting for.
    pub(crate) fn unlogged_since(&self) -> Option<LeaseTime> {
        self.relays.lock().values().map(|relay| relay.since).min()
    }

    pub(crate) fn measure(&self, scrape: &mut Scrape) {
        let Counts { relays, complaints, oldest } = *self.counts.lock();
        let help = "The age of the oldest segment that it has proposed and not seen logged";
        scrape.gauge("coppice_unlogged_seconds", help, oldest.as_secs_f64());
        let help = "Times that it proposed another member's unlogged segments";
        scrape.counter("coppice_relays", help, relays as f64);
        let help = "Times that it asked for another leader, because a segment stayed unlogged";
        scrape.counter("coppice_complaints", help, complaints as f64);
    }
}

/// As many of the first `segments` as fit one entry of the log, and one sender's window.
fn one_entry_of(segments: Vec<Bytes>) -> impl Iterator<Item = Bytes> {
    let mut bytes = 0;
    segments.into_iter().take(MAX_IN_FLIGHT).take_while(move |segment| {
        bytes += segment.len();
        bytes <= MAX_ENTRY_BYTES
    })
}
