//! How much of the disk is free, and the thresholds at which each kind of write stops.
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
//!
//! Other programs may fill the disk. So the node keeps *ballast*, which counts as free: what is
//! reserved for the open batches, and three *small* margins of 16 MiB at most. While a majority is
//! short, the two lower thresholds go by small margins, and so the ballast is enough to finish those
//! batches. No new work comes then, and there is nobody to leave them to.

use std::{io, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::sleep;

use crate::disk::{Capacity, DiskFailure, Segments};

/// It holds 30 s of the log at saturation, and two snapshots of 20,000 provers.
const MOST_MARGIN_BYTES: u64 = 256 << 20;
/// It holds a memtable of the history, or two files of the log.
const MOST_SMALL_MARGIN_BYTES: u64 = 16 << 20;
/// Two lie under the threshold for blobs. The third is for races, forgeries and rounding.
const SMALL_MARGINS_OF_BALLAST: u64 = 3;
const MARGINS_PER_DISK: u64 = 16;
/// Blobs are counted as they are written, so only the log, history and other programs can surprise
/// a node between two measurements.
const INTERVAL: Duration = Duration::from_millis(200);

/// A threshold, in margins.
#[derive(Clone, Copy)]
pub enum Threshold {
    /// Below this, repair and the archive stop.
    History = 1,
    /// Below this, no blob is stored.
    Blobs = 2,
    /// Below this, no new work is accepted.
    NewWork = 4,
}

/// Measures the free space, and says which writes fit.
pub struct Gauge {
    disk: Arc<dyn Segments>,
    state: Mutex<State>,
}

struct State {
    measured: Capacity,
    /// The bytes of writes that are under way, which a measurement may or may not include.
    claimed: u64,
    /// Until the market has said, the ballast stays as the last run left it.
    duty: Option<Duty>,
}

/// What the market expects of this disk.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Duty {
    /// The bytes that the open batches have yet to store on it.
    pub reserved: u64,
    /// Whether a majority of the coordinators is short of space.
    pub is_majority_short: bool,
}

impl State {
    fn margin(&self, at_most: u64) -> u64 {
        (self.measured.size / MARGINS_PER_DISK).min(at_most)
    }

    fn free_above(&self, threshold: Threshold) -> u64 {
        let is_needed = self.duty.is_some_and(|duty| duty.is_majority_short);
        let margin = match threshold {
            Threshold::History | Threshold::Blobs if is_needed => MOST_SMALL_MARGIN_BYTES,
            _ => MOST_MARGIN_BYTES,
        };
        self.measured.free.saturating_sub(self.claimed + self.margin(margin) * threshold as u64)
    }

    fn small_margin(&self) -> u64 {
        self.margin(MOST_SMALL_MARGIN_BYTES).max(1)
    }

    /// What the ballast should be. It never shrinks because the disk is filling.
    ///
    /// Its small margins leave others one margin. The rest lies above the threshold for new work, as
    /// does every batch that this node votes for. So it covers those, and fills no neighbour's disk.
    fn ballast(&self) -> Option<u64> {
        let Capacity { free, ballast, .. } = self.measured;
        let (step, margin) = (self.small_margin(), self.margin(MOST_MARGIN_BYTES));
        let least = (SMALL_MARGINS_OF_BALLAST * step).min(free.saturating_sub(margin));
        let most = least + free.saturating_sub(margin * Threshold::NewWork as u64);
        // In whole steps, so that it seldom changes.
        let steps = self.duty?.reserved.saturating_add(step / 2) / step + SMALL_MARGINS_OF_BALLAST;
        Some(steps.saturating_mul(step).min(most.max(ballast)))
    }

