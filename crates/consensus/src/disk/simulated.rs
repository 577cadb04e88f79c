//! A disk in memory, on tokio's clock, that keeps only what was synced.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use openraft::EntryPayload;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::contents::Contents;
use super::{
    Change, Disk, LogStore, ObservationStore, SavedSnapshot, SnapshotStore, Summary, Synced,
    WatermarkStore,
};
use crate::LogIndex;
use crate::gate::{Incarnations, Saved};
use crate::member::Boot;
use crate::raft::Entry;

/// A disk for simulations. It outlives the replicas that run on it, and clones are the same disk.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<Device>>);

#[derive(Clone, Default)]
struct Device {
    log: Contents,
    snapshot: Option<SavedSnapshot>,
    observations: Vec<u8>,
    label: u64,
    sync_time: Duration,
    full: bool,
    fails_to_sync: bool,
    fails_to_read: bool,
    /// The changes of a sync that failed. They can be read until the power is cut.
    stranded: Vec<Change>,
    postpones_snapshots: bool,
    /// Counts the ends of processes. A write begun before one never lands.
    cuts: u64,
}

impl SimulatedDisk {
    /// An empty disk on which every sync takes `sync_time`.
    pub fn new(sync_time: Duration) -> Self {
        Self(Arc::new(Mutex::new(Device { sync_time, ..Device::default() })))
    }

    /// Takes the disk from whichever replica had it, and opens it for the next. As in a real
    /// directory, the changes of a failed sync are found, and are written again.
    pub fn open(&self) -> Disk {
        self.end_process();
        let (mount, (syncs, begun)) = (self.mount(), mpsc::unbounded_channel());
        tokio::spawn(mount.finish_syncs(begun));
        self.open_with(syncs)
    }

    /// A copy to look at, which needs no runtime and never syncs.
    pub fn inspect(&self) -> Disk {
        let copy = self.backup();
        copy.fail_reads(false);
        copy.open_with(mpsc::unbounded_channel().0)
    }

    /// A number that its owner keeps on it, as in a file beside the log. It is 0 at first.
    pub fn label(&self) -> u64 {
        self.0.lock().label
    }

    /// Changes that number, durably.
    pub fn set_label(&self, label: u64) {
        self.0.lock().label = label;
    }

    fn mount(&self) -> Mount {
        Mount { disk: self.clone(), cuts: self.0.lock().cuts }
    }

    fn open_with(&self, syncs: mpsc::UnboundedSender<Sync>) -> Disk {
        let (mount, device) = (self.mount(), self.0.lock());
        let (mut cache, unsynced) = (device.log.clone(), device.stranded.clone());
        unsynced.iter().for_each(|change| cache.apply(change.clone()));
        let log = CachedLog { disk: self.clone(), cache, unsynced, syncs };
        Disk {
            log: Box::new(log),
            observations: Box::new(mount.clone()),
            snapshots: Box::new(mount),
            snapshot: device.snapshot.clone(),
            watermark: None,
        }
    }

    /// The same, for a replica that keeps a watermark in `memory`.
    pub fn open_with_watermark(&self, memory: &SimulatedMemory) -> Disk {
        Disk { watermark: Some(Box::new(memory.clone())), ..self.open() }
    }

    /// Loses whatever has not been synced. The replica's syncs never finish from now on.
    pub fn cut_power(&self) {
        self.end_process();
        self.0.lock().stranded.clear();
    }

    /// The same, but the machine's memory keeps the changes of a sync that failed.
    pub fn end_process(&self) {
        self.0.lock().cuts += 1;
    }

    /// A separate disk with what this one holds now. Start on it later to roll a node back.
    pub fn backup(&self) -> Self {
        Self(Arc::new(Mutex::new(self.0.lock().clone())))
    }

    /// The term of the entry at `index`, if one would be there after a power cut.
    pub fn synced_term(&self, index: LogIndex) -> Option<u64> {
        self.0.lock().log.entries.get(&index.0).map(|entry| entry.log_id.leader_id.term)
    }

    /// The last entry about the members that would be there after a power cut.
    pub fn synced_membership(&self) -> Option<LogIndex> {
        let is_membership = |entry: &&Entry| matches!(entry.payload, EntryPayload::Membership(_));
        let device = self.0.lock();
        device.log.entries.values().rfind(is_membership).map(|entry| LogIndex(entry.log_id.index))
    }

    /// Whether the saved snapshot stands for the entry at `index`.
    pub fn has_snapshot_of(&self, index: LogIndex) -> bool {
        let last = self.0.lock().snapshot.as_ref().and_then(|saved| saved.meta.last_log_id);
        last.is_some_and(|last| last.index >= index.0)
    }

    /// Whether a start after a power cut would know that the entry at `index` is committed.
    pub fn knows_committed(&self, index: LogIndex) -> bool {
        let committed = self.0.lock().log.summary.committed;
        committed.is_some_and(|last| last.index >= index.0) || self.has_snapshot_of(index)
    }

    /// Changes the state in the saved snapshot, as if it had been wrong in memory when it was saved.
    pub fn edit_snapshot(&self, edit: impl FnOnce(Bytes) -> Bytes) {
        if let Some(saved) = &mut self.0.lock().snapshot {
            saved.state = edit(saved.state.clone());
        }
    }

