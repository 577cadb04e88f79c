//! The seam through which the blob store reaches a disk, and its real implementation.
//!
//! Everything that decides anything lives above this trait and every thread below it, so a
//! simulation can swap in a disk that forgets what was not synced.

mod direct;
mod files;
mod recycling;

use std::{io, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;

pub use self::files::{SegmentFiles, claim_directory, sync_directory};

/// A shorter segment is not worth recycling.
pub(crate) const LEAST_RECYCLED_BYTES: u64 = 32 << 20;

/// Numbers a segment. Later segments have higher numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentId(pub u64);

/// The file system that holds the data directory, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    /// Its whole size.
    pub size: u64,
    /// What this process could still write to it.
    pub free: u64,
}

/// Numbered append-only files.
#[async_trait]
pub trait Segments: Send + Sync {
    /// Every segment with its length, in order. That of a recycled one includes its old bytes.
    async fn list(&self) -> io::Result<Vec<(SegmentId, u64)>>;

    /// Measures the file system, which the table, the log and other programs use too.
    async fn capacity(&self) -> io::Result<Capacity>;

    /// Lets a segment that does not exist yet be written over the file of a removed one, if there is
    /// such a file. Old bytes may then follow those that are appended, or after a power cut lie
    /// among those that were not synced.
    async fn recycle(&self, _segment: SegmentId) {}

    /// Zero, unless the segment was recycled. Then it is a secret number, by which its own headers
    /// can be told from any old bytes, even from those of a blob that was made to look like a header.
    fn salt(&self, _segment: SegmentId) -> u64 {
        0
    }

    /// Says that nothing more will be added to a segment.
    fn seal(&self, _segment: SegmentId) {}

    /// Adds `pieces` to the end of a segment, creating it if need be.
    async fn append(&self, segment: SegmentId, pieces: Vec<Bytes>) -> io::Result<()>;

    /// Makes a segment's name and all of its bytes survive a power cut.
    async fn sync(&self, segment: SegmentId) -> io::Result<()>;

    /// Reads exactly `range`, or fails.
    async fn read(&self, segment: SegmentId, range: Range<u64>) -> io::Result<Bytes>;

    /// Gives back the space of `holes`, if the file system can. From then on they may read as zeros.
    async fn punch(&self, segment: SegmentId, holes: Vec<Range<u64>>) -> io::Result<()>;

    /// Drops all of a segment after its first `length` bytes. A power cut may undo this.
    async fn truncate(&self, segment: SegmentId, length: u64) -> io::Result<()>;

    /// Gives a segment's space back. A power cut may undo this.
    async fn remove(&self, segment: SegmentId) -> io::Result<()>;
}

/// The disk refused a write or a sync. Nobody knows what it holds now, so the node must stop.
#[derive(Debug, thiserror::Error)]
#[error(
    "could not {action}: {cause}. This node has stopped rather than confirm data that it may not \
     have saved; free some space or replace the disk, then start it again"
)]
pub struct DiskFailure {
    action: &'static str,
    cause: io::Error,
}

impl DiskFailure {
    /// Names the `action` that failed, such as "write a blob".
    pub fn during(action: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self { action, cause }
    }
}

/// Whether a failed read means that the data is gone, and not merely that descriptors or memory ran
/// short. Mistaking one for the other would throw sound data away.
pub fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    const UNREADABLE_SECTOR: i32 = 5;
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
        || error.raw_os_error() == Some(UNREADABLE_SECTOR)
}

/// Makes system calls that block, on a thread that may.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
