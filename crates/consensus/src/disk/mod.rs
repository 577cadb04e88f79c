//! Where a replica keeps its log and snapshot: in files, or on a simulated disk.

mod contents;
mod directory;
mod headroom;
mod inspection;
mod log_files;
mod observations_file;
#[cfg(test)]
mod power_cuts;
mod records;
mod simulated;
mod snapshot_file;
mod store;
mod torn_tail;
mod watermark_file;
mod write_ahead_log;

use std::path::Path;
use std::sync::Arc;

use openraft::{EntryPayload, Membership};

pub use self::directory::{log_files, read_snapshot};
pub use self::headroom::{Headroom, allocated_ahead};
pub use self::simulated::{SimulatedDisk, SimulatedMemory};
pub(crate) use self::store::{
    Change, Entries, LogStore, ObservationStore, SavedSnapshot, SnapshotStore, Summary, Synced,
    WatermarkStore,
};
use self::watermark_file::WatermarkFile;
pub use self::watermark_file::{WatermarkPlace, sweep_watermarks};
use crate::error::Alarm;
use crate::raft::{Entry, LeaderId, Log, LogId};
use crate::{Fatal, Members, NodeId};

/// A disk, opened for one run of one replica.
pub struct Disk {
    pub(crate) log: Box<dyn LogStore>,
    pub(crate) snapshots: Box<dyn SnapshotStore>,
    /// The snapshot that was read, and checked, when the disk was opened.
    pub(crate) snapshot: Option<SavedSnapshot>,
    pub(crate) watermark: Option<Box<dyn WatermarkStore>>,
    pub(crate) observations: Box<dyn ObservationStore>,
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

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and takes our caller with it.
        Err(Err(_)) => std::future::pending().await,
    }
}
