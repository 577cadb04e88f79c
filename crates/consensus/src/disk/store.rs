//! What a replica needs of its stores, whether they are files or simulated.

use async_trait::async_trait;
use bytes::Bytes;
use std::io;
use std::ops::Range;

use crate::fork::Lineage;
use crate::gate::{Incarnations, Saved};
use crate::member::Boot;
use crate::raft::{Entry, LogId, SnapshotMeta, Vote};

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
    fn load(&mut self) -> Option<Saved>;
    /// Nothing saved before this call is ever loaded after it.
    async fn erase(&mut self, boot: Boot) -> io::Result<()>;
    /// Call it only after an `erase`, or a `load` that found something.
    fn save(&mut self, mark: Saved) -> io::Result<()>;
}

/// Holds the latest moments that this node has seen of its peers. It may lose them.
#[async_trait]
pub(crate) trait ObservationStore: Send + Sync {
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
