//! The latest snapshot, and when to take the next.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::SnapshotMeta;
use super::reprieve::Reprieve;
use crate::disk::{SavedSnapshot, SnapshotStore};
use crate::error::Alarm;

/// Replaying a byte of the log, with its signatures, costs at least as much as saving this many.
const REPLAY_COST: u64 = 8;
/// A snapshot is put off at most so many times in a row. A light entry may still be costly to replay,
/// as when the application digests its whole state.
const MOST_DELAYS: u8 = 2;
const ROOM_PAUSE: Duration = Duration::from_secs(1);

/// Raft asks for the current snapshot between two applies, which is no time to read a large file.
pub(crate) enum SnapshotData {
    OnDisk(Snapshots),
    InMemory(SavedSnapshot),
}

impl SnapshotData {
    pub(super) async fn read(self, meta: &SnapshotMeta) -> io::Result<SavedSnapshot> {
        match self {
            Self::OnDisk(snapshots) => snapshots.load(meta).await,
            Self::InMemory(snapshot) => Ok(snapshot),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Snapshots(Arc<Shared>);

struct Shared {
    /// Locked across a whole save, so that an older snapshot cannot replace a newer one.
    store: tokio::sync::Mutex<Option<Box<dyn SnapshotStore>>>,
    progress: Mutex<Progress>,
    reprieve: Reprieve,
    interval: u64,
    wanted: Notify,
    alarm: Alarm,
}

#[derive(Default)]
struct Progress {
    latest: Option<SnapshotMeta>,
    latest_bytes: u64,
    weight_since: u64,
    delays: u8,
}

impl Snapshots {
    pub(crate) fn new(store: Box<dyn SnapshotStore>, interval: u64, alarm: Alarm) -> Self {
        let store = tokio::sync::Mutex::new(Some(store));
        Self(Arc::new(Shared {
            store,
            progress: Mutex::default(),
            reprieve: Reprieve::default(),
            interval,
            wanted: Notify::new(),
            alarm,
        }))
    }

    pub(crate) fn latest(&self) -> Option<SnapshotMeta> {
        self.0.progress.lock().latest.clone()
    }

    pub(crate) fn reprieve(&self) -> &Reprieve {
        &self.0.reprieve
    }

    /// Waits until a new snapshot should be taken.
    pub(crate) async fn wanted(&self) {
        self.0.wanted.notified().await;
    }

    /// Whether a snapshot now would save more than it costs. If so, the caller must take one.
    pub(crate) fn claim_if_worthwhile(&self) -> bool {
        let mut progress = self.0.progress.lock();
        let is_overdue = progress.delays >= MOST_DELAYS;
        let cost = if is_overdue { 0 } else { progress.latest_bytes / REPLAY_COST };
        let is_worthwhile = progress.weight_since > cost;
        if is_worthwhile {
            (progress.weight_since, progress.delays) = (0, 0);
        } else {
            progress.delays = progress.delays.saturating_add(1);
        }
        is_worthwhile
    }

    pub(super) fn note_applied(&self, weight: usize) {
        self.0.reprieve.note_applied(weight);
        let mut progress = self.0.progress.lock();
        progress.weight_since += weight as u64;
        if progress.weight_since >= self.0.interval.max(progress.latest_bytes) {
            progress.weight_since = 0;
            self.0.wanted.notify_one();
        }
    }

    pub(super) fn note_saved(&self, snapshot: &SavedSnapshot) {
        let mut progress = self.0.progress.lock();
        progress.latest = Some(snapshot.meta.clone());
        progress.latest_bytes = snapshot.state.len() as u64;
    }

    /// Waits for room on the disk, and meanwhile the last snapshot can be read.
    pub(super) async fn save(&self, snapshot: &SavedSnapshot) -> io::Result<()> {
        while !self.save_if_room(snapshot).await? {
            tokio::time::sleep(ROOM_PAUSE).await;
        }
        Ok(())
    }

    async fn save_if_room(&self, snapshot: &SavedSnapshot) -> io::Result<bool> {
        let store = self.0.store.lock().await;
        let store = store.as_ref().ok_or_else(closed)?;
        if self.latest().is_none_or(|latest| latest.last_log_id <= snapshot.meta.last_log_id) {
            match store.save(snapshot.clone()).await {
                Ok(()) => self.note_saved(snapshot),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(self.0.alarm.raise(error)),
            }
        }
        Ok(true)
    }

    /// Fails if the snapshot has been replaced, or is damaged; then a new one is asked for.
    async fn load(&self, meta: &SnapshotMeta) -> io::Result<SavedSnapshot> {
        match self.0.store.lock().await.as_ref().ok_or_else(closed)?.load().await {
            Ok(saved) if saved.meta == *meta => Ok(saved),
            Ok(_) => Err(io::Error::other("the snapshot has been replaced")),
            Err(error) => {
                tracing::warn!("the snapshot cannot be read, and will be taken again: {error}");
                self.0.wanted.notify_one();
                Err(error)
            }
        }
    }

    /// Waits for a save in progress, and allows no more.
    pub(crate) async fn close(&self) {
        self.0.store.lock().await.take();
    }
}

fn closed() -> io::Error {
    io::Error::other("the snapshot store is closed")
}
