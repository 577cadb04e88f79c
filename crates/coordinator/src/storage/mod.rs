//! Everything that a coordinator keeps beside the log.
//!
//! | part | holds | for how long |
//! |---|---|---|
//! | `workers` | batch data and inner proofs | while a verdict, a lease or the archive needs them |
//! | `history` | the ledger, rollups' events, and settled orders, leases and slashes | for good |
//! | `archive` | final proofs and forgeries | for good |
//!
//! With a history store, the old part of the last two moves there (`history/cold`).
//! `repair` restores what any of them lacks from the other coordinators. `gauge` says which
//! writes the disk has space for.
//!
//! Four rules hold throughout. Nothing is confirmed before it has been synced.
//! Nothing is served that fails its checksum. A node that lacks something asks its peers, or says
//! that it cannot tell, but never answers as if the thing did not exist. Nothing is taken on
//! one peer's word: it is checked by a digest in the replicated state, or two must agree (`corroborate`),
//! unless all others deny having anything (`archive/census`).

mod archive;
mod artifact;
mod corroborate;
mod history;
mod inspection;
#[cfg(test)]
mod inspection_tests;
pub(crate) mod key_locks;
mod lookup;
mod peers;
mod pieces;
mod repair;
mod workers;

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::{BatchId, CheckError, Digest, Systems};
use futures::future::ready;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

pub(crate) use self::history::{UnindexedSlashes, entry_of_page, missing_from_history};
#[cfg(test)]
pub(crate) use self::peers::Alone;
pub(crate) use self::workers::Body;
pub(crate) use self::workers::{Referral, Roll};
use self::{
    archive::{Losses, Pin},
    artifact::Artifact,
    history::{Cold, History, first_page},
    key_locks::KeyLocks,
    peers::Neighbours,
    repair::{DOWNLOAD_BUDGET, MENDING_BUDGET, Progress, RESTORING_BUDGET},
    workers::BuiltInTransport,
};
pub use self::{
    history::{Chapter, Link, SlashRecord},
    inspection::Contents,
    peers::Peers,
    repair::{Health, Needs, Upkeep},
    workers::{Attachment, Booking, Directory, WorkerHandle, Workers},
};
use crate::machine::disk::{Disk, DiskFailure};
pub(crate) use coppice_market::is_long;
use coppice_worker::blobs::{self, Blobs, WHOLE};
pub use coppice_worker::blobs::{Content, Stopped};
use coppice_worker::{Abstention, Backends, Checkers, LocalWorker, Parts, ThreadPool, Worker};
pub(crate) use coppice_worker::{Gauge, Threshold};

const READS_AT_ONCE: usize = 16;

/// What storage needs to know of its network and its operator's wishes.
#[derive(Clone, Debug)]
pub struct Settings {
    /// They assemble and check final proofs.
    pub systems: Systems,
    /// How long a batch's data and inner proofs stay after its finality, at the least.
    pub retention: Span,
}

/// The threads that storage and its built-in worker use.
pub(crate) struct Threads {
    pub(crate) checkers: Arc<Checkers>,
    /// See [`crate::Machine::check_pool`].
    pub(crate) check_pool: ThreadPool,
    /// See [`crate::Machine::quick_pool`].
    pub(crate) quick_pool: ThreadPool,
}

/// This node cannot answer just now. Another may, and so may this one later.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unavailable {
    /// No node that could be reached has these bytes.
    #[error("neither this node nor any peer that it can reach has the bytes {0}; try again")]
    Blob(Digest),
    /// The answer may lie in a part of history that this node lacks.
    #[error("this node is repairing its history, and no peer could help it; try again")]
    History,
    /// Every member has denied having it, or what it is made from.
    #[error("{0} is lost, unless a disk or a store with a copy comes back")]
    Lost(String),
    /// The proof system failed.
    #[error("could not assemble the final proof of {0}: {1}; try another coordinator")]
    Assembly(BatchId, CheckError),
    /// Storage has stopped.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// One coordinator's blobs, history and archive.
pub struct Storage {
    pub(crate) workers: Arc<Workers>,
    pub(crate) gauge: Arc<Gauge>,
    settings: Settings,
    pool: ThreadPool,
    quick_pool: ThreadPool,
    peers: Neighbours,
    blobs: Arc<Blobs>,
    history: History,
    cold: Option<Cold>,
    pins: Mutex<BTreeMap<Artifact, Pin>>,
    losses: Mutex<Losses>,
    archiving: KeyLocks<Artifact>,
    fetching: KeyLocks<Digest>,
    downloads: Semaphore,
    mends: Semaphore,
    restores: Semaphore,
    /// When a fetch of each of these blobs last found no copy.
    not_found: Mutex<BTreeMap<Blob, Instant>>,
    repair: Mutex<Progress>,
    surveyed: Notify,
}

impl Storage {
    /// Picks up whatever is on `disk`, in a time that depends on open work alone.
    pub async fn open(
        disk: Disk,
        settings: Settings,
        peers: Arc<dyn Peers>,
        pool: ThreadPool,
    ) -> Result<(Arc<Self>, Upkeep), DiskFailure> {
        let checkers = Checkers::new(settings.systems.clone(), pool.clone(), &Backends::default());
        let threads =
            Threads { checkers: checkers.into(), check_pool: pool.clone(), quick_pool: pool };
        Self::open_with(disk, settings, peers, Roll::default(), threads).await
    }