    /// What to make it now, if it has to change. It grows by a small margin at a time, since all the
    /// nodes on a disk hear of a batch at once, and each has counted on the same free space.
    fn next_ballast(&self) -> Option<u64> {
        let ballast = self.measured.ballast;
        Some(self.ballast()?.min(ballast + self.small_margin())).filter(|next| *next != ballast)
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
    /// Measures `disk` for the first time.
    pub async fn new(disk: Arc<dyn Segments>) -> Result<Gauge, DiskFailure> {
        let measured = disk.capacity().await.map_err(DiskFailure::during("measure the disk"))?;
        Ok(Gauge { disk, state: Mutex::new(State { measured, claimed: 0, duty: None }) })
    }

    /// Measures the disk, and trims the ballast, for ever.
    pub async fn run(&self) {
        let mut has_warned = false;
        loop {
            sleep(INTERVAL).await;
            self.measure().await;
            if let Err(error) = self.trim_ballast().await
                && !mem::replace(&mut has_warned, true)
            {
                tracing::warn!(%error, "could not keep the open batches' space from other programs");
            }
        }
    }

    async fn measure(&self) {
        match self.disk.capacity().await {
            Ok(measured) => self.state.lock().measured = measured,
            Err(error) => tracing::warn!(%error, "could not measure the disk"),
        }
    }

    async fn trim_ballast(&self) -> io::Result<()> {
        loop {
            let before = self.capacity().ballast;
            let Some(bytes) = self.state.lock().next_ballast() else { return Ok(()) };
            self.disk.set_ballast(bytes).await?;
            self.measure().await;
            // It was to shrink, or this disk holds none.
            if self.capacity().ballast <= before {
                return Ok(());
            }
        }
    }

    /// Takes in how much space open work has reserved.
    pub fn note_duty(&self, duty: Duty) {
        self.state.lock().duty = Some(duty);
    }

    /// What was last given to [`Gauge::note_duty`].
    pub fn duty(&self) -> Option<Duty> {
        self.state.lock().duty
    }

    /// The latest measure of the file system.
    pub fn capacity(&self) -> Capacity {
        self.state.lock().measured
    }

    /// The bytes that can be written before the free space falls to `threshold`.
    pub fn free_above(&self, threshold: Threshold) -> u64 {
        self.state.lock().free_above(threshold)
    }

    /// The bytes that open batches may reserve in all. That is no more than the ballast can hold.
    pub fn to_reserve(&self) -> u64 {
        let state = self.state.lock();
        let margins = SMALL_MARGINS_OF_BALLAST * state.small_margin();
        let share = state.measured.share.map_or(u64::MAX, |it| it.saturating_sub(margins));
        state.free_above(Threshold::NewWork).min(share)
    }

    /// The bytes that may go to blobs which nobody has paid for, and which are soon swept. It leaves
    /// half of a small margin to races, and to the forgeries that are paid for.
    pub fn to_lend(&self) -> u64 {
        let state = self.state.lock();
        state.free_above(Threshold::Blobs).saturating_sub(state.small_margin() / 2)
    }

    /// Whether the free space is too little for the writes that `threshold` guards.
    pub fn is_below(&self, threshold: Threshold) -> bool {
        self.free_above(threshold) == 0
    }

    /// Takes `bytes` of the space above `threshold`, if there are so many.
    pub fn claim(&self, bytes: u64, threshold: Threshold) -> Option<Claim<'_>> {
        let mut state = self.state.lock();
        (bytes <= state.free_above(threshold)).then(|| {
            state.claimed += bytes;
            Claim { gauge: self, bytes }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// A disk of 1 TiB, of which open batches have reserved 160 MiB.
    fn disk(free: u64, ballast: u64, is_majority_short: bool) -> State {
        let measured =
            Capacity { size: 1 << 40, free: free * MIB, ballast: ballast * MIB, share: None };
        State { measured, claimed: 0, duty: Some(Duty { reserved: 160 * MIB, is_majority_short }) }
    }

    #[test]
    fn the_ballast_alone_holds_the_open_batches_once_a_majority_is_short() {
        let ballast = disk(500_000, 0, false).ballast().unwrap() / MIB;
        assert_eq!(ballast, 160 + 48);
        assert!(disk(ballast, ballast, true).free_above(Threshold::Blobs) >= 160 * MIB);
        assert_eq!(disk(ballast, ballast, false).free_above(Threshold::Blobs), 0);
    }

    #[test]
    fn the_ballast_neither_fills_a_disk_nor_gives_way_to_what_does() {
        assert_eq!(disk(300, 0, false).ballast(), Some(44 * MIB));
        assert_eq!(disk(200, 200, true).ballast(), Some(200 * MIB));
    }

    #[test]
    fn all_that_is_reserved_is_allocated_on_a_nearly_full_disk() {
        let duty = Some(Duty { reserved: 3_000 * MIB, is_majority_short: false });
        let state = State { duty, ..disk(5_000, 0, false) };
        assert!(state.ballast() >= Some(3_000 * MIB), "not all is allocated");
    }

    /// In each round all of them measure the disk before any takes more.
    #[test]
    fn nodes_that_share_a_disk_and_hear_of_a_batch_at_once_leave_each_other_room_for_proofs() {
        let duty = Some(Duty { reserved: 8_000 * MIB, is_majority_short: false });
        let node = |own, all: &[u64]| State {
            duty,
            ..disk(10_000u64.saturating_sub(all.iter().sum()) + own, own, false)
        };
        let mut held = [0; 9];
        for _ in 0..1_000 {
            held = held.map(|own| node(own, &held).next_ballast().map_or(own, |next| next / MIB));
        }
        assert!(held[0] > 1_000 && node(0, &held).free_above(Threshold::Blobs) > 0, "{held:?}");
    }
}
