//! Replicas compare digests as they go, and one that differs from a majority stops.
//!
//! Each keeps a trail of digests, and twice a second asks the others what theirs say at the same
//! places. The comparison stays out of the log, which a replica that has gone wrong may be
//! misreading. It takes a majority to stop a node, so a liar can stop nobody.
//!
//! A replica in doubt keeps its clients waiting. So it also asks at once, and waits only for a majority.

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
use tokio::time::{sleep, timeout};

use crate::machine::Workers;
use crate::peers::{Peers, Topic};
use crate::replica::{Mark, Replica};

const ROUND: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(2);
/// How often a replica looks for doubts, and asks a peer that has not come as far yet.
const DOUBT_INTERVAL: Duration = Duration::from_millis(50);
/// How long it waits for that. A peer that has taken a snapshot may have gone past for good.
const LAG_PATIENCE: Duration = Duration::from_secs(5);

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
    pub(crate) quick_workers: Workers,
}

impl Comparer {
    /// Compares digests until a majority differs.
    pub(crate) async fn run(self) -> Divergence {
        tokio::select! {
            biased;
            divergence = self.find_divergence() => divergence,
            never = self.dispel_doubts() => match never {},
        }
    }

    async fn dispel_doubts(&self) -> Infallible {
        loop {
            sleep(DOUBT_INTERVAL).await;
            let marks = self.replica.trail.lock().unconfirmed();
            join_all(marks.into_iter().map(|it| timeout(LAG_PATIENCE, self.confirm(it)))).await;
        }
    }

    /// Confirms `mark` as soon as a majority has the same digest there.
    async fn confirm(&self, (mark, own): (Mark, Digest)) {
        let question = self.peers.message(Topic::Digest, &mark);
        let agrees = async |peer| loop {
            match self.peers.ask::<Option<Digest>>(peer, question.clone(), PATIENCE).await? {
                Some(theirs) => return (theirs == own).then_some(peer),
                None => sleep(DOUBT_INTERVAL).await,
            }
        };
        let mut answers: FuturesUnordered<_> =
            self.replica.colleagues().into_iter().map(&agrees).collect();
        let mut agreed = BTreeSet::from([self.replica.own]);
        while !self.replica.membership().quorum().is_met(|member| agreed.contains(&member)) {
            let Some(answer) = answers.next().await else { return };
            agreed.extend(answer);
        }
        self.replica.trail.lock().confirm(mark);
    }

    async fn find_divergence(&self) -> Divergence {
        let mut reported = BTreeSet::new();
        loop {
            self.digest_checkpoint().await;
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

    async fn digest_checkpoint(&self) {
        let checkpoint = self.replica.trail.lock().take_checkpoint();
        if let Some((index, market)) = checkpoint {
            let digest = self.quick_workers.run(move || Digest::of_value("market", &market)).await;
            self.replica.trail.lock().note_state(index, digest);
        }
    }

    async fn compare(&self, (mark, own): (Mark, Digest)) -> Divergence {
        let question = self.peers.message(Topic::Digest, &mark);
        let answers: Vec<(_, Option<Digest>)> =
            self.peers.ask_each(self.replica.colleagues(), question, PATIENCE).await;
        let dissent =
            |(peer, theirs): (_, Option<_>)| Some((peer, theirs.filter(|it| *it != own)?));
        Divergence { mark, own, dissenters: answers.into_iter().filter_map(dissent).collect() }
    }
}

/// Tells a peer this node's digest at the place that it asks about, if it has one.
pub(crate) fn answer_digest(replica: &Replica, question: &[u8]) -> Option<Bytes> {
    let digest = replica.trail.lock().at(codec::decode(question)?);
    Some(codec::encode(&digest))
}
