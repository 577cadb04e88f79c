//! What the disk allows: a plain writer in place of each coordinator, with nothing else running.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use serde::Serialize;
use tokio::task::spawn_blocking;

use crate::run_directory::RunDirectory;

/// So much shares one sync that the disk's bandwidth is measured, and not its latency.
const GROUP_BYTES: usize = 8 << 20;
/// A writer stops at whichever of these comes first.
const MOST_GROUPS: usize = 128;
const LONGEST: Duration = Duration::from_secs(3);

/// The benchmark's throughput beside the disk's own.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct DiskFigures {
    /// The millions of bytes that the plain writers synced each second, together.
    pub disk_mb_per_s: f64,
    /// The jobs a second that this allows, if each coordinator writes each proof once.
    pub disk_jobs_per_s: f64,
    /// `jobs_per_s` over `disk_jobs_per_s`.
    pub disk_share: f64,
}

impl DiskFigures {
    pub(super) fn new(bytes_per_s: f64, bytes_per_job: f64, jobs_per_s: f64) -> Self {
        let allowed = bytes_per_s / bytes_per_job;
        Self {
            disk_mb_per_s: (bytes_per_s / 1e6).round(),
            disk_jobs_per_s: allowed.round(),
            disk_share: (jobs_per_s / allowed * 100.0).round() / 100.0,
        }
    }
}

/// The bytes that this many `writers` sync in a second, together.
pub(super) async fn bandwidth(writers: usize) -> io::Result<f64> {
    let directory = RunDirectory::new("disk")?;
    // Some disks take a short cut with zeros.
    let mut group = vec![0; GROUP_BYTES];
    rand::fill(&mut group[..]);
    let (group, started) = (Arc::new(group), Instant::now());
    let writers = (0..writers).map(|writer| {
        let (path, group) = (directory.path().join(writer.to_string()), group.clone());
        spawn_blocking(move || write(&path, &group, started + LONGEST))
    });
    let written = try_join_all(writers).await?.into_iter().sum::<io::Result<usize>>()?;
    Ok(written as f64 / started.elapsed().as_secs_f64())
}

/// Appends and syncs `group` again and again, and counts the bytes.
fn write(path: &Path, group: &[u8], until: Instant) -> io::Result<usize> {
    let (mut file, mut groups) = (File::create(path)?, 0);
    while groups < MOST_GROUPS && Instant::now() < until {
        file.write_all(group)?;
        file.sync_data()?;
        groups += 1;
    }
    Ok(groups * group.len())
}
