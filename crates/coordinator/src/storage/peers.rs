//! What one node's storage asks of another's, and how it chooses whom to ask.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::Blob;
use coppice_proof::{Address, Digest};
use coppice_protocol::codec::{decode, encode};
use coppice_worker::{Lane, Transport};
use futures::{Stream, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep, timeout};

use super::{Storage, artifact::Artifact, blobs::clamp, history::Search};

/// A peer that has not answered a short request by now may be frozen, so another is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(100);
/// A peer is given up on after this many times as long.
const PATIENCE: u32 = 50;
/// Bounds what a peer whose disk hangs can cost a patient request.
const LONGEST_WAIT: Duration = Duration::from_mins(10);
/// A long answer takes long, but a peer that sends one can still say that it is there. It is asked
/// so often, and given up on if it stays silent for this long.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const PROBE_PATIENCE: Duration = Duration::from_secs(4);
/// A peer may ask about an entry that it has applied a moment sooner. So long its search waits for that entry.
const CATCH_UP: Duration = Duration::from_millis(500);
const CATCH_UP_PAUSE: Duration = Duration::from_millis(10);
/// What a healthy link carries at the least: 20 MB a second.
const BYTES_PER_MILLISECOND: u64 = 20_000;

/// So many bytes from the start of a blob, at most.
pub(super) type Prefix = (Blob, usize);

/// The way to the other coordinators.
#[async_trait]
pub trait Peers: Send + Sync {
    /// Every coordinator but this one.
    fn others(&self) -> Vec<Address>;

    /// Whether there is just one.
    fn has_sole_peer(&self) -> bool {
        self.others().len() == 1
    }

    /// What a peer's [`Storage::answer_peer`] makes of `request`, unless it cannot be reached.
    async fn ask(&self, peer: Address, request: Bytes) -> Option<Bytes>;

    /// Whether a peer answers at all. An empty request is answered at once, with nothing. Where it
    /// could wait behind long answers, send it another way.
    async fn is_there(&self, peer: Address) -> bool {
        self.ask(peer, Bytes::new()).await.is_some()
    }

    /// Gives `bytes` to a peer's built-in worker, and says whether they arrived.
    async fn push(&self, _peer: Address, _bytes: Bytes, _lane: Lane) -> bool {
        false
    }

    /// See [`crate::machine::Network::unsent_limit`].
    fn unsent_limit(&self) -> Option<u32> {
        None
    }

    /// See [`crate::machine::Network::transport`].
    fn transport(&self) -> Option<Arc<dyn Transport>> {
        None
    }
}

/// Each is answered from the peer's own disk and store alone, with an `Option` of what it names.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// A blob's bytes.
    Blob(Digest),
    /// An artifact's bytes.
    Artifact(Artifact),
    /// For each artifact, its digest if the peer holds it.
    Holdings(Vec<Artifact>),
    /// The hits of a search, if the peer covers this range of pages.
    Search(Search, Range<u64>),
    /// The last few of these pages, newest first. The range ends with a page that is not empty.
    Pages(Range<u64>),
    /// One artifact's digest.
    ArtifactDigest(Artifact),
    /// Nothing, if the peer has all the pages before this one, and their artifacts, intact.
    WholeBefore(u64),
    /// Nothing, if the peer has these pages and has synced them.
    Synced(Range<u64>),
    /// For each blob, the worker of the peer that has it.
    Locate(Vec<Blob>),
    /// Those of the prefixes that the peer has.
    Prefixes(Vec<Prefix>),
    /// What the peer has of an artifact and of some blobs, if all its reads work.
    Trace(Option<Artifact>, Vec<Blob>),
    /// As much of a range as a blob has.
    BlobPiece(Digest, Range<usize>),
    /// The same of an artifact.
    ArtifactPiece(Artifact, Range<usize>),
    /// Nothing, if no worker that the peer cannot reach may have a blob that the peer has lost.
    AwaitsNoWorker,
    /// The name of the peer's bucket, if it has one, and whether it has synced these pages and their artifacts.
    Bucket(Range<u64>),
}

impl Storage {
    /// Answers another node's storage. This needs neither the log nor the market, and must be
    /// served even behind the boot gate.
    pub async fn answer_peer(&self, request: Bytes) -> Bytes {
        self.answer(&request).await.unwrap_or_else(|| encode(&None::<()>))
    }

    async fn answer(&self, request: &[u8]) -> Option<Bytes> {
        Some(match decode(request)? {
            // A read goes by the digest alone.
            Request::Blob(digest) => encode(&self.read_own(Blob { digest, size: 0 }).await),
            Request::BlobPiece(digest, range) => {
                encode(&self.read_own_range(Blob { digest, size: 0 }, range).await)
            }
            Request::ArtifactPiece(artifact, range) => {
                encode(&self.kept(artifact).await.ok()?.map(|it| it.slice(clamp(&range, it.len()))))
            }
            Request::AwaitsNoWorker => encode(&(!self.workers.may_get_blobs_back()).then_some(())),
            Request::Bucket(pages) => encode(&Some(self.answer_bucket(&pages).await)),
            Request::Locate(blobs) => encode(&Some(self.answer_locate(&blobs))),
            Request::Prefixes(prefixes) => encode(&Some(self.own_prefixes(&prefixes).await)),
            Request::Artifact(artifact) => encode(&self.kept(artifact).await.ok()?),
            Request::Holdings(artifacts) => {
                // The answer claims only what is held. It denies nothing.
                let digests = self.holdings(&artifacts).await.into_iter();
                encode(&Some(Vec::from_iter(digests.map(|digest| digest.unwrap_or(None)))))
            }
            Request::Search(search, range) => {
                let give_up_at = Instant::now() + CATCH_UP;
                while self.history.coverage().await.ok()?.next < range.end
                    && Instant::now() < give_up_at
                {
                    sleep(CATCH_UP_PAUSE).await;
                }
                encode(&self.search_for_peer(search, &range).await)
            }
            Request::Trace(artifact, blobs) => encode(&self.trace(artifact, &blobs).await.ok()),
            Request::Pages(range) => encode(&self.pages_back(&range).await),
            Request::Synced(range) => encode(&self.has_synced(&range).await.ok()?.then_some(())),
            Request::ArtifactDigest(artifact) => {
                encode(&self.holdings(&[artifact]).await.pop()?.ok()?)
            }
            Request::WholeBefore(end) => {
                let covers = self.reaches(&(0..end)).await.ok()?;
                let holds = self.pins.lock().values().all(|pin| pin.is_held || pin.page >= end);
                encode(&(covers && holds && self.health().is_whole()).then_some(()))
            }
        })
    }
}

