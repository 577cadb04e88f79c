//! One coordinator: its process, its disk, its clock and its workers.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use coppice_backend::Programs;
use coppice_coordinator::Config;
use futures::future::try_join_all;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::{Supervised, Worker, disk};

/// Long enough for every thread to have seen a stop signal and finished its system call.
const FREEZING_TIME: Duration = Duration::from_millis(5);

/// A coordinator of a local cluster.
#[derive(Debug)]
pub(crate) struct Node {
    directory: PathBuf,
    pub(super) config: Config,
    pub(crate) process: Supervised,
    pub(crate) workers: Vec<Worker>,
    clock_offset_ms: Mutex<i64>,
}

impl Node {
    pub(super) const CONFIG: &str = "node.toml";

    pub(super) fn new(directory: PathBuf, config: Config) -> Self {
        let process = Supervised::new("coordinator", &["node"], directory.join(Self::CONFIG));
        Self { directory, config, process, workers: Vec::new(), clock_offset_ms: Mutex::new(0) }
    }

    /// Gives the operator's word for its disk. Every member is in one directory, so none is older than the rest.
    pub(crate) fn vouch(&self) -> Result<()> {
        Ok(coppice_coordinator::stamp_anchor(&self.config).map(drop)?)
    }

    /// Paths are written as they were before loading, so that the directory can be moved.
    pub(super) fn save_config(&self) -> Result<()> {
        let mut config = self.config.clone();
        let required = [&mut config.data_dir, &mut config.key, &mut config.genesis];
        for path in required.into_iter().chain(&mut config.clock_offset_file) {
            *path = path.strip_prefix(&self.directory).unwrap_or(path).to_owned();
        }
        Ok(fs::write(self.directory.join(Self::CONFIG), config.to_toml())?)
    }

    /// The file's own paths are left relative, so that the directory can still be moved.
    pub(super) fn check_with(&mut self, backends: Programs) -> Result<()> {
        let path = self.directory.join(Self::CONFIG);
        let written: Config = toml::from_str(&fs::read_to_string(&path)?)?;
        self.config.backends = backends.clone();
        Ok(fs::write(path, Config { backends, ..written }.to_toml())?)
    }

    /// Where it listens for clients.
    pub(crate) fn address(&self) -> SocketAddr {
        self.config.listen
    }

    pub(crate) fn data_dir(&self) -> &Path {
        &self.config.data_dir
    }

    /// Its own process, and those of its workers. A fault of the coordinator strikes them all.
    pub(crate) fn processes(&self) -> impl Iterator<Item = &Supervised> {
        [&self.process].into_iter().chain(self.workers.iter().map(|worker| &worker.process))
    }

    /// Moves its wall clock, on top of any earlier move.
    pub(crate) async fn skew(&self, milliseconds: i64) -> Result<()> {
        let mut offset = self.clock_offset_ms.lock().await;
        *offset += milliseconds;
        let file = self.config.clock_offset_file.as_ref().expect("founding names the file");
        // The node may read at any moment, and must not find half a number.
        let draft = file.with_extension("draft");
        fs::write(&draft, offset.to_string())?;
        Ok(fs::rename(draft, file)?)
    }

    /// Copies its disk as it is now, under `name`.
    pub(crate) async fn back_up(&self, name: &str) -> Result<()> {
        let mirror = |since| {
            let (disk, copy) = (self.config.data_dir.clone(), self.directory.join(name));
            spawn_blocking(move || disk::mirror(&disk, &copy, since))
        };
        let first_pass = SystemTime::now();
        mirror(SystemTime::UNIX_EPOCH).await??;

        let frozen = Instant::now();
        self.process.pause().await;
        tokio::time::sleep(FREEZING_TIME).await;
        let copied = mirror(first_pass).await;
        self.process.resume().await;
        tracing::debug!(frozen = ?frozen.elapsed(), in_all = ?first_pass.elapsed(), "copied a disk");
        Ok(copied??)
    }

    /// Gives a killed node the disk that was copied under `name`, or else an empty one. Its workers
    /// get empty disks, since they keep nothing for as long as a rollback goes back.
    pub(crate) async fn replace_disk(&self, name: Option<&str>) -> Result<()> {
        try_join_all(self.workers.iter().map(Worker::wipe)).await?;
        let disk = self.config.data_dir.clone();
        let copy = name.map(|name| self.directory.join(name));
        let replace = move || {
            disk::remove(&disk)?;
            copy.map_or_else(|| fs::create_dir(&disk), |copy| fs::rename(copy, &disk))
        };
        Ok(self.process.hold_during(async { spawn_blocking(replace).await }).await??)
    }

    /// Deletes the copy that was made under `name`, if it is still there.
    pub(crate) async fn discard_backup(&self, name: &str) -> Result<()> {
        let copy = self.directory.join(name);
        Ok(spawn_blocking(move || disk::remove(&copy)).await??)
    }
}
