//! What the disk allows: a plain writer in place of each coordinator, with nothing else running.
//!
//! Many disks take their first gigabytes several times faster than the rest. So the writers first
//! use that burst up, and the coordinators get none of it. Then they are timed just as the
//! coordinators are, for as long and after the same warm-up, both before the run and after it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use nix::sys::statvfs::statvfs;
use serde::Serialize;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use crate::live::RunDirectory;

/// So much shares one sync that the disk's bandwidth is measured, and not its latency.
const GROUP_BYTES: usize = 8 << 20;
const FILE_BYTES: u64 = 64 << 20;
/// The burst is timed at first, and then given the rest of this time to run out.
const BURST: Range<Duration> = Duration::ZERO..Duration::from_secs(2);
const BURST_ENDS_BY: Duration = Duration::from_secs(10);
/// About how long a coordinator takes to give back the space of a final batch.
const PRUNING: Duration = Duration::from_secs(10);
/// However fast the disk, coordinators write no more than about this each second for each core.
const BYTES_PER_CORE: f64 = 64e6;

/// The benchmark's throughput beside the disk's own. Rates are in millions of bytes a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct DiskFigures {
    /// What the plain writers synced together, in the better of their two turns.
    pub disk_mb_per_s: f64,
    /// What they synced in their first two seconds.
    pub disk_burst_mb_per_s: f64,
    /// What the coordinators wrote, logs and history included.
    pub written_mb_per_s: f64,
    /// The jobs a second that `disk_mb_per_s` allows, if a majority writes each proof once.
    pub disk_jobs_per_s: f64,
    /// `jobs_per_s` over `disk_jobs_per_s`.
    pub disk_share: f64,
    /// The same against the burst.
    pub disk_burst_share: f64,
}

/// The plain writers, and what they have found so far.
pub(super) struct Yardstick {
    writers: u64,
    /// How much each keeps, as a coordinator keeps the proofs of open batches.
    kept_bytes: u64,
    measured: Range<Duration>,
    burst: f64,
    sustained: f64,
}

impl Yardstick {
    /// Gives the writers their first turn. Fails if the run would not fit on the disk.
    pub(super) async fn before(
        writers: u64,
        kept_bytes: u64,
        measured: Range<Duration>,
    ) -> Result<Self> {
        let mut this = Self { writers, kept_bytes, measured, burst: 0.0, sustained: 0.0 };
        this.ensure_room()?;
        let later = BURST_ENDS_BY + this.measured.start..BURST_ENDS_BY + this.measured.end;
        [this.burst, this.sustained] = this.rates_during([BURST, later]).await?;
        this.ensure_room()?;
        Ok(this)
    }

    /// Gives them their second, so that a bad moment for the disk does not flatter the coordinators.
    pub(super) async fn after(
        self,
        proof_bytes: u32,
        jobs_per_s: f64,
        written_per_s: f64,
    ) -> Result<DiskFigures> {
        let [again] = self.rates_during([self.measured.clone()]).await?;
        let sustained = self.sustained.max(again);
        let bytes_per_job = ((self.writers / 2 + 1) * u64::from(proof_bytes)) as f64;
        let share = |rate: f64| (jobs_per_s * bytes_per_job / rate * 100.0).round() / 100.0;
        Ok(DiskFigures {
            disk_mb_per_s: (sustained / 1e6).round(),
            disk_burst_mb_per_s: (self.burst / 1e6).round(),
            written_mb_per_s: (written_per_s / 1e6).round(),
            disk_jobs_per_s: (sustained / bytes_per_job).round(),
            disk_share: share(sustained),
            disk_burst_share: share(self.burst),
        })
    }

    fn ensure_room(&self) -> Result<()> {
        let cores = std::thread::available_parallelism()?.get() as f64;
        let unpruned = self.sustained.min(cores * BYTES_PER_CORE) * PRUNING.as_secs_f64();
        let needed = (self.writers * self.kept_bytes) as f64 + unpruned;
        let directory = std::env::temp_dir();
        let disk = statvfs(&directory)?;
        let free = disk.blocks_available() as f64 * disk.fragment_size() as f64;
        ensure!(
            free >= needed,
            "proofs of this size need at least {:.0} GB in {}, which has {:.0} GB free: \
             make room, or point TMPDIR at another disk",
            (needed / 1e9).ceil(),
            directory.display(),
            (free / 1e9).floor(),
        );
        Ok(())
    }

    /// The bytes that the writers sync each second in each of these `windows`, which are in order.
    async fn rates_during<const N: usize>(
        &self,
        windows: [Range<Duration>; N],
    ) -> Result<[f64; N]> {
        let directory = RunDirectory::new("disk")?;
        // Some disks take a short cut with zeros.
        let mut group = vec![0; GROUP_BYTES];
        rand::fill(&mut group[..]);
        let (group, synced) = (Arc::new(group), Arc::new(AtomicU64::new(0)));
        let writers = (0..self.writers).map(|writer| {
            let (stem, group) = (directory.path().join(writer.to_string()), group.clone());
            let (kept_files, synced) =
                (self.kept_bytes.div_ceil(FILE_BYTES), Arc::downgrade(&synced));
            // Says whether anybody is still counting.
            let count =
                move |bytes| synced.upgrade().map(|it| it.fetch_add(bytes, Relaxed)).is_some();
            spawn_blocking(move || write(&stem, &group, kept_files, count))
        });
        let (writers, started) = (try_join_all(writers), Instant::now());
        let mut rates = [0.0; N];
        for (rate, Range { start, end }) in rates.iter_mut().zip(windows) {
            sleep_until(started + start).await;
            let before = synced.load(Relaxed);
            sleep_until(started + end).await;
            *rate = (synced.load(Relaxed) - before) as f64 / (end - start).as_secs_f64();
        }
        drop(synced);
        writers.await?.into_iter().collect::<io::Result<()>>()?;
        Ok(rates)
    }
}

/// Appends and syncs `group` to one file after another, for as long as it is counted.
fn write(
    stem: &Path,
    group: &[u8],
    kept_files: u64,
    count: impl Fn(u64) -> bool,
) -> io::Result<()> {
    let path = |number: u64| stem.with_extension(number.to_string());
    for number in 0_u64.. {
        if let Some(oldest) = number.checked_sub(kept_files) {
            fs::remove_file(path(oldest))?;
        }
        let mut file = File::create(path(number))?;
        for _ in 0..FILE_BYTES / group.len() as u64 {
            file.write_all(group)?;
            file.sync_data()?;
            if !count(group.len() as u64) {
                return Ok(());
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_run_that_cannot_fit_is_refused_before_anything_is_written() {
        let refusal = Yardstick::before(5, 1 << 50, BURST).await.err().unwrap().to_string();
        assert!(refusal.contains("need at least 5629500 GB"), "{refusal}");
    }
}
