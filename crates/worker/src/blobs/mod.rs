//! Batch data and inner proofs, stored by digest for as long as open work needs them.
//!
//! Blobs are appended to segments, many to a sync, and found through an index in memory that a
//! restart rebuilds from their headers. Nothing on disk records a deletion. Instead a periodic
//! sweep is told what is still needed, forgets the rest once its time has passed, and removes the
//! segments that this leaves empty. In the others it punches [`holes`] for long blobs. A blob that
//! fails its checksum is forgotten on the spot, after which it is simply missing, and repair fetches
//! it like any other. A restart takes a punched blob to be there, until a read finds the hole.
//! It does without a segment that it cannot read, and calls no blob absent until it has read that one.

mod cache;
mod format;
mod holes;
mod index;
mod load;
mod lookup;
mod open_reads;
mod reader;
mod writer;

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use coppice_disk::is_damage;
use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::Digest;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use self::{
    cache::Cache,
    format::Header,
    index::{Index, Place},
    load::Meter,
    open_reads::OpenReads,
    writer::{Append, Writer},
};
pub use self::{load::DiskLoad, lookup::Lookup};
use crate::disk::{DiskFailure, Segments};
use crate::{Gauge, Threshold};

/// Longer blobs have a writer of their own, so that no proof waits for a batch to reach the disk.
const LONGEST_SHORT_BYTES: usize = 1 << 20;
const SHORT_QUEUE: usize = 1024;
const LONG_QUEUE: usize = 8;
const BLOBS_MOVED_AT_ONCE: usize = 64;

/// What the market needs, read from one and the same state.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Needs {
    /// The lease clock. No verdict that expired before it can still enter the log.
    pub now: LeaseTime,
    /// The data and accepted proofs of open batches, and the inputs of open leases.
    pub blobs: Vec<Blob>,
    /// What this node's verdicts vouch for, if they have neither expired nor done their work.
    pub vouched: Vec<Digest>,
}

/// Storage has stopped, because the disk failed or the node is shutting down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node's storage has stopped; try another coordinator")]
pub struct Stopped;

/// Bytes together with their digest.
#[derive(Clone, Debug)]
pub struct Content {
    header: Header,
    prelude: Bytes,
    bytes: Bytes,
    is_cacheable: bool,
    is_urgent: bool,
}

impl Content {
    /// Hashes `bytes`, which for a whole batch takes milliseconds.
    ///
    /// # Panics
    /// At 4 GiB, far beyond the limit on any message.
    pub fn new(bytes: Bytes) -> Self {
        Self::with_digest(Digest::of(&bytes), bytes)
    }

    pub(crate) fn with_digest(digest: Digest, bytes: Bytes) -> Self {
        let length = bytes.len().try_into().expect("messages are far shorter than 4 GiB");
        let header = Header { digest, length };
        Self { header, prelude: header.encode(&bytes), bytes, is_cacheable: true, is_urgent: false }
    }

    /// Marks bytes that nobody will read soon, so that storing them pushes nothing out of the cache.
    pub fn uncached(self) -> Self {
        Self { is_cacheable: false, ..self }
    }

    /// Marks bytes that are to be synced before any others that wait for the disk.
    pub fn urgent_if(self, is_urgent: bool) -> Self {
        Self { is_urgent: self.is_urgent || is_urgent, ..self }
    }

    /// The name by which the market knows these bytes.
    pub fn blob(&self) -> Blob {
        Blob { digest: self.header.digest, size: self.header.length.into() }
    }

    /// The space that they take on a disk.
    pub fn stored_length(&self) -> u64 {
        format::stored_length(self.header.length)
    }

    /// The pieces that make them a part of a segment.
    pub fn stored(&self) -> [Bytes; 2] {
        [self.prelude.clone(), self.bytes.clone()]
    }

    /// The bytes.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The bytes, without their digest.
    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }
}

/// This node's own blobs.
pub struct Blobs {
    disk: Arc<dyn Segments>,
    index: Arc<Mutex<Index>>,
    cache: Mutex<Cache>,
    short_queue: mpsc::Sender<Append>,
    long_queue: mpsc::Sender<Append>,
    meters: [Arc<Mutex<Meter>>; 2],
    reads: OpenReads,
}

impl Blobs {
    /// Puts complete only while the writers run.
    pub async fn open(disk: Arc<dyn Segments>) -> Result<(Self, [Writer; 2]), DiskFailure> {
        let index = Arc::new(Mutex::new(reader::recover(&*disk).await?));
        let lane = |capacity| {
            let (sender, queue) = mpsc::channel(capacity);
            let (disk, index, meter) = (disk.clone(), index.clone(), Arc::default());
            (sender, Writer { queue, waiting: Vec::new(), disk, index, meter })
        };
        let ((short_queue, short), (long_queue, long)) = (lane(SHORT_QUEUE), lane(LONG_QUEUE));
        let (cache, reads) = (Mutex::new(Cache::new()), OpenReads::default());
        let meters = [&short, &long].map(|writer| writer.meter.clone());
        Ok((Self { disk, index, cache, short_queue, long_queue, meters, reads }, [short, long]))
    }

    /// Tries again each segment that the start could not read. One whose file is gone is given up.
    pub async fn retry_unread(&self) -> Result<(), DiskFailure> {
        let unread = self.index.lock().unread.clone();
        for (segment, length) in unread {
            if self.disk.list().await.is_ok_and(|all| all.iter().all(|it| it.0 != segment)) {
                self.index.lock().unread.remove(&segment);
            } else if let Some(blobs) = reader::take_up(&*self.disk, segment, length).await?
                && let Some(blobs) =
                    reader::choose_copies(&*self.disk, blobs, |it| self.index.lock().place(it))
                        .await
            {
                self.index.lock().inherit_late(segment, blobs);
            }
        }
        Ok(())
    }