    /// While the disk is full, every sync fails.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// While it does, every sync fails with `EIO`, and leaves its changes readable.
    pub fn fail_syncs(&self, fails: bool) {
        self.0.lock().fails_to_sync = fails;
    }

    /// While it does, every read of an entry or of the snapshot fails with `EIO`.
    pub fn fail_reads(&self, fails: bool) {
        self.0.lock().fails_to_read = fails;
    }

    fn check_readable(&self) -> io::Result<()> {
        if self.0.lock().fails_to_read { Err(Errno::IO.into()) } else { Ok(()) }
    }

    /// While it does, the log has space of its own, and a snapshot has to wait for room.
    pub fn postpone_snapshots(&self, postpones: bool) {
        self.0.lock().postpones_snapshots = postpones;
    }

    /// Changes how long syncs take.
    pub fn set_sync_time(&self, sync_time: Duration) {
        self.0.lock().sync_time = sync_time;
    }
}

/// A machine's memory, which holds the watermark. To reboot the machine, use a new one.
#[derive(Clone, Default)]
pub struct SimulatedMemory(Arc<Mutex<Option<Saved>>>);

impl SimulatedMemory {
    /// A separate memory with what this one holds now, as in a snapshot of a virtual machine.
    pub fn backup(&self) -> Self {
        Self(Arc::new(Mutex::new(*self.0.lock())))
    }
}

#[async_trait]
impl WatermarkStore for SimulatedMemory {
    fn load(&mut self) -> Option<Saved> {
        *self.0.lock()
    }

    async fn erase(&mut self, _: Boot) -> io::Result<()> {
        *self.0.lock() = None;
        Ok(())
    }

    fn save(&mut self, mark: Saved) -> io::Result<()> {
        *self.0.lock() = Some(mark);
        Ok(())
    }
}

/// One replica's use of the disk, which ends with the next power cut.
#[derive(Clone)]
struct Mount {
    disk: SimulatedDisk,
    cuts: u64,
}

struct Sync {
    begun: Instant,
    changes: Vec<Change>,
    done: Synced,
}

impl Mount {
    fn sync_time(&self) -> Duration {
        self.disk.0.lock().sync_time
    }

    /// Returns nothing if the power has been cut.
    fn land(&self, write: impl FnOnce(&mut Device)) -> Option<io::Result<()>> {
        let mut device = self.disk.0.lock();
        if device.cuts != self.cuts {
            return None;
        }
        if device.full {
            return Some(Err(io::ErrorKind::StorageFull.into()));
        }
        if device.fails_to_sync {
            return Some(Err(Errno::IO.into()));
        }
        write(&mut device);
        Some(Ok(()))
    }

    /// Nothing lands after a failed sync, since it would leave a hole in the log.
    async fn finish_syncs(self, mut syncs: mpsc::UnboundedReceiver<Sync>) {
        while let Some(Sync { begun, mut changes, done }) = syncs.recv().await {
            sleep_until(begun + self.sync_time()).await;
            let landed = self.land(|device| {
                device.stranded.clear();
                changes.drain(..).for_each(|change| device.log.apply(change));
            });
            match landed {
                Some(Ok(())) => done(Ok(())),
                Some(Err(error)) => {
                    // A full disk refuses the write itself.
                    if error.kind() != io::ErrorKind::StorageFull {
                        self.disk.0.lock().stranded = changes;
                    }
                    return done(Err(error));
                }
                None => return,
            }
        }
    }
}

#[async_trait]
impl SnapshotStore for Mount {
    async fn save(&self, snapshot: SavedSnapshot) -> io::Result<()> {
        sleep(self.sync_time()).await;
        if self.disk.0.lock().postpones_snapshots {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let landed = self.land(|device| device.snapshot = Some(snapshot));
        landed.unwrap_or_else(|| Err(io::Error::other("the power is cut")))
    }

    async fn load(&self) -> io::Result<SavedSnapshot> {
        self.disk.check_readable()?;
        self.disk.0.lock().snapshot.clone().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

#[async_trait]
impl ObservationStore for Mount {
    fn load(&self) -> Vec<u8> {
        self.disk.0.lock().observations.clone()
    }

    async fn save(&self, contents: Vec<u8>) {
        _ = self.land(|device| device.observations = contents);
    }
}

struct CachedLog {
    disk: SimulatedDisk,
    cache: Contents,
    unsynced: Vec<Change>,
    /// Raft keeps few appends in flight, which bounds this queue.
    syncs: mpsc::UnboundedSender<Sync>,
}

impl LogStore for CachedLog {
    fn summary(&self) -> Summary {
        self.cache.summary
    }

    fn incarnations(&self) -> Incarnations {
        self.cache.incarnations.clone()
    }

    fn read(&self, indexes: Range<u64>) -> Box<dyn Iterator<Item = io::Result<Entry>> + '_> {
        let read = |(_, entry): (_, &Entry)| self.disk.check_readable().map(|()| entry.clone());
        Box::new(self.cache.entries.range(indexes).map(read))
    }

    fn write(&mut self, change: Change) -> io::Result<()> {
        self.cache.apply(change.clone());
        self.unsynced.push(change);
        Ok(())
    }

    fn sync(&mut self, done: Synced) -> io::Result<()> {
        let changes = std::mem::take(&mut self.unsynced);
        _ = self.syncs.send(Sync { begun: Instant::now(), changes, done });
        Ok(())
    }
}
