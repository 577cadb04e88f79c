//! Replicas compare digests as they go, and one that differs from a majority stops.
//!
//! Each keeps a trail of digests, and twice a second asks the others what theirs say at the same
//! places. The comparison stays out of the log, which a replica that has gone wrong may be
//! misreading. It takes a majority to stop a node, so a liar can stop nobody.
//!
//! A state that is borrowed from a peer's snapshot is only that peer's word again. So it stops nobody,
//! and nothing is answered from it until the others have had their say.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::{Address, Digest};
use coppice_protocol::codec;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::log::Log;
use crate::peers::{Peers, Topic};
use crate::replica::{Mark, Provenance, Replica};

const ROUND: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(2);
/// How often a replica looks whether its state is borrowed.
const DOUBT_INTERVAL: Duration = Duration::from_millis(50);
/// How long a question about an entry waits for it to be applied here, and synced by a slow disk.
pub(super) const WAIT_FOR_ENTRY: Duration = Duration::from_secs(5);

/// What a replica says of one place in its trail.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Testimony {
    Unknown,
    Own(Digest),
    Borrowed(Digest),
}

impl Testimony {
    pub(super) fn digest(self) -> Option<Digest> {
        match self {
            Testimony::Unknown => None,
            Testimony::Own(digest) | Testimony::Borrowed(digest) => Some(digest),
        }
    }
}

/// A majority of coordinators has another market than this one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Divergence {
    mark: Mark,
    own: Digest,
    dissenters: BTreeMap<Address, Digest>,
}

impl fmt::Display for Divergence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the digest of {} is {} here", self.mark, self.own)?;
        let mut dissenters = self.dissenters.iter();
        dissenters.try_for_each(|(peer, digest)| write!(formatter, ", {digest} at {peer}"))
    }
}

/// Holds this node's digests against the others'.
pub(crate) struct Comparer {
    pub(crate) peers: Arc<Peers>,
    pub(crate) replica: Arc<Replica>,
}

impl Comparer {
    /// Compares digests until a majority differs.
    pub(crate) async fn run(self) -> Divergence {
        tokio::select! {
            biased;
            divergence = self.find_divergence() => divergence,
            never = self.judge_borrowed_states() => match never {},
        }
    }

    async fn judge_borrowed_states(&self) -> Infallible {
        // Those whose own state has differed from this one. Falling silent does not take that back.
        let mut opponents = BTreeSet::new();
        loop {
            sleep(DOUBT_INTERVAL).await;
            let latest = self.replica.trail.lock().latest_state();
            if self.replica.trail.lock().provenance() == Provenance::Own {
                opponents.clear();
            } else if let Some((index, own)) = latest
                && let Some(provenance) = self.hear_attesters(index, own, &mut opponents).await
            {
                self.judge(index, provenance);
                sleep(ROUND).await;
            }
        }
    }

    fn judge(&self, index: u64, provenance: Provenance) {
        self.replica.trail.lock().judge(index, provenance);
        self.replica.note_readiness();
    }

    /// What the others make of the borrowed state after the entry at `index`, if enough of them say.
    async fn hear_attesters(
        &self,
        index: u64,
        own: Digest,
        opponents: &mut BTreeSet<Address>,
    ) -> Option<Provenance> {
        let (colleagues, quorum) = (self.replica.colleagues(), self.replica.membership().quorum());
        opponents.retain(|peer| colleagues.contains(peer));
        let ask = async |&peer| (peer, self.ask_about_state(peer, index).await);
        let mut answers: FuturesUnordered<_> = colleagues.iter().map(&ask).collect();
        let (mut agreed, mut attesters) = (BTreeSet::from([self.replica.own]), 0);
        while let Some((peer, testimony)) = answers.next().await {
            let is_attester = matches!(testimony, Testimony::Own(_));
            if testimony.digest() == Some(own) {
                agreed.insert(peer);
                opponents.remove(&peer);
                attesters += usize::from(is_attester);
            } else if is_attester {
                opponents.insert(peer);
                self.judge(index, Provenance::Doubted);
            }
            // One attester may be the snapshot's author.
            if attesters >= 2 && quorum.is_met(|member| agreed.contains(&member)) {
                return Some(Provenance::Own);
            }
        }
        if agreed.len() > colleagues.len() {
            Some(Provenance::Own)
        } else if !opponents.is_empty() {
            Some(Provenance::Doubted)
        } else {
            quorum.is_met(|member| agreed.contains(&member)).then_some(Provenance::Unopposed)
        }
    }

    /// A peer that lags is heard, if it is no further behind than one that can confirm.
    async fn ask_about_state(&self, peer: Address, index: u64) -> Testimony {
        let question = self.peers.message(Topic::Digest, &Mark::State(index));
        self.peers.ask(peer, question, WAIT_FOR_ENTRY).await.unwrap_or(Testimony::Unknown)
    }

    async fn find_divergence(&self) -> Divergence {
        let mut reported = BTreeSet::new();
        loop {
            // By the end of the pause the others should have come as far.
            let marks = self.replica.trail.lock().latest();
            sleep(ROUND).await;
            for divergence in join_all(marks.into_iter().map(|it| self.compare(it))).await {
                let quorum = self.replica.market().membership().quorum();
                if quorum.is_met(|member| divergence.dissenters.contains_key(&member)) {
                    return divergence;
                }
                for peer in divergence.dissenters.into_keys() {
                    if reported.insert(peer) {
                        tracing::warn!(%peer, "a coordinator differs from this one in {}", divergence.mark);
                    }
                }
            }
        }
    }

    async fn compare(&self, (mark, own): (Mark, Digest)) -> Divergence {
        let question = self.peers.message(Topic::Digest, &mark);
        let answers: Vec<(_, Testimony)> =
            self.peers.ask_each(self.replica.colleagues(), question, PATIENCE).await;
        let dissent = |(peer, testimony)| match testimony {
            Testimony::Own(theirs) if theirs != own => Some((peer, theirs)),
            _ => None,
        };
        Divergence { mark, own, dissenters: answers.into_iter().filter_map(dissent).collect() }
    }
}

pub(super) async fn until_it_can_testify(log: &Log, replica: &Replica, mark: Mark) -> Option<()> {
    replica.until_no_change_is_lacked().await;
    match mark {
        Mark::Events(index) => log.remember(index).await.ok(),
        Mark::State(index) => {
            replica.checkpoint.subscribe().wait_for(|last| *last >= index).await.ok().map(drop)
        }
    }
}

/// Tells a peer this node's digest at the place that it asks about, if it has one. That is
/// also a [confirmation](super::confirmation).
pub(crate) async fn answer_digest(log: &Log, replica: &Replica, question: &[u8]) -> Option<Bytes> {
    let mark = codec::decode(question)?;
    timeout(WAIT_FOR_ENTRY, until_it_can_testify(log, replica, mark)).await.ok()??;
    let trail = replica.trail.lock();
    let is_own = trail.provenance() == Provenance::Own;
    let testimony = trail.at(mark).map(if is_own { Testimony::Own } else { Testimony::Borrowed });
    Some(codec::encode(&testimony.unwrap_or(Testimony::Unknown)))
}