    /// How long the oldest unfinished read or write has waited for the disk.
    pub fn disk_delay(&self) -> Duration {
        self.meters.iter().map(|meter| meter.lock().delay()).fold(self.reads.delay(), Duration::max)
    }

    /// The load of the writer that can take least, if any has been saturated.
    pub fn load(&self) -> Option<DiskLoad> {
        let loads = self.meters.iter().filter_map(|meter| meter.lock().load());
        loads.min_by(|one, other| one.limit().total_cmp(&other.limit()))
    }

    /// Returns once the blob would survive a power cut. It stays at least until `keep_until`.
    pub async fn put(&self, content: Content, keep_until: LeaseTime) -> Result<(), Stopped> {
        let digest = content.header.digest;
        if content.is_cacheable {
            self.cache.lock().insert(digest, &content.bytes);
        }
        let is_saved = {
            let mut index = self.index.lock();
            index.keep(&digest, keep_until);
            index.look_up(&digest).is_held()
        };
        if is_saved { Ok(()) } else { self.append(content, keep_until, false).await }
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
        let queued_at = Instant::now();
        queue
            .send(Append { content, keep_until, is_move, queued_at, saved })
            .await
            .map_err(|_| Stopped)?;
        confirmation.await.map_err(|_| Stopped)
    }

    /// As much of `range` as the blob has, if it is in memory.
    pub fn cached(&self, digest: Digest, range: &Range<usize>) -> Option<Bytes> {
        self.cache.lock().get(&digest, range)
    }

    /// As much of `range` as the blob has. It may come from memory, and so says nothing of the disk.
    pub async fn read(&self, digest: Digest, range: Range<usize>) -> Lookup<Bytes> {
        match self.cached(digest, &range) {
            Some(bytes) => Lookup::Held(bytes),
            None => self.read_from_disk(digest, range).await,
        }
    }

    async fn read_from_disk(&self, digest: Digest, range: Range<usize>) -> Lookup<Bytes> {
        loop {
            let place = {
                let index = self.index.lock();
                let Some(place) = index.place(&digest) else { return index.unlisted() };
                place
            };
            let (disk, range) = (self.disk.clone(), clamp(&range, place.length as usize));
            let read = async move { reader::read(&*disk, digest, place, &range).await };
            match self.reads.watch(read).await {
                Ok(bytes) => {
                    if bytes.len() == place.length as usize {
                        self.index.lock().set_verified(&digest, place, true);
                    }
                    return Lookup::Held(bytes);
                }
                // The next turn finds the blob gone, or at the place to which it was just moved.
                Err(error) if is_damage(&error) => self.condemn(digest, place).await,
                // The blob stays, but counts as no copy until it is read or saved again.
                Err(error) => {
                    tracing::warn!(%digest, %error, "could not read a blob");
                    self.index.lock().set_verified(&digest, place, false);
                    return Lookup::Unknown;
                }
            }
        }
    }

    /// Forgets a blob that could not be read. That is no fault of the disk if an earlier run pruned it.
    async fn condemn(&self, digest: Digest, place: Place) {
        let is_inherited = !self.index.lock().look_up(&digest).is_held();
        let was_pruned = is_inherited && reader::is_punched(&*self.disk, place).await;
        if self.index.lock().condemn(&digest, place) && !was_pruned {
            tracing::warn!(%digest, segment = place.segment.0, "dropped a corrupt blob");
        }
    }

    /// Reads a blob back from the disk, whatever is known of it.
    pub async fn verify(&self, digest: Digest) -> Lookup<Bytes> {
        self.read_from_disk(digest, WHOLE).await
    }

    /// Those of `blobs` of which this store counts as no copy.
    pub fn doubtful(&self, blobs: &[Blob]) -> Vec<Blob> {
        let index = self.index.lock();
        blobs.iter().filter(|blob| !index.look_up(&blob.digest).is_held()).copied().collect()
    }

    /// What is known of each digest's blob, without a read.
    pub fn look_up<'a>(&self, digests: impl IntoIterator<Item = &'a Digest>) -> Vec<Lookup> {
        let index = self.index.lock();
        digests.into_iter().map(|digest| index.look_up(digest)).collect()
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

    /// Every blob that is here.
    pub fn digests(&self) -> BTreeSet<Digest> {
        self.index.lock().digests()
    }

    /// Those that are here and have a length that `is_wanted`.
    pub fn of_length(&self, is_wanted: impl Fn(usize) -> bool) -> BTreeSet<Digest> {
        self.index.lock().of_length(is_wanted)
    }

    /// Lets these be swept as if they had never been inherited.
    pub fn disown(&self, digests: &BTreeSet<Digest>) {
        self.index.lock().disown(digests);
    }

    /// Deletes what is neither needed nor promised for longer, and gives the space back.
    pub async fn sweep(&self, needs: &Needs, gauge: &Gauge) -> Result<(), DiskFailure> {
        let reserved = gauge.duty().map_or(0, |duty| duty.reserved);
        let spare_bytes = gauge.free_above(Threshold::NewWork).saturating_sub(reserved);
        let litter = self.index.lock().sweep(needs, spare_bytes);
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
            if let Lookup::Held(bytes) = self.read_from_disk(digest, WHOLE).await
                && let Some(_claim) = gauge.claim(bytes.len() as u64, Threshold::Blobs)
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
