//! Batch data, witnesses and proofs, stored by digest for as long as open work needs them.
//!
//! Blobs are appended to segments, many to a sync, and found through an index in memory that a
//! restart rebuilds from their headers. Nothing on disk records a deletion. Instead a periodic
//! sweep is told what is still needed, forgets the rest once its time has passed, and removes the
//! segments that this leaves empty. In the others it punches a hole for each long blob, or moves
//! the last few out, so that the disk can write over the segment. A blob that
//! fails its checksum is forgotten on the spot, after which it is simply missing, and repair fetches
//! it like any other. To a restart, a blob with a hole in it is just such a blob.

mod cache;
mod content;
mod format;
mod index;
mod pins;
mod reader;
mod unread;
mod writer;

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::Digest;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use self::{
    cache::Cache,
    index::Index,
    writer::{Append, Writer},
};
pub use self::{content::Content, pins::Pin};
use crate::disk::{DiskFailure, Segments, is_damage};
use crate::{Gauge, Watermark};

/// Longer blobs have a writer of their own, so that no proof waits for a batch to reach the disk.
const LONGEST_SHORT_BYTES: usize = 1 << 20;
const SHORT_QUEUE: usize = 1024;
const LONG_QUEUE: usize = 8;
const BLOBS_MOVED_AT_ONCE: usize = 64;

/// The store has stopped, because the disk failed or the process is shutting down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node's storage has stopped; try another coordinator")]
pub struct Stopped;

/// The blobs on one disk.
pub struct Blobs {
    /// That disk's free space.
    pub gauge: Arc<Gauge>,
    disk: Arc<dyn Segments>,
    index: Arc<Mutex<Index>>,
    cache: Mutex<Cache>,
    short_queue: mpsc::Sender<Append>,
    long_queue: mpsc::Sender<Append>,
}

/// The store's writers and its gauge. It runs until the disk fails, or the store is dropped.
pub type Writers = BoxFuture<'static, Result<(), DiskFailure>>;

impl Blobs {
    /// Picks up whatever is on `disk`. Puts complete only while the [`Writers`] run.
    pub async fn open(disk: Arc<dyn Segments>) -> Result<(Arc<Self>, Writers), DiskFailure> {
        let gauge = Arc::new(Gauge::new(disk.clone()).await?);
        let index = Arc::new(Mutex::new(reader::recover(&*disk).await?));
        let lane = |capacity| {
            let (sender, queue) = mpsc::channel(capacity);
            (sender, Writer { queue, disk: disk.clone(), index: index.clone() })
        };
        let ((short_queue, short), (long_queue, long)) = (lane(SHORT_QUEUE), lane(LONG_QUEUE));
        let (cache, measured) = (Mutex::new(Cache::new()), gauge.clone());
        let writers = async move {
            tokio::select! {
                biased;
                ended = short.run() => ended,
                ended = long.run() => ended,
                () = measured.run() => Ok(()),
            }
        };
        Ok((Arc::new(Self { gauge, disk, index, cache, short_queue, long_queue }), writers.boxed()))
    }

    /// Returns once the blob would survive a power cut. It stays at least until `keep_until`.
    pub async fn put(&self, content: Content, keep_until: LeaseTime) -> Result<(), Stopped> {
        self.cache(&content);
        if self.keep_if_saved(&content, keep_until) {
            return Ok(());
        }
        self.append(content, keep_until, false).await
    }

    /// Does as [`Self::put`] if the disk has space for blobs, and says whether it had.
    pub async fn put_if_space(
        &self,
        content: Content,
        keep_until: LeaseTime,
    ) -> Result<bool, Stopped> {
        if self.keep_if_saved(&content, keep_until) {
            self.cache(&content);
            return Ok(true);
        }
        let Some(_claim) = self.gauge.claim(content.blob().size, Watermark::Blobs) else {
            return Ok(false);
        };
        self.cache(&content);
        self.append(content, keep_until, false).await.map(|()| true)
    }

