//! Where a replica keeps its log and snapshot: in files, or on a simulated disk.

mod contents;
mod directory;
mod headroom;
mod log_files;
#[cfg(test)]
mod power_cuts;
mod sightings_file;
mod simulated;
mod snapshot_file;
mod torn_tail;
mod watermark_file;
mod write_ahead_log;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use openraft::{EntryPayload, Membership};

pub use self::directory::read_snapshot;
pub use self::headroom::{Headroom, allocated_ahead};
pub use self::simulated::{SimulatedDisk, SimulatedMemory};
use self::watermark_file::WatermarkFile;
pub use self::watermark_file::{WatermarkPlace, sweep_watermarks};
use crate::error::Alarm;
use crate::fork::Lineage;
use crate::gate::{Incarnations, Mark};
use crate::member::Boot;
use crate::raft::{Entry, LeaderId, Log, LogId, SnapshotMeta, Vote};
use crate::{Fatal, Members, NodeId};

/// A disk, opened for one run of one replica.
pub struct Disk {
    pub(crate) log: Box<dyn LogStore>,
    pub(crate) snapshots: Box<dyn SnapshotStore>,
    /// The snapshot that was read, and checked, when the disk was opened.
    pub(crate) snapshot: Option<SavedSnapshot>,
    pub(crate) watermark: Option<Box<dyn WatermarkStore>>,
    pub(crate) sightings: Box<dyn SightingStore>,
}

impl Disk {
    /// Opens a directory of the replica's own, creating it if need be, and checks all that is in it.
    /// Damaged contents are set aside, and the replica fetches them again from its peers.
    pub async fn open(directory: &Path) -> Result<Self, Fatal> {
        Self::open_with_headroom(directory, Arc::new(())).await
    }

    async fn open_with_headroom(
        directory: &Path,
        headroom: Arc<dyn Headroom>,
    ) -> Result<Self, Fatal> {
        let directory = directory.to_owned();
        blocking(move || directory::open(&directory, &headroom)).await
    }

    /// The same, with a watermark in the machine's memory, by which the next process can tell that
    /// the directory has not been rolled back. Once used, this must be used for every run.
    pub async fn open_with_watermark(
        directory: &Path,
        place: WatermarkPlace,
        headroom: Arc<dyn Headroom>,
    ) -> Result<Self, Fatal> {
        let disk = Self::open_with_headroom(directory, headroom).await?;
        let watermark = WatermarkFile::new(place, directory.canonicalize()?);
        Ok(Self { watermark: Some(Box::new(watermark)), ..disk })
    }

    /// [Rewrites](coppice_disk::rewrite) every file of the log in `directory`, where opening
    /// rewrites only the newest. No replica can open the directory until the result is dropped.
    /// This blocks.
    pub fn rewrite_all(directory: &Path) -> Result<impl Sized + use<>, Fatal> {
        directory::rewrite_all(directory)
    }

    /// Makes this the disk of a founder of a new cluster. Do it once on every founder, each time
    /// with the same `founders`; the cluster starts when all of them are running.
    pub async fn found(self, founders: &Members) -> Result<(), Fatal> {
        assert!(!founders.is_empty(), "a cluster needs a voter");
        // A start that waited at the gate may have left only the others' incarnations here.
        let summary = Summary { attested: 0, ..self.log.summary() };
        if self.snapshot.is_some() || summary != Summary::default() {
            return Err(Fatal::AlreadyFounded);
        }
        // No leader has term 0, so every founder can write this same first entry by itself.
        let log_id = LogId::new(LeaderId { term: 0, node_id: NodeId(0) }, 0);
        let payload = EntryPayload::Membership(Membership::from(founders.clone()));
        let alarm = Alarm::default();
        let log = Log::open(self.log, alarm.clone()).await?;
        match log.write_and_sync([Change::Append(Entry { log_id, payload })]).await {
            Ok(()) => Ok(()),
            Err(_) => Err(alarm.raised().await),
        }
    }
}

/// A log whose changes are visible at once, and durable in order once synced.
pub(crate) trait LogStore: Send {
    fn summary(&self) -> Summary;
    fn incarnations(&self) -> Incarnations;
    fn read(&self, indexes: Range<u64>) -> Entries<'_>;
    /// The same, unless it would have to wait for a write.
    fn try_read(&self, indexes: Range<u64>) -> Option<Entries<'_>> {
        Some(self.read(indexes))
    }
    fn write(&mut self, change: Change) -> io::Result<()>;
    /// Returns at once, and reports later. Syncs finish in the order in which they began.
    fn sync(&mut self, done: Synced) -> io::Result<()>;
}

pub(crate) type Entries<'a> = Box<dyn Iterator<Item = io::Result<Entry>> + 'a>;
pub(crate) type Synced = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub(crate) enum Change {
    Vote(Vote),
    Append(Entry),
    TruncateAfter(Option<LogId>),
    Purge(LogId),
    Commit(LogId),
    Incarnations(Incarnations),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Summary {
    pub(crate) vote: Option<Vote>,
    pub(crate) purged: Option<LogId>,
    /// The last entry, even if it has been purged.
    pub(crate) last: Option<LogId>,
    /// The last entry that the log knows to be committed.
    pub(crate) committed: Option<LogId>,
    /// The total of the incarnations.
    pub(crate) attested: u64,
}

/// Holds one snapshot, and replaces it atomically and durably.
#[async_trait]
pub(crate) trait SnapshotStore: Send + Sync {
    /// Fails with [`io::ErrorKind::WouldBlock`], and changes nothing, while the disk has no room.
    async fn save(&self, snapshot: SavedSnapshot) -> io::Result<()>;
    async fn load(&self) -> io::Result<SavedSnapshot>;
}

/// Holds the watermark, in memory that outlives the process and is not restored with the disk.
#[async_trait]
pub(crate) trait WatermarkStore: Send {
    /// What the last process saved, unless that is lost or in doubt.
    fn load(&mut self) -> Option<Mark>;
    /// Nothing saved before this call is ever loaded after it.
    async fn erase(&mut self, boot: Boot) -> io::Result<()>;
    /// Call it only after an `erase`, or a `load` that found something.
    fn save(&mut self, mark: Mark) -> io::Result<()>;
}

/// Holds the latest moments that this node has seen of its peers. It may lose them.
#[async_trait]
pub(crate) trait SightingStore: Send + Sync {
    /// Contents that were saved earlier, or none.
    fn load(&self) -> Vec<u8>;
    async fn save(&self, contents: Vec<u8>);
}

#[derive(Clone)]
pub(crate) struct SavedSnapshot {
    pub(crate) meta: SnapshotMeta,
    pub(crate) lineage: Lineage,
    pub(crate) state: Bytes,
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and takes our caller with it.
        Err(Err(_)) => std::future::pending().await,
    }
}
