//! One coordinator's or worker's process, and all that can be done to it.
//!
//! Faults may overlap, so each is counted: a server killed twice starts again only after both faults
//! have ended, and one that starts during a pause is frozen at once.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::{PASSWORD, disk};
use crate::live::process::{self, Process};

/// Long enough for every thread to have seen a stop signal and finished its system call.
const FREEZING_TIME: Duration = Duration::from_millis(5);

/// A server of a local cluster.
#[derive(Debug)]
pub(crate) struct Server {
    /// Holds its log, and the copies of its disk.
    pub(super) directory: PathBuf,
    data_dir: PathBuf,
    /// The subcommand, and its arguments.
    pub(super) arguments: Vec<OsString>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    process: Option<Process>,
    kills: u32,
    pauses: u32,
}

impl Server {
    pub(super) fn new(directory: PathBuf, data_dir: PathBuf, arguments: Vec<OsString>) -> Self {
        Self { directory, data_dir, arguments, state: Mutex::default() }
    }

    pub(crate) fn data_dir(&self) -> &Path {
        &self.data_dir
    }

    fn subcommand(&self) -> impl std::fmt::Display {
        self.arguments[0].display()
    }

    fn log(&self) -> PathBuf {
        self.directory.join(format!("{}.log", self.subcommand()))
    }

    pub(super) async fn start(&self, program: &Path) -> Result<()> {
        self.spawn(program, &mut *self.state.lock().await).await
    }

    async fn spawn(&self, program: &Path, state: &mut State) -> Result<()> {
        let mut command = process::command(program, &self.log())?;
        command.args(&self.arguments).env("COPPICE_PASSWORD", PASSWORD);
        let process = Process::spawn(command).await.context("cannot start a server")?;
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
                let what = if self.arguments[0] == "node" { "coordinator" } else { "worker" };
                bail!("a {what} ended ({status}); {} ends: {last_words}", self.log().display())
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

    /// Copies its disk as it is now, under `name`.
    pub(crate) async fn back_up(&self, name: &str) -> Result<()> {
        let mirror = |since| {
            let (disk, copy) = (self.data_dir.clone(), self.directory.join(name));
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

    /// Gives a killed server the disk that was copied under `name`, or else an empty one.
    pub(crate) async fn replace_disk(&self, name: Option<&str>) -> Result<()> {
        let _not_started_meanwhile = self.state.lock().await;
        let disk = self.data_dir.clone();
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
