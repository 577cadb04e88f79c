//! Group commit: whatever arrives during one sync shares the next. What is urgent goes first.

use std::{collections::HashSet, io, sync::Arc, time::Duration};

use coppice_market::LeaseTime;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout_at},
};

use super::{
    Content,
    format::{Header, stored_length},
    index::{Index, Place},
    load::Meter,
};
use crate::disk::{DiskFailure, SPARE_PAYLOAD_BYTES, SegmentId, Segments};

/// Space comes back a segment at a time, so a segment is sealed when it is this long or this old.
const SEGMENT_BYTES: u64 = 64 << 20;
const SEGMENT_AGE: Duration = Duration::from_secs(30);
/// The log's syncs queue behind a group on the same disk, so a group is short. Even a full disk has
/// room for this much in a new segment.
const GROUP_BYTES: u64 = SPARE_PAYLOAD_BYTES;
const ROOM_PAUSE: Duration = Duration::from_millis(200);

pub(super) struct Append {
    pub(super) content: Content,
    pub(super) keep_until: LeaseTime,
    /// The blob has to leave the segment that it is in.
    pub(super) is_move: bool,
    pub(super) queued_at: Instant,
    pub(super) saved: oneshot::Sender<()>,
}

impl Append {
    fn confirm(self, index: &mut Index) {
        index.keep(&self.content.header.digest, self.keep_until);
        // The caller may have stopped waiting.
        let _ = self.saved.send(());
    }
}

/// Fills one segment after another from one queue.
pub struct Writer {
    pub(super) queue: mpsc::Receiver<Append>,
    /// Taken from the queue, and not yet written.
    pub(super) waiting: Vec<Append>,
    pub(super) disk: Arc<dyn Segments>,
    pub(super) index: Arc<Mutex<Index>>,
    pub(super) meter: Arc<Mutex<Meter>>,
}

impl Writer {
    /// Runs until the store is dropped. After a failure, no waiting or later put succeeds.
    pub async fn run(mut self) -> Result<(), DiskFailure> {
        while self.gather().await {
            let segment = self.index.lock().open_segment();
            let mut seal_at = Instant::now() + SEGMENT_AGE;
            let mut length = 0;
            while !self.commit(segment, &mut length).await? {
                sleep(ROOM_PAUSE).await;
            }
            while length < SEGMENT_BYTES {
                if Instant::now() < seal_at {
                    let Ok(is_open) = timeout_at(seal_at, self.gather()).await else { continue };
                    if !(is_open && self.commit(segment, &mut length).await?) {
                        break;
                    }
                } else if self.disk.are_scarce() {
                    seal_at = Instant::now() + SEGMENT_AGE;
                } else {
                    break;
                }
            }
            self.disk.seal(segment).await;
            self.index.lock().seal(segment);
        }
        Ok(())
    }

    /// Waits until some blob is to be written, and says whether the store is still open. Copies of
    /// blobs that were saved while they waited are confirmed at once.
    async fn gather(&mut self) -> bool {
        loop {
            {
                let mut index = self.index.lock();
                let is_copy = |it: &mut Append| {
                    !it.is_move && index.look_up(&it.content.header.digest).is_held()
                };
                let copies = Vec::from_iter(self.waiting.extract_if(.., is_copy));
                copies.into_iter().for_each(|copy| copy.confirm(&mut index));
            }
            let room = self.queue.max_capacity() - self.waiting.len();
            if !self.waiting.is_empty() && (room == 0 || self.queue.is_empty()) {
                return true;
            }
            if self.queue.recv_many(&mut self.waiting, room).await == 0 {
                return false;
            }
        }
    }

    /// Saves a group at the segment's `end`, and says whether that had room.
    async fn commit(&mut self, segment: SegmentId, end: &mut u64) -> Result<bool, DiskFailure> {
        let oldest = self.waiting.iter().map(|it| it.queued_at).min();
        self.meter.lock().begin(oldest.expect("some blob waits"));
        self.waiting.sort_by_key(|it| !it.content.is_urgent);
        let mut bytes = 0;
        let fits = |it: &&Append| {
            bytes += stored_length(it.content.header.length);
            bytes <= GROUP_BYTES
        };
        let count = self.waiting.iter().take_while(fits).count().max(1);
        let mut seen = HashSet::new();
        let contents = self.waiting[..count].iter().map(|append| &append.content);
        let contents = Vec::from_iter(contents.filter(|it| seen.insert(it.header.digest)));
        let pieces = contents.iter().flat_map(|content| [&content.prelude, &content.bytes]);
        let pieces = pieces.cloned().collect();
        match self.disk.append(segment, pieces).await {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
            outcome => outcome.map_err(DiskFailure::during("write a blob"))?,
        }
        self.disk.sync(segment).await.map_err(DiskFailure::during("sync a blob"))?;

        let written = contents.iter().map(|content| content.stored_length()).sum();
        self.meter.lock().end(written, count < self.waiting.len());
        let mut index = self.index.lock();
        for Header { digest, length } in contents.iter().map(|content| content.header) {
            index.insert(digest, Place { segment, offset: *end, length });
            *end += stored_length(length);
        }
        self.waiting.drain(..count).for_each(|append| append.confirm(&mut index));
        Ok(true)
    }
}
