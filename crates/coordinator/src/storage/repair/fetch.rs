//! Reading a blob wherever it is.

use std::{collections::BTreeSet, future::ready, ops::Range, pin::pin, time::Duration};

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime};
use coppice_proof::Address;
use futures::{StreamExt, future::try_join_all, stream};
use tokio::time::timeout;

use super::survey::MENDED_AT_ONCE;
use crate::storage::{
    Content, Storage, Threshold, Unavailable,
    archive::MAX_PREFIX_BYTES,
    blobs::{Lookup, WHOLE, clamp},
    peers::Request,
};

/// How many bytes may be on their way from peers at once, not counting hedges.
pub(in crate::storage) const DOWNLOAD_BUDGET: u32 = 128 << 20;
/// How many of them may be for repair, which nobody waits for. A node that has been away lacks
/// gigabytes, and its peers are busy with its share of the work.
pub(in crate::storage) const MENDING_BUDGET: u32 = 4 << 20;
/// One request for tiny blobs brings no more than that.
const MOST_IN_BULK: usize = MENDING_BUDGET as usize / MAX_PREFIX_BYTES;
/// Fewer blobs than this are fetched side by side just as quickly.
const LEAST_IN_BULK: usize = 32;
/// Enough to hear from two more peers after a frozen one.
const BULK_PATIENCE: Duration = Duration::from_secs(2);
/// A read that takes this long is reported. That leaves time for a majority's reports within the shortest lease.
const HUNG_READ: Duration = Duration::from_secs(2);

impl Storage {
    /// A blob's bytes. If this node lacks them, it fetches them, and keeps them if it has space.
    pub async fn read(&self, blob: Blob) -> Result<Bytes, Unavailable> {
        self.read_range(blob, WHOLE).await
    }

    /// As much of `range` as the blob has, at about the cost of those bytes if the blob is here.
    pub async fn read_range(&self, blob: Blob, range: Range<usize>) -> Result<Bytes, Unavailable> {
        if let Lookup::Held(bytes) = self.read_watched(blob, range.clone()).await {
            return Ok(bytes);
        }
        let _turn = self.fetching.lock(blob.digest).await;
        if let Lookup::Held(bytes) = self.blobs.read(blob.digest, range.clone()).await {
            return Ok(bytes);
        }
        // Only a whole blob can be checked against its digest.
        let (bytes, _) = self.fetch(blob).await?;
        let part = &bytes[clamp(&range, bytes.len())];
        // A slice would keep the whole blob in memory, though its reader answers only for the part.
        Ok(if part.len() < bytes.len() { Bytes::copy_from_slice(part) } else { bytes })
    }

    /// The same, if that takes neither the disk nor a peer.
    pub(crate) fn at_hand(&self, blob: Blob, range: Range<usize>) -> Option<Bytes> {
        self.blobs.cached(blob.digest, &range)
    }

    /// Reads from this node's own disk, and notes it if that hangs.
    async fn read_watched(&self, blob: Blob, range: Range<usize>) -> Lookup<Bytes> {
        let mut read = pin!(self.blobs.read(blob.digest, range));
        if let Ok(found) = timeout(HUNG_READ, &mut read).await {
            return found;
        }
        self.repair.lock().hung.insert(blob);
        let found = read.await;
        self.repair.lock().hung.remove(&blob);
        found
    }

    /// The blobs that a reader has waited for in vain, for as long as the disk hangs.
    pub(super) fn hung_blobs(&self) -> BTreeSet<Blob> {
        let (still_hangs, mut repair) =
            (self.blobs.disk_delay() >= HUNG_READ / 2, self.repair.lock());
        repair.hung.retain(|_| still_hangs);
        repair.hung.clone()
    }

    /// Fetches the tiny ones of `blobs` that this node lacks, many to a request and to a sync. It
    /// leaves the rest, and any that the first helpful peer lacks, to be fetched one by one.
    pub(in crate::storage) async fn mend_in_bulk(&self, blobs: &[Blob]) -> Option<()> {
        let mut tiny = self.blobs.doubtful(blobs);
        tiny.retain(|blob| blob.size <= MAX_PREFIX_BYTES as u64);
        let if_absent = |blob: Blob| async move {
            (!self.blobs.verify(blob.digest).await.is_held()).then_some(blob)
        };
        let absent = stream::iter(tiny).map(if_absent).buffered(MENDED_AT_ONCE).filter_map(ready);
        let absent: Vec<Blob> = absent.collect().await;
        (absent.len() >= LEAST_IN_BULK).then_some(())?;
        for blobs in absent.chunks(MOST_IN_BULK) {
            let contents = timeout(BULK_PATIENCE, self.download_in_bulk(blobs)).await.ok()??;
            let put = |content| self.put_if_space(content, LeaseTime::default());
            try_join_all(contents.into_iter().map(put)).await.ok()?;
        }
        Some(())
    }