    pub(crate) async fn open_with(
        disk: Disk,
        settings: Settings,
        peers: Arc<dyn Peers>,
        roll: Roll,
        Threads { checkers, check_pool, quick_pool }: Threads,
    ) -> Result<(Arc<Self>, Upkeep), DiskFailure> {
        let parts = Parts {
            name: "built-in".parse().expect("it is a valid name"),
            address: None,
            disk: disk.segments,
            checkers,
            hash_pool: quick_pool.clone(),
            transport: Arc::new(BuiltInTransport(peers.clone())),
        };
        let (built_in, blob_writer) = LocalWorker::open(parts).await?;
        let (history, history_writer) = History::new(disk.table);
        let storage = Arc::new(Self {
            gauge: built_in.gauge.clone(),
            settings,
            pool: check_pool,
            quick_pool,
            peers: Neighbours::new(peers),
            blobs: built_in.blobs.clone(),
            workers: Workers::new(built_in, roll),
            history,
            cold: disk.history_store.map(Cold::new),
            pins: Mutex::default(),
            losses: Mutex::default(),
            archiving: KeyLocks::new(),
            fetching: KeyLocks::new(),
            downloads: Semaphore::new(DOWNLOAD_BUDGET as usize),
            mends: Semaphore::new(MENDING_BUDGET as usize),
            restores: Semaphore::new(RESTORING_BUDGET as usize),
            not_found: Mutex::default(),
            repair: Mutex::default(),
            surveyed: Notify::new(),
        });
        let writers = vec![blob_writer.map(Err).boxed(), history_writer.run().boxed()];
        Ok((storage.clone(), Upkeep { storage, writers }))
    }

    /// Returns once the bytes would survive a power cut. They stay at least until `keep_until`,
    /// and from then on for as long as the [`Needs`] name them.
    pub async fn put(&self, content: Content, keep_until: LeaseTime) -> Result<(), Stopped> {
        self.blobs.put(content, keep_until).await
    }

    /// Does as [`Self::put`] if the disk has space for blobs, and says whether it had.
    pub(crate) async fn put_if_space(
        &self,
        content: Content,
        keep_until: LeaseTime,
    ) -> Result<bool, Stopped> {
        match self.workers.store(&Body::Here(content), coppice_worker::Lane::Bulk, keep_until).await
        {
            Err(Abstention::NoSpace) => Ok(false),
            stored => stored.map(|()| true).or(Err(Stopped)),
        }
    }

    /// A blob's bytes, if one of this node's workers has them.
    pub async fn read_own(&self, blob: Blob) -> Option<Bytes> {
        self.read_own_range(blob, WHOLE).await
    }

    async fn read_own_range(&self, blob: Blob, range: std::ops::Range<usize>) -> Option<Bytes> {
        match self.workers.built_in.read(blob, range.clone()).await.held() {
            None => self.workers.read_remote(blob, range).await.held(),
            found => found,
        }
    }

    /// Reads each of this node's blobs whose length `is_wanted`.
    pub(crate) fn read_all_of_length(
        &self,
        is_wanted: impl Fn(usize) -> bool,
    ) -> impl Stream<Item = Bytes> {
        let digests = stream::iter(self.blobs.of_length(is_wanted));
        let reads = digests.map(|it| self.blobs.read(it, WHOLE)).buffered(READS_AT_ONCE);
        reads.filter_map(|found| ready(found.held()))
    }

    /// Adds what the log entry at `index` caused, by the lease clock `now`, without waiting
    /// for the disk.
    ///
    /// Call it for every entry that the market applies, in order, and before anyone can see the
    /// market's new state. Repeating an entry after a restart changes nothing.
    pub fn record(&self, index: u64, now: LeaseTime, chapter: Chapter) {
        for (artifact, blobs) in chapter.artifacts() {
            let pin = Pin { blobs, page: first_page(index), since: now, is_held: false };
            self.pins.lock().insert(artifact, pin);
        }
        self.history.append(index, chapter);
    }

    /// Stands for all of history so far. It is the same on every replica, and part of a snapshot.
    pub fn head(&self) -> Link {
        self.history.head()
    }

    /// Leaves history up to the entry at `index`, whose time is `now` and whose [head](Self::head) is
    /// `head`, to repair, since the market's state has come from a snapshot. Call it before anyone can
    /// see that state, whether the snapshot is this node's own or a peer's.
    pub fn skip_to(&self, index: u64, now: LeaseTime, head: Link) {
        self.history.take_up(index + 1, head);
        self.lose_track(now);
    }

    /// Takes the place of [`Self::record`] while the disk has no space, and leaves the chapter to repair.
    pub fn leave_out(&self, index: u64, now: LeaseTime, chapter: Chapter) {
        self.history.skip(index + 1, self.head().after(index, chapter));
        self.lose_track(now);
    }

    /// Waits if too many recorded entries are still on their way to the disk.
    pub async fn room(&self) -> Result<(), Stopped> {
        self.history.room().await
    }

    /// Makes all that has been recorded survive a power cut, and says whether the disk had room for that.
    pub async fn flush(&self) -> Result<bool, Stopped> {
        self.history.sync().await
    }
}
