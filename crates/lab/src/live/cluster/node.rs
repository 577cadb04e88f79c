//! One coordinator's process, and all that can be done to it.
//!
//! Faults may overlap, so each is counted: a node killed twice starts again only after both faults
//! have ended, and one that starts during a pause is frozen at once.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use coppice_backend::Programs;
use coppice_coordinator::Config;
use nix::sys::signal::Signal;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::{PASSWORD, disk};
use crate::live::process::{self, Process};

/// Long enough for every thread to have seen a stop signal and finished its system call.
const FREEZING_TIME: Duration = Duration::from_millis(5);

/// A coordinator of a local cluster.
#[derive(Debug)]
pub(crate) struct Node {
    directory: PathBuf,
    pub(super) config: Config,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    process: Option<Process>,
    kills: u32,
    pauses: u32,
    clock_offset_ms: i64,
}

impl Node {
    pub(super) const CONFIG: &str = "node.toml";

    pub(super) fn new(directory: PathBuf, config: Config) -> Self {
        Self { directory, config, state: Mutex::default() }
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

    fn log(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    pub(super) async fn start(&self, program: &Path) -> Result<()> {
        self.spawn(program, &mut *self.state.lock().await).await
    }

    async fn spawn(&self, program: &Path, state: &mut State) -> Result<()> {
        let mut command = process::command(program, &self.log())?;
        command.arg("node").arg("--config").arg(self.directory.join(Self::CONFIG));
        command.env("COPPICE_PASSWORD", PASSWORD);
        let process = Process::spawn(command).await.context("cannot start a coordinator")?;
        let process = state.process.insert(process);
        if state.pauses > 0 {
            process.signal(Signal::SIGSTOP);
        }
        Ok(())
    }

    /// Fails if the process has ended by itself.
    pub(crate) async fn check(&self) -> Result<()> {
        match self.state.lock().await.process.as_mut().and_then(Process::exit_status) {
            Some(status) => {
                let log = std::fs::read_to_string(self.log()).unwrap_or_default();
                let last_words = log.lines().last().unwrap_or_default();
                bail!("a coordinator ended ({status}); {} ends: {last_words}", self.log().display())
            }
            None => Ok(()),
        }
    }

    /// The id of its process, unless that is dead or frozen.
    pub(crate) async fn running(&self) -> Option<u32> {
        let state = self.state.lock().await;
        state.process.as_ref().filter(|_| state.pauses == 0).map(Process::id)
    }

    pub(crate) async fn kill(&self) {
        let mut state = self.state.lock().await;
        state.kills += 1;
        state.process = None;
    }

    /// Undoes one [`Self::kill`].
    pub(crate) async fn revive(&self, program: &Path) -> Result<()> {
        let mut state = self.state.lock().await;
        state.kills -= 1;
        if state.kills == 0 { self.spawn(program, &mut state).await } else { Ok(()) }
    }

    pub(crate) async fn pause(&self) {
        let mut state = self.state.lock().await;
        state.pauses += 1;
        state.signal(Signal::SIGSTOP);
    }

    /// Undoes one [`Self::pause`].
    pub(crate) async fn resume(&self) {
        let mut state = self.state.lock().await;
        state.pauses -= 1;
        if state.pauses == 0 {
            state.signal(Signal::SIGCONT);
        }
    }

    /// Moves its wall clock, on top of any earlier move.
    pub(crate) async fn skew(&self, milliseconds: i64) -> Result<()> {
        let mut state = self.state.lock().await;
        state.clock_offset_ms += milliseconds;
        let file = self.config.clock_offset_file.as_ref().expect("founding names the file");
        // The node may read at any moment, and must not find half a number.
        let draft = file.with_extension("draft");
        fs::write(&draft, state.clock_offset_ms.to_string())?;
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
        self.pause().await;
        tokio::time::sleep(FREEZING_TIME).await;
        let copied = mirror(first_pass).await;
        self.resume().await;
        tracing::debug!(frozen = ?frozen.elapsed(), in_all = ?first_pass.elapsed(), "copied a disk");
        Ok(copied??)
    }

    /// Gives a killed node the disk that was copied under `name`, or else an empty one.
    pub(crate) async fn replace_disk(&self, name: Option<&str>) -> Result<()> {
        let _not_started_meanwhile = self.state.lock().await;
        let disk = self.config.data_dir.clone();
        let copy = name.map(|name| self.directory.join(name));
        let replace = move || {
            disk::remove(&disk)?;
            copy.map_or_else(|| fs::create_dir(&disk), |copy| fs::rename(copy, &disk))
        };
        Ok(spawn_blocking(replace).await??)
    }

    /// Deletes the copy that was made under `name`, if it is still there.
    pub(crate) async fn discard_backup(&self, name: &str) -> Result<()> {
        let copy = self.directory.join(name);
        Ok(spawn_blocking(move || disk::remove(&copy)).await??)
    }
}

impl State {
    fn signal(&mut self, signal: Signal) {
        if let Some(process) = &mut self.process {
            process.signal(signal);
        }
    }
}
