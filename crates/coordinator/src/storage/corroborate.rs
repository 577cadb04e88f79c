//! Believing peers about what cannot be checked, when one of them may lie.
//!
//! History and final proofs are the same on every honest node, so two peers that give the same
//! bytes are right. Insisting on two would strand the last copy of something, though. So one answer
//! is taken when every other peer lacks the thing or has failed. A majority once had it, so then a
//! minority has failed already, which leaves no room for a liar too.
//!
//! A peer that is slow, or has yet to apply that part of the log, has not failed, and may be the one
//! that knows better. It counts as failed only once it has been silent for a long time.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use coppice_proof::Address;
use coppice_protocol::codec::decode;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::peers::{Neighbours, Reply, Request};

/// How long the peers that have not answered are waited for.
const PATIENCE: Duration = Duration::from_secs(2);
/// A peer has failed once it has been asked again and again for this long, and never answered.
const FAILED_AFTER: Duration = Duration::from_secs(60);
/// With fewer than five members, one that is down leaves too few for a second opinion, which would
/// hold up every repair meanwhile. There a peer that cannot even be called has failed at once.
const PEERS_NEEDED_TO_WAIT: usize = 4;

/// An answer, and how many stand behind it.
pub(super) enum Word<T> {
    Seconded(T),
    Sole(T),
}

impl<T> Word<T> {
    pub(super) fn into_inner(self) -> T {
        let (Word::Seconded(answer) | Word::Sole(answer)) = self;
        answer
    }
}

/// For each peer, from when until when it has been asked in vain.
#[derive(Default)]
pub(super) struct Silences(BTreeMap<Address, Range<Instant>>);

impl Silences {
    /// Notes that these `peers` did not answer, and returns those that cannot be called failed yet.
    fn note(&mut self, peers: &BTreeSet<Address>, now: Instant) -> Vec<Address> {
        // A peer that nobody has asked for a while may have been well meanwhile.
        self.0.retain(|_, silence| now - silence.end < FAILED_AFTER / 2);
        let is_recent = |peer: &&Address| {
            let silence = self.0.entry(**peer).or_insert(now..now);
            silence.end = now;
            now - silence.start < FAILED_AFTER
        };
        peers.iter().filter(is_recent).copied().collect()
    }
}

impl Neighbours {
    /// The peers' answer to `request`, if there is one that can be believed.
    pub(super) async fn corroborate<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> Option<Word<T>> {
        match self.canvass(request).await?? {
            Word::Seconded(answer) => decode::<Option<T>>(&answer)?.map(Word::Seconded),
            Word::Sole(answer) => decode::<Option<T>>(&answer)?.map(Word::Sole),
        }
    }

    /// Whether it is certain that no peer has an answer to `request`, but for those that have failed.
    pub(super) async fn all_lack(&self, request: &Request) -> bool {
        matches!(self.canvass(request).await, Some(None))
    }

    /// What the peers say, which may be that they have no answer. Nothing if that is still in doubt.
    async fn canvass(&self, request: &Request) -> Option<Option<Word<Bytes>>> {
        let peers = self.all();
        let ask = |&peer| self.hear(peer, request).map(move |reply| (peer, reply));
        let mut replies: FuturesUnordered<_> = peers.iter().map(ask).collect();
        let give_up_at = Instant::now() + PATIENCE;
        let (mut silent, mut answers) = (BTreeSet::from_iter(peers.clone()), BTreeSet::new());
        let mut down = BTreeSet::new();
        while let Ok(Some((peer, reply))) = timeout_at(give_up_at, replies.next()).await {
            let answer = match reply {
                Reply::Has(answer) => Some(answer),
                Reply::Lacks => None,
                Reply::TooEarly => continue,
                Reply::Unreachable => {
                    down.insert(peer);
                    continue;
                }
            };
            silent.remove(&peer);
            self.silences.lock().0.remove(&peer);
            if let Some(seconded) = answer.and_then(|answer| answers.replace(answer)) {
                return Some(Some(Word::Seconded(seconded)));
            }
        }
        let mut awaited = self.silences.lock().note(&silent, Instant::now());
        if peers.len() < PEERS_NEEDED_TO_WAIT {
            awaited.retain(|peer| !down.contains(peer));
        }
        if answers.len() > 1 {
            tracing::warn!(?request, "peers contradict each other; waiting for two that agree");
            return None;
        }
        let has_heard_enough =
            peers.len() - silent.len() >= self.short_of_majority() && awaited.is_empty();
        has_heard_enough.then(|| answers.pop_first().map(Word::Sole))
    }
}