    fn keep_if_saved(&self, content: &Content, keep_until: LeaseTime) -> bool {
        let (mut index, digest) = (self.index.lock(), &content.header.digest);
        index.keep(digest, keep_until);
        let is_saved = index.is_verified(digest);
        if is_saved {
            index.pins.unstage(digest);
        }
        is_saved
    }

    /// Keeps a blob in memory only, until newer ones push it out.
    pub fn cache(&self, content: &Content) {
        self.cache.lock().insert(content.header.digest, &content.bytes);
    }

    /// Keeps a saved blob in memory until [`Self::note_read`], if there is room.
    pub(crate) fn expect_read(&self, digest: Digest, bytes: Bytes) {
        self.index.lock().unread.insert(digest, bytes);
    }

    pub(crate) fn note_read(&self, digest: Digest) {
        self.index.lock().unread.remove(&digest);
    }

    /// Keeps a blob from every sweep until the pin is dropped, whether or not it is here yet.
    pub fn pin(&self, digest: Digest) -> Pin {
        Pin::new(self.index.clone(), digest, None)
    }

    /// Pins an upload, and keeps its bytes in memory until they are synced or the pin is dropped.
    pub fn stage(&self, content: Content) -> Pin {
        Pin::new(self.index.clone(), content.header.digest, Some(content))
    }

    /// Whether any blob is pinned.
    pub(crate) fn is_in_use(&self) -> bool {
        !self.index.lock().pins.digests().is_empty()
    }

    /// A whole blob, from memory or from the disk.
    pub async fn content(&self, blob: Blob) -> Option<Content> {
        let staged = self.index.lock().pins.staged(&blob.digest).cloned();
        let content = match staged {
            Some(content) => content,
            None => Content::with_digest(blob.digest, self.read(blob.digest, WHOLE).await?),
        };
        (content.blob() == blob).then_some(content)
    }

    async fn append(
        &self,
        content: Content,
        keep_until: LeaseTime,
        is_move: bool,
    ) -> Result<(), Stopped> {
        let is_short = content.bytes.len() <= LONGEST_SHORT_BYTES;
        let queue = if is_short { &self.short_queue } else { &self.long_queue };
        let (saved, confirmation) = oneshot::channel();
        queue.send(Append { content, keep_until, is_move, saved }).await.map_err(|_| Stopped)?;
        confirmation.await.map_err(|_| Stopped)
    }

    /// As much of `range` as the blob has, if it is in memory.
    pub fn cached(&self, digest: Digest, range: &Range<usize>) -> Option<Bytes> {
        let cached = self.cache.lock().get(&digest);
        let bytes = cached.or_else(|| {
            let index = self.index.lock();
            index.unread.get(&digest).or_else(|| Some(index.pins.staged(&digest)?.bytes.clone()))
        })?;
        Some(bytes.slice(clamp(range, bytes.len())))
    }

    /// As much of `range` as the blob has, if this node holds it intact.
    pub async fn read(&self, digest: Digest, range: Range<usize>) -> Option<Bytes> {
        match self.cached(digest, &range) {
            Some(bytes) => Some(bytes),
            None => self.read_from_disk(digest, range).await,
        }
    }

    async fn read_from_disk(&self, digest: Digest, range: Range<usize>) -> Option<Bytes> {
        loop {
            let place = self.index.lock().place(&digest)?;
            let range = clamp(&range, place.length as usize);
            match reader::read(&*self.disk, digest, place, &range).await {
                Ok(bytes) => {
                    if bytes.len() == place.length as usize {
                        self.index.lock().mark_verified(&digest, place);
                    }
                    return Some(bytes);
                }
                // The next turn finds the blob gone, or at the place to which it was just moved.
                Err(error) if is_damage(&error) => self.index.lock().condemn(&digest, place),
                Err(error) => {
                    tracing::warn!(%digest, %error, "could not read a blob");
                    return None;
                }
            }
        }
    }

    /// Reads a blob back from the disk, and says whether it is there and intact.
    pub async fn verify(&self, digest: Digest) -> bool {
        self.read_from_disk(digest, WHOLE).await.is_some()
    }

