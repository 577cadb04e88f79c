//! Replicas compare digests as they go, and one that differs from a majority stops.
//!
//! Each keeps a [`Trail`], and twice a second asks the others what theirs say at the same places.
//! The comparison stays out of the log, which a replica that has gone wrong may be misreading.
//! It takes a majority to stop a node, so a liar can stop nobody.

mod trail;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_proof::{Address, Digest};
use coppice_protocol::codec;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use self::trail::Mark;
pub(crate) use self::trail::Trail;
use crate::Node;
use crate::machine::Lane;
use crate::peers::Topic;

const ROUND: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(2);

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

impl Node {
    /// Compares digests until a majority differs.
    pub(crate) async fn watch_for_divergence(self: Arc<Self>) {
        let mut reported = BTreeSet::new();
        loop {
            self.digest_checkpoint().await;
            // By the end of the pause the others should have come as far.
            let marks = self.replica.trail.lock().latest();
            sleep(ROUND).await;
            for divergence in join_all(marks.into_iter().map(|it| self.compare(it))).await {
                let quorum = self.replica.market().membership().quorum();
                if quorum.is_met(|member| divergence.dissenters.contains_key(&member)) {
                    return self.halt(divergence);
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
        let dissent = async |peer| {
            let call = self.peers.call(peer, Lane::Control, question.clone());
            let answer = timeout(PATIENCE, call).await.ok()?.ok()?;
            let theirs = codec::decode::<Option<Digest>>(&answer)??;
            (theirs != own).then_some((peer, theirs))
        };
        let answers = join_all(self.colleagues().into_iter().map(dissent)).await;
        Divergence { mark, own, dissenters: answers.into_iter().flatten().collect() }
    }

    /// Tells a peer this node's digest at the place that it asks about, if it has one.
    pub(crate) fn answer_digest(&self, question: &[u8]) -> Option<Bytes> {
        let digest = self.replica.trail.lock().at(codec::decode(question)?);
        Some(codec::encode(&digest))
    }
}
