//! Reading a blob wherever it is.

use std::ops::Range;

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime};
use coppice_proof::Address;
use coppice_worker::{Failure, Order};

use super::Wanted;
use crate::storage::{
    Content, Handle, Placed, Storage, Unavailable, Watermark,
    blobs::{WHOLE, clamp},
    peers::Request,
};

/// How many bytes may be on their way from peers at once, not counting hedges.
pub(in crate::storage) const DOWNLOAD_BUDGET: u32 = 128 << 20;
/// How many of them may be for repair, which nobody waits for. A node that has been away lacks
/// gigabytes, and its peers are busy with its share of the work.
pub(in crate::storage) const MENDING_BUDGET: u32 = 16 << 20;

impl Storage {
    /// A blob's bytes. If this node lacks them, it fetches them, and keeps them if it has space.
    pub async fn read(&self, blob: Blob) -> Result<Bytes, Unavailable> {
        self.read_range(blob, WHOLE).await
    }

    /// As much of `range` as the blob has, at about the cost of those bytes if the blob is here.
    pub async fn read_range(&self, blob: Blob, range: Range<usize>) -> Result<Bytes, Unavailable> {
        if let Some(bytes) = self.blobs.read(blob.digest, range.clone()).await {
            return Ok(bytes);
        }
        let _turn = self.fetching.lock(blob.digest).await;
        if let Some(bytes) = self.blobs.read(blob.digest, range.clone()).await {
            return Ok(bytes);
        }
        // Only a whole blob can be checked against its digest.
        let content = self.fetch_from_any(blob).await?;
        let bytes = content.bytes().clone();
        self.put_if_space(content, LeaseTime::default()).await?;
        Ok(bytes.slice(clamp(&range, bytes.len())))
    }

    /// The same, if that takes neither the disk nor a peer.
    pub(crate) fn at_hand(&self, blob: Blob, range: Range<usize>) -> Option<Bytes> {
        self.blobs.cached(blob.digest, &range)
    }

    /// An accepted proof or a witness, from this node's workers or else from a holder.
    pub(crate) async fn read_placed(&self, blob: Blob) -> Result<Bytes, Unavailable> {
        match self.read_own(blob).await {
            Some(bytes) => Ok(bytes),
            None => self.fetch_from_workers_or_any(blob).await.map(Content::into_bytes),
        }
    }

    async fn fetch_from_workers_or_any(&self, blob: Blob) -> Result<Content, Unavailable> {
        match self.checked(self.workers.read_whole(blob).await, blob).await {
            Some(content) => Ok(content),
            None => self.fetch_from_any(blob).await,
        }
    }

    /// An upload that `holder` has, unless this node has it too. Any other peer may give it instead.
    pub(crate) async fn fetch_from(&self, holder: Address, blob: Blob) -> Option<Content> {
        if let Some(content) = self.blobs.content(blob).await {
            return Some(content);
        }
        match self.download(vec![holder], &Request::Blob(blob), blob).await {
            Some(content) => Some(content),
            None => self.fetch_from_any(blob).await.ok(),
        }
    }

    async fn fetch_from_any(&self, blob: Blob) -> Result<Content, Unavailable> {
        let content = self.download(self.peers.all(), &Request::Blob(blob), blob).await;
        content.ok_or(Unavailable::Blob(blob.digest))
    }

    /// Syncs to this node's own disk a blob that `worker` has just stored.
    pub(crate) async fn keep_own_copy(
        &self,
        worker: &Handle,
        blob: Blob,
        keep_until: LeaseTime,
    ) -> Result<(), Failure> {
        if !worker.is_remote() {
            return Ok(());
        }
        let content = self.checked(worker.read(blob).await, blob).await.ok_or(Failure::NoBytes)?;
        let is_saved =
            self.put_if_space(content, keep_until).await.or(Err(Failure::Unreachable))?;
        is_saved.then_some(()).ok_or(Failure::NoSpace)
    }

    /// Makes sure that a blob is intact on this node's disk or, if it is placed, on a worker's.
    pub(super) async fn mend(&self, (blob, job): Wanted) -> Result<(), Unavailable> {
        let _budget = self.mends.acquire_many(blob.size.min(MENDING_BUDGET.into()) as u32).await;
        let _turn = self.fetching.lock(blob.digest).await;
        if self.blobs.verify(blob.digest).await {
            return Ok(());
        }
        let worker = job.map(|job| self.workers.choose(Placed { job, blob }, None));
        let worker = worker.unwrap_or_else(|| self.workers.built_in());
        let failed = Unavailable::Blob(blob.digest);
        if !worker.is_remote() && blob.size > self.gauge.free_above(Watermark::Blobs) {
            return Err(failed);
        }
        // A worker that is draining still has it.
        let content = self.fetch_from_workers_or_any(blob).await?;
        // No vote stands for this copy, so it stays only while it is needed.
        let order = Order {
            blob,
            task: None,
            keep_until: LeaseTime::default(),
            keeps_forgery: false,
            is_read_first: false,
        };
        self.workers.store(&worker, order, Some(content)).await.map(drop).or(Err(failed))
    }

    async fn checked(&self, bytes: Option<Bytes>, expected: Blob) -> Option<Content> {
        let bytes = bytes?;
        let content = match expected.is_short() && bytes.len() as u64 == expected.size {
            true => Content::new(bytes),
            false => self.pool.run(|| Content::new(bytes)).await,
        };
        (content.blob().digest == expected.digest).then_some(content)
    }

    /// The first answer from `peers` that has the expected digest.
    pub(in crate::storage) async fn download(
        &self,
        peers: Vec<Address>,
        request: &Request,
        expected: Blob,
    ) -> Option<Content> {
        let share = expected.size.min(DOWNLOAD_BUDGET.into()) as u32;
        let _budget = self.downloads.acquire_many(share).await.ok()?;
        let attempt = |peer| async move {
            let bytes = self.peers.ask(peer, request).await?;
            let content = self.checked(Some(bytes), expected).await;
            if content.is_none() {
                tracing::warn!(%peer, digest = %expected.digest, "a peer sent the wrong bytes");
            }
            content
        };
        // An answer may have to queue behind all the others, and a hedge would only add to them.
        let on_the_way = DOWNLOAD_BUDGET as usize - self.downloads.available_permits();
        self.peers.hedge(peers, on_the_way as u64, attempt).await
    }
}