    /// Those of `blobs` that are missing, or not yet known to have survived the last shutdown.
    pub fn doubtful(&self, blobs: &[Blob]) -> Vec<Blob> {
        let index = self.index.lock();
        blobs.iter().filter(|blob| !index.is_verified(&blob.digest)).copied().collect()
    }

    /// For each of `digests`, whether the blob is on the disk and known to be intact.
    pub fn holds(&self, digests: &[Digest]) -> Vec<bool> {
        let index = self.index.lock();
        digests.iter().map(|digest| index.is_verified(digest)).collect()
    }

    /// Those of `digests` that are here and were last verified `age` ago or more, with that time
    /// and their lengths. The oldest come first, and before them those that were never verified.
    pub(crate) fn stale(
        &self,
        digests: &[Digest],
        age: Duration,
    ) -> Vec<(Option<Instant>, u32, Digest)> {
        let (index, now) = (self.index.lock(), Instant::now());
        let stale = |digest: &Digest| {
            let (verified_at, length) = index.verification(digest)?;
            verified_at.is_none_or(|at| now - at >= age).then_some((verified_at, length, *digest))
        };
        let mut stale = Vec::from_iter(digests.iter().filter_map(stale));
        drop(index);
        stale.sort_unstable();
        stale
    }

    /// How many blobs are on the disk, and the bytes that they take.
    pub fn usage(&self) -> (u64, u64) {
        self.index.lock().usage_in_all()
    }

    /// Keeps whichever of `blobs` are here at least `until` then.
    pub fn keep(&self, blobs: &[Blob], until: LeaseTime) {
        let mut index = self.index.lock();
        blobs.iter().for_each(|blob| index.keep(&blob.digest, until));
    }

    /// Keeps every blob that is here until [`Self::release_inherited`], as after a restart. Any of
    /// them may belong to a batch that became final just `now`, and so also gets its `retention`.
    pub fn inherit_all(&self, now: LeaseTime, retention: Span) {
        self.index.lock().inherit_all(now, retention);
    }

    /// Lets inherited blobs be swept like any other.
    pub fn release_inherited(&self) {
        self.index.lock().release_inherited();
    }

    /// Deletes what is neither needed nor promised for longer, and gives the space back.
    ///
    /// A `needed` blob also stays for a few seconds after the last sweep that names it. One that is
    /// only to be `kept` may go at the next.
    pub async fn sweep(
        &self,
        now: LeaseTime,
        needed: &[Digest],
        kept: &[Digest],
    ) -> Result<(), DiskFailure> {
        let litter = self.index.lock().sweep(now, needed, kept);
        litter.forgotten.iter().for_each(|digest| self.cache.lock().remove(digest));
        for segment in litter.empty_segments {
            self.disk.remove(segment).await.map_err(DiskFailure::during("remove a segment"))?;
        }
        for (segment, holes) in litter.holes {
            if let Err(error) = self.disk.punch(segment, holes).await {
                tracing::debug!(%error, "space will come back only with the whole segment");
            }
        }
        let move_to_new_segment = |digest| async move {
            if let Some(bytes) = self.read_from_disk(digest, WHOLE).await
                && let Some(_claim) = self.gauge.claim(bytes.len() as u64, Watermark::Blobs)
            {
                // A writer that fails says so itself, and the blob stays where it was.
                let content = Content::with_digest(digest, bytes);
                let _ = self.append(content, LeaseTime::default(), true).await;
            }
        };
        let moves = stream::iter(litter.stragglers).map(move_to_new_segment);
        moves.buffered(BLOBS_MOVED_AT_ONCE).collect::<()>().await;
        Ok(())
    }
}

/// The range that reads all of any blob.
pub const WHOLE: Range<usize> = 0..usize::MAX;

/// The part of `range` that lies within `length` bytes.
pub fn clamp(range: &Range<usize>, length: usize) -> Range<usize> {
    let end = range.end.min(length);
    range.start.min(end)..end
}
