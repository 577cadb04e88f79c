//! How much of the disk is free, and the watermarks at which each kind of write stops.
//!
//! One *margin* is a sixteenth of the file system, and 256 MiB at most.
//!
//! | free space falls below | what stops |
//! |---|---|
//! | 4 margins, and the space reserved for open batches | votes for batches, and storing forgeries |
//! | 2 margins | storing any blob |
//! | 1 margin | repair, the archive and, if a majority has space, history |
//!
//! The last margin is for the log, its snapshots and the table's compaction, which cannot wait.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::sleep;

use crate::disk::{Capacity, DiskFailure, Segments};
use crate::timeouts::DISK_MEASURE_INTERVAL;

/// It holds 30 s of the log at saturation, and two snapshots of 20,000 provers.
const MOST_MARGIN_BYTES: u64 = 256 << 20;
const MARGINS_PER_DISK: u64 = 16;

/// A watermark, in margins.
#[derive(Clone, Copy)]
pub enum Watermark {
    /// Where repair, the archive and history stop.
    History = 1,
    /// Where storing any blob stops.
    Blobs = 2,
    /// Where new batches and forgeries stop.
    NewWork = 4,
}

/// The free space of one disk.
pub struct Gauge {
    disk: Arc<dyn Segments>,
    state: Mutex<State>,
}

struct State {
    measured: Capacity,
    /// The bytes of writes that are under way, which a measurement may or may not include.
    claimed: u64,
}

impl State {
    fn free_above(&self, watermark: Watermark) -> u64 {
        let margin = (self.measured.size / MARGINS_PER_DISK).min(MOST_MARGIN_BYTES);
        self.measured.free.saturating_sub(self.claimed + margin * watermark as u64)
    }
}

/// Space for one write. Drop it when the write is over.
pub struct Claim<'a> {
    gauge: &'a Gauge,
    bytes: u64,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut state = self.gauge.state.lock();
        state.claimed -= self.bytes;
        state.measured.free = state.measured.free.saturating_sub(self.bytes);
    }
}

impl Gauge {
    pub(crate) async fn new(disk: Arc<dyn Segments>) -> Result<Gauge, DiskFailure> {
        let measured = disk.capacity().await.map_err(DiskFailure::during("measure the disk"))?;
        Ok(Gauge { disk, state: Mutex::new(State { measured, claimed: 0 }) })
    }

    /// Measures the disk for ever.
    pub(crate) async fn run(&self) {
        loop {
            sleep(DISK_MEASURE_INTERVAL).await;
            match self.disk.capacity().await {
                Ok(measured) => self.state.lock().measured = measured,
                Err(error) => tracing::warn!(%error, "could not measure the disk"),
            }
        }
    }

    /// The latest measurement, less what has been written since.
    pub fn capacity(&self) -> Capacity {
        self.state.lock().measured
    }

    /// The bytes that can be written before the free space falls to `watermark`.
    pub fn free_above(&self, watermark: Watermark) -> u64 {
        self.state.lock().free_above(watermark)
    }

    /// Whether the free space has fallen to `watermark`.
    pub fn is_below(&self, watermark: Watermark) -> bool {
        self.free_above(watermark) == 0
    }

    /// Takes `bytes` of the space above `watermark`, if there are so many.
    pub fn claim(&self, bytes: u64, watermark: Watermark) -> Option<Claim<'_>> {
        let mut state = self.state.lock();
        (bytes <= state.free_above(watermark)).then(|| {
            state.claimed += bytes;
            Claim { gauge: self, bytes }
        })
    }
}
