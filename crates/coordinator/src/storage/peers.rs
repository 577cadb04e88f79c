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
use coppice_market::{Blob, Rules};
use coppice_proof::{Address, Digest};
use coppice_protocol::codec::{decode, encode};
use coppice_worker::{Lane, Transport};
use futures::{Stream, StreamExt, future::join_all, stream::FuturesUnordered};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::{Instant, sleep, timeout};

use super::{Storage, archive::Prefix, blobs::clamp, history::Search, keepsake::Keepsake};

/// A peer that has not answered a short request by now may be frozen, so another is asked as well.
const HEDGE_AFTER: Duration = Duration::from_millis(100);
/// A peer is given up on after this many times as long.
const PATIENCE: u32 = 50;
/// A long answer takes long, but a peer that sends one can still say that it is there. It is asked
/// so often, and given up on if it stays silent for this long.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_PATIENCE: Duration = Duration::from_secs(4);
/// A line that carries this much in [`PIECE_PATIENCE`] carries anything in the end: 4 kB a second.
const PIECE_BYTES: usize = 128 << 10;
const PIECE_PATIENCE: Duration = Duration::from_secs(30);
/// A peer may ask about an entry that it has applied a moment sooner. So long its search waits for that entry.
const CATCH_UP: Duration = Duration::from_millis(500);
const CATCH_UP_PAUSE: Duration = Duration::from_millis(10);
/// What a healthy link carries at the least: 20 MB a second.
const BYTES_PER_MILLISECOND: u64 = 20_000;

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
    /// A keepsake's bytes.
    Keepsake(Keepsake),
    /// For each keepsake, its digest if the peer holds it.
    Holdings(Vec<Keepsake>),
    /// The hits of a search, if the peer covers this range of pages.
    Search(Search, Range<u64>),
    /// The last few of these pages, newest first. The range ends with a page that is not empty.
    Pages(Range<u64>),
    /// One keepsake's digest.
    KeepsakeDigest(Keepsake),
    /// Nothing, if the peer has all the pages before this one, and their keepsakes, intact.
    WholeBefore(u64),
    /// Nothing, if the peer has these pages and has synced them.
    Synced(Range<u64>),
    /// For each blob, the worker of the peer that has it.
    Locate(Vec<Blob>),
    /// Those of the prefixes that the peer has.
    Prefixes(Vec<Prefix>),
    /// What the peer has of a keepsake and of some blobs, if all its reads work.
    Trace(Option<Keepsake>, Vec<Blob>),
    /// As much of a range as a blob has.
    BlobPiece(Digest, Range<usize>),
    /// The same of a keepsake.
    KeepsakePiece(Keepsake, Range<usize>),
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
            Request::KeepsakePiece(keepsake, range) => {
                encode(&self.kept(keepsake).await.ok()?.map(|it| it.slice(clamp(&range, it.len()))))
            }
            Request::Locate(blobs) => encode(&Some(self.answer_locate(&blobs))),
            Request::Prefixes(prefixes) => encode(&Some(self.own_prefixes(&prefixes).await)),
            Request::Keepsake(keepsake) => encode(&self.kept(keepsake).await.ok()?),
            Request::Holdings(keepsakes) => {
                // The answer claims only what is held. It denies nothing.
                let digests = self.holdings(&keepsakes).await.into_iter();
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
            Request::Trace(keepsake, blobs) => encode(&self.trace(keepsake, &blobs).await.ok()),
            Request::Pages(range) => encode(&self.pages_back(&range).await),
            Request::Synced(range) => encode(&self.has_synced(&range).await.ok()?.then_some(())),
            Request::KeepsakeDigest(keepsake) => {
                encode(&self.holdings(&[keepsake]).await.pop()?.ok()?)
            }
            Request::WholeBefore(end) => {
                let covers = self.reaches_all_before(end).await.ok()?;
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
}

impl Neighbours {
    pub(super) fn new(peers: Arc<dyn Peers>) -> Self {
        Self { peers, turn: AtomicUsize::new(0) }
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
        mut peers: Vec<Address>,
        size: u64,
        attempt: impl Fn(Address) -> F,
    ) -> Option<T> {
        let first = self.turn.fetch_add(1, Relaxed).checked_rem(peers.len())?;
        peers.rotate_left(first);
        let hedge_after = HEDGE_AFTER + Duration::from_millis(size / BYTES_PER_MILLISECOND);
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

    /// The first bytes from `peers` that pass the `check`. `request` names them, and they may have to
    /// queue behind so many that are `on_the_way`. If they do not come whole in time, they come in pieces.
    pub(super) async fn download<T, F: Future<Output = Option<T>>>(
        &self,
        peers: Vec<Address>,
        request: &Request,
        on_the_way: u64,
        check: impl Fn(Address, Bytes) -> F,
    ) -> Option<T> {
        let (began, check) = (Instant::now(), &check);
        let whole =
            |peer| async move { check(peer, self.ask_for_bytes(peer, request).await?).await };
        let found = self.hedge(peers.clone(), on_the_way, whole).await;
        if found.is_some() || on_the_way <= PIECE_BYTES as u64 || began.elapsed() < PROBE_PATIENCE {
            return found;
        }
        let if_holder = |peer| async move {
            timeout(PROBE_PATIENCE, self.piece(peer, request, 0..1)).await.ok()?.map(|_| peer)
        };
        for peer in join_all(peers.into_iter().map(if_holder)).await {
            if let Some(peer) = peer
                && let Some(bytes) = self.in_pieces(peer, request).await
                && let Some(found) = check(peer, bytes).await
            {
                return Some(found);
            }
        }
        None
    }

    async fn in_pieces(&self, peer: Address, request: &Request) -> Option<Bytes> {
        let mut bytes = Vec::new();
        while bytes.len() as u64 <= Rules::MOST_BATCH_BYTES {
            let piece = self.piece(peer, request, bytes.len()..bytes.len() + PIECE_BYTES);
            let piece = timeout(PIECE_PATIENCE, piece).await.ok()??;
            bytes.extend_from_slice(&piece);
            if piece.len() < PIECE_BYTES {
                return Some(bytes.into());
            }
        }
        None
    }

    async fn piece(&self, peer: Address, whole: &Request, range: Range<usize>) -> Option<Bytes> {
        let request = match *whole {
            Request::Blob(digest) => Request::BlobPiece(digest, range),
            Request::Keepsake(keepsake) => Request::KeepsakePiece(keepsake, range),
            _ => return None,
        };
        self.ask_for_bytes(peer, &request).await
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
