//! Group commit: whatever arrives during one sync shares the next.

use std::{collections::HashSet, sync::Arc};

use coppice_market::LeaseTime;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout_at},
};

use super::{
    Content,
    format::{Header, salted, stored_length},
    index::{Index, Place},
};
use crate::disk::{DiskFailure, SegmentId, Segments};
use crate::timeouts::SEGMENT_AGE;

/// Space comes back a segment at a time, so a segment is sealed when it is this long, or old enough.
const SEGMENT_BYTES: u64 = 64 << 20;
/// A recycled segment bypasses the page cache, so it is not for shorter blobs: those are read often.
const LONG_BLOB_BYTES: usize = 64 << 10;

pub(super) struct Append {
    pub(super) content: Content,
    pub(super) keep_until: LeaseTime,
    /// The blob has to leave the segment that it is in.
    pub(super) is_move: bool,
    pub(super) saved: oneshot::Sender<()>,
}

impl Append {
    fn confirm(self, index: &mut Index) {
        index.keep(&self.content.header.digest, self.keep_until);
        index.pins.unstage(&self.content.header.digest);
        // The caller may have stopped waiting.
        let _ = self.saved.send(());
    }
}

/// Fills one segment after another from one queue.
pub(super) struct Writer {
    pub(super) queue: mpsc::Receiver<Append>,
    pub(super) disk: Arc<dyn Segments>,
    pub(super) index: Arc<Mutex<Index>>,
}

impl Writer {
    /// Runs until the store is dropped. After a failure, no waiting or later put succeeds.
    pub(super) async fn run(mut self) -> Result<(), DiskFailure> {
        while let Some(first) = self.next_group().await {
            let segment = self.index.lock().open_segment();
            if first.iter().any(|append| append.content.bytes.len() >= LONG_BLOB_BYTES) {
                self.disk.recycle(segment).await;
            }
            let seal_at = Instant::now() + SEGMENT_AGE;
            let mut length = self.commit(segment, 0, first).await?;
            while length < SEGMENT_BYTES && Instant::now() < seal_at {
                let Ok(Some(group)) = timeout_at(seal_at, self.next_group()).await else { break };
                length = self.commit(segment, length, group).await?;
            }
            self.disk.seal(segment);
            self.index.lock().seal(segment);
        }
        Ok(())
    }

    /// Whatever is waiting, but for copies of blobs that were saved while they waited.
    async fn next_group(&mut self) -> Option<Vec<Append>> {
        let mut group = Vec::new();
        while group.is_empty() {
            (self.queue.recv_many(&mut group, self.queue.max_capacity()).await > 0).then_some(())?;
            let mut index = self.index.lock();
            let is_copy =
                |it: &mut Append| !it.is_move && index.is_verified(&it.content.header.digest);
            let copies = Vec::from_iter(group.extract_if(.., is_copy));
            copies.into_iter().for_each(|copy| copy.confirm(&mut index));
        }
        Some(group)
    }

    /// Saves a group at `offset`, and returns the segment's new length.
    async fn commit(
        &self,
        segment: SegmentId,
        mut offset: u64,
        group: Vec<Append>,
    ) -> Result<u64, DiskFailure> {
        let mut seen = HashSet::new();
        let contents = group.iter().map(|append| &append.content);
        let contents = Vec::from_iter(contents.filter(|it| seen.insert(it.header.digest)));
        let salt = self.disk.salt(segment);
        let pieces = contents.iter().flat_map(|it| [salted(&it.prelude, salt), it.bytes.clone()]);
        let pieces = pieces.collect();
        self.disk.append(segment, pieces).await.map_err(DiskFailure::during("write a blob"))?;
        self.disk.sync(segment).await.map_err(DiskFailure::during("sync a blob"))?;

        let mut index = self.index.lock();
        for Header { digest, length } in contents.iter().map(|content| content.header) {
            index.insert(digest, Place { segment, offset, length });
            offset += stored_length(length);
        }
        group.into_iter().for_each(|append| append.confirm(&mut index));
        Ok(offset)
    }
}