    /// Those of the tiny `blobs` that one peer has.
    async fn download_in_bulk(&self, blobs: &[Blob]) -> Option<Vec<Content>> {
        let request = &Request::Prefixes(blobs.iter().map(|it| (*it, it.size as usize)).collect());
        let attempt = |peer| async move {
            let answers: Vec<Option<Bytes>> = self.peers.ask(peer, request).await?;
            let check = |(blob, bytes): (&Blob, Option<Bytes>)| {
                bytes
                    .filter(|it| it.len() as u64 == blob.size)
                    .map(Content::new)
                    .filter(|it| it.blob() == *blob)
            };
            let found = Vec::from_iter(blobs.iter().zip(answers).filter_map(check));
            (!found.is_empty()).then_some(found)
        };
        self.peers.hedge(self.peers.all(), blobs.iter().map(|blob| blob.size).sum(), attempt).await
    }

    /// Makes sure that a blob is on this node's disk, and intact.
    pub(super) async fn mend(&self, blob: Blob) -> Result<(), Unavailable> {
        self.mend_within(blob, || u64::MAX).await
    }

    /// The same, if the blob and those that are being mended beside it fit the `room`.
    pub(super) async fn mend_within(
        &self,
        blob: Blob,
        room: impl Fn() -> u64,
    ) -> Result<(), Unavailable> {
        let _budget = self.mends.acquire_many(blob.size.min(MENDING_BUDGET.into()) as u32).await;
        let _turn = self.fetching.lock(blob.digest).await;
        let mended = || u64::from(MENDING_BUDGET) - self.mends.available_permits() as u64;
        let has_space = || {
            blob.size <= self.gauge.free_above(Threshold::Blobs)
                && blob.size.max(mended()) <= room()
        };
        let is_here = self.blobs.verify(blob.digest).await.is_held()
            || (has_space() && self.fetch(blob).await?.1);
        is_here.then_some(()).ok_or(Unavailable::Blob(blob.digest))
    }

    /// A blob's bytes from a remote worker or a peer.
    pub(super) async fn find(&self, blob: Blob) -> Option<Content> {
        let own = async {
            let content = Content::new(self.workers.read_remote(blob, WHOLE).await.held()?);
            (content.blob() == blob).then_some(content)
        };
        let request = Request::Blob(blob.digest);
        self.own_or_theirs(own, self.download(self.peers.all(), &request, blob)).await
    }

    /// What this node's `own` workers give, or else what its peers do. A disk that hangs may have the
    /// only copy, so it is still asked, but the peers are then asked at the same time.
    pub(super) async fn own_or_theirs<T>(
        &self,
        own: impl Future<Output = Option<T>>,
        theirs: impl Future<Output = Option<T>>,
    ) -> Option<T> {
        if !self.workers.has_hung_disk() {
            return match own.await {
                None => theirs.await,
                found => found,
            };
        }
        tokio::select! {
            biased;
            Some(found) = own => Some(found),
            Some(found) = theirs => Some(found),
            else => None,
        }
    }

    /// The same, and whether this node had the space to keep them.
    async fn fetch(&self, blob: Blob) -> Result<(Bytes, bool), Unavailable> {
        let content = self.find(blob).await;
        self.note_fetch(blob, content.is_some());
        let content = content.ok_or(Unavailable::Blob(blob.digest))?;
        let bytes = content.bytes().clone();
        // No verdict vouches for this copy, so it stays only while it is needed.
        Ok((bytes, self.put_if_space(content, LeaseTime::default()).await?))
    }

    /// The first answer from `peers` that has the expected digest.
    pub(in crate::storage) async fn download(
        &self,
        peers: Vec<Address>,
        request: &Request,
        expected: Blob,
    ) -> Option<Content> {
        let check =
            move |bytes| Some(Content::new(bytes)).filter(|it| it.blob().digest == expected.digest);
        self.download_if(peers, request, expected.size, check).await
    }

    /// The first answer from `peers`, of about this `size`, that passes the `check`.
    pub(in crate::storage) async fn download_if<T: Send + 'static>(
        &self,
        peers: Vec<Address>,
        request: &Request,
        size: u64,
        check: impl FnOnce(Bytes) -> Option<T> + Clone + Send + 'static,
    ) -> Option<T> {
        let share = size.min(DOWNLOAD_BUDGET.into()) as u32;
        let _budget = self.downloads.acquire_many(share).await.ok()?;
        let check = |peer: Address, bytes| {
            let check = check.clone();
            async move {
                let checked = self.quick_pool.run(|| check(bytes)).await;
                if checked.is_none() {
                    tracing::warn!(%peer, ?request, "a peer sent the wrong bytes");
                }
                checked
            }
        };
        // An answer may have to queue behind all the others, and a hedge would only add to them.
        let on_the_way = DOWNLOAD_BUDGET as usize - self.downloads.available_permits();
        self.peers.download(peers, request, on_the_way as u64, check).await
    }
}