/// The other coordinators, any of which may be slow, gone or missing what is wanted.
pub(super) struct Neighbours {
    pub(super) peers: Arc<dyn Peers>,
    /// Spreads the first attempts over all of them.
    turn: AtomicUsize,
    /// How long the last [patient](Self::hedge_patiently) request took.
    last_wait: Mutex<Duration>,
}

impl Neighbours {
    pub(super) fn new(peers: Arc<dyn Peers>) -> Self {
        Self { peers, turn: AtomicUsize::new(0), last_wait: Mutex::default() }
    }

    /// How many others make a majority together with this node.
    pub(super) fn short_of_majority(&self) -> usize {
        self.peers.others().len().div_ceil(2)
    }

    /// How many others make a majority without this node.
    pub(super) fn majority(&self) -> usize {
        self.short_of_majority() + 1
    }

    pub(super) fn all(&self) -> Vec<Address> {
        self.peers.others()
    }

    pub(super) async fn ask<T: DeserializeOwned>(
        &self,
        peer: Address,
        request: &Request,
    ) -> Option<T> {
        decode(&self.peers.ask(peer, encode(request)).await?)?
    }

    /// The same for an answer of bytes, which are not copied.
    pub(super) async fn ask_for_bytes(&self, peer: Address, request: &Request) -> Option<Bytes> {
        let answer = self.peers.ask(peer, encode(request)).await?;
        Some(answer.slice_ref(decode::<Option<&[u8]>>(&answer)??))
    }

    /// The first answer that any peer has. It is only as good as that peer.
    pub(super) async fn ask_any<T: DeserializeOwned>(&self, request: &Request) -> Option<T> {
        self.hedge(self.all(), 0, |peer| self.ask(peer, request)).await
    }

    /// Every peer's answer, as they come. The caller decides how long to wait.
    pub(super) fn ask_all<T: DeserializeOwned>(
        &self,
        request: &Request,
    ) -> impl Stream<Item = Option<T>> + Unpin {
        let asks = self.all().into_iter().map(|peer| self.ask(peer, request));
        asks.collect::<FuturesUnordered<_>>()
    }

    /// Tries one of `peers`, and another whenever one fails or is slow for a reply of this `size`.
    pub(super) async fn hedge<T, F: Future<Output = Option<T>>>(
        &self,
        peers: Vec<Address>,
        size: u64,
        attempt: impl Fn(Address) -> F,
    ) -> Option<T> {
        let hedge_after = HEDGE_AFTER + Duration::from_millis(size / BYTES_PER_MILLISECOND);
        self.hedge_after(hedge_after, peers, attempt).await
    }

    /// The same for a reply of unknown size that has no pieces. It gets twice as long as the last such
    /// request took, whether that one was answered or given up.
    pub(super) async fn hedge_patiently<T, F: Future<Output = Option<T>>>(
        &self,
        attempt: impl Fn(Address) -> F,
    ) -> Option<T> {
        let (began, limit) = (Instant::now(), LONGEST_WAIT.min(2 * *self.last_wait.lock()));
        let found = self.hedge_after(HEDGE_AFTER.max(limit / PATIENCE), self.all(), attempt).await;
        *self.last_wait.lock() = began.elapsed();
        found
    }

    async fn hedge_after<T, F: Future<Output = Option<T>>>(
        &self,
        hedge_after: Duration,
        mut peers: Vec<Address>,
        attempt: impl Fn(Address) -> F,
    ) -> Option<T> {
        let first = self.turn.fetch_add(1, Relaxed).checked_rem(peers.len())?;
        peers.rotate_left(first);
        let mut attempts = FuturesUnordered::new();
        for peer in peers {
            attempts.push(timeout(hedge_after * PATIENCE, self.while_there(peer, attempt(peer))));
            if let Ok(Some(Ok(Some(found)))) = timeout(hedge_after, attempts.next()).await {
                return Some(found);
            }
        }
        while let Some(outcome) = attempts.next().await {
            if let Ok(Some(found)) = outcome {
                return Some(found);
            }
        }
        None
    }

    /// Gives up on an `attempt` as soon as its peer has fallen silent.
    async fn while_there<T>(
        &self,
        peer: Address,
        attempt: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        let silence = async {
            loop {
                sleep(PROBE_INTERVAL).await;
                if timeout(PROBE_PATIENCE, self.peers.is_there(peer)).await != Ok(true) {
                    return None;
                }
            }
        };
        tokio::select! {
            biased;
            found = attempt => found,
            nothing = silence => nothing,
        }
    }
}

/// The peers of a node that has none.
#[cfg(test)]
pub(crate) struct Alone;

#[cfg(test)]
#[async_trait]
impl Peers for Alone {
    fn others(&self) -> Vec<Address> {
        Vec::new()
    }

    async fn ask(&self, _: Address, _: Bytes) -> Option<Bytes> {
        None
    }
}
