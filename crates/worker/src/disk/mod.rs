//! The seam through which blobs reach a disk, and its real implementation.
//!
//! Every decision is made above [`Segments`] and every thread runs below it, so a simulation can
//! swap in a disk that forgets what was not synced.

mod ballast;
mod files;
mod neighbours;
mod owner;
mod quota;
mod restarts;

use std::{io, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_disk::Trouble;

pub use self::ballast::{Ballast, SPARE_BYTES};
pub use self::files::SegmentFiles;
pub use self::owner::{claim_directory, with_checksum};
pub use self::restarts::{RunError, outlast_full_disks};

/// A new segment takes so many bytes of blobs even on a full disk, while there is ballast. It is the
/// longest proof under the usual rules, and the longest entry of the log.
pub const SPARE_PAYLOAD_BYTES: u64 = 4 << 20;

/// A blob of this length or more leaves the page cache as soon as it is synced. Each new blob would
/// otherwise take fresh memory, which on a virtual machine costs nine times as much as the write.
pub(crate) const UNCACHED_BYTES: usize = 64 << 10;

/// Numbers a segment. Later segments have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId(pub u64);

/// The file system that holds the data directory, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// Its whole size.
    pub size: u64,
    /// What this process could still write to it, the ballast included.
    pub free: u64,
    /// The part of that which no other program can take.
    pub ballast: u64,
    /// The most that the ballast is sure to get, if other nodes use the same file system.
    pub share: Option<u64>,
}

/// Numbered append-only files.
#[async_trait]
pub trait Segments: Send + Sync {
    /// Every segment with its length, in order.
    async fn list(&self) -> io::Result<Vec<(SegmentId, u64)>>;

    /// Measures the file system, which the table, the log and other programs use too.
    async fn capacity(&self) -> io::Result<Capacity>;

    /// Keeps so many of the free `bytes` from other programs. Any write of this node's may use them.
    async fn set_ballast(&self, bytes: u64) -> io::Result<()>;

    /// Adds `pieces` to the end of a segment, creating it if need be.
    ///
    /// Fails with [`io::ErrorKind::WouldBlock`], and changes nothing, if this segment has no room
    /// for them. A new one may have.
    async fn append(&self, segment: SegmentId, pieces: Vec<Bytes>) -> io::Result<()>;

    /// Whether a new segment would have to come out of the ballast.
    fn are_scarce(&self) -> bool {
        false
    }

    /// Makes a segment's name, and the bytes written since its last sync, survive a power cut. If
    /// that fails, the bytes stay readable, and no later sync saves them.
    async fn sync(&self, segment: SegmentId) -> io::Result<()>;

    /// Writes all of a segment again, unless it is sealed, so that the next sync saves every byte.
    async fn rewrite(&self, segment: SegmentId) -> io::Result<()>;

    /// Notes that all of a segment is synced, and that nothing will be added to it.
    async fn seal(&self, segment: SegmentId);

    /// Reads exactly `range`, or fails.
    async fn read(&self, segment: SegmentId, range: Range<u64>) -> io::Result<Bytes>;

    /// Gives back the space of `holes`, if the file system can, after which they may read as zeros.
    async fn punch(&self, segment: SegmentId, holes: Vec<Range<u64>>) -> io::Result<()>;

    /// [Cuts off](coppice_disk::cut) all of a segment after its first `length` bytes.
    async fn truncate(&self, segment: SegmentId, length: u64) -> io::Result<()>;

    /// Gives a segment's space back. A power cut may undo this.
    async fn remove(&self, segment: SegmentId) -> io::Result<()>;
}

/// A store could not be opened, written or synced, so the node must stop.
#[derive(Debug, thiserror::Error)]
#[error("could not {action}: {cause}. {}", self.advice())]
pub struct DiskFailure {
    action: &'static str,
    cause: io::Error,
}

impl DiskFailure {
    /// Wraps an error with the `action` that failed, such as "sync a blob".
    pub fn during(action: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self { action, cause }
    }

    /// Whether another version wrote the store, so that starting again cannot help.
    pub fn is_unknown_format(&self) -> bool {
        Trouble::of(&self.cause) == Trouble::UnknownFormat
    }

    fn advice(&self) -> &'static str {
        if self.is_unknown_format() {
            "It was left as it is; run the version that wrote it. If no other version has run here, \
             the disk is damaged: start this node on an empty data directory"
        } else {
            "This node has stopped rather than confirm data that it may not have saved; free some \
             space or replace the disk, then start it again"
        }
    }
}

/// Runs `work` on a thread that may block.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
