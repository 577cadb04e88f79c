//! A server's process, which faults kill and freeze.
//!
//! Faults may overlap, so each is counted: a process killed twice starts again only after both faults
//! have ended, and one that starts during a pause is frozen at once.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use tokio::sync::Mutex;

use super::PASSWORD;
use crate::live::process::{self, Process};

#[derive(Debug)]
pub(crate) struct Supervised {
    /// What it is, for messages.
    noun: &'static str,
    subcommand: &'static [&'static str],
    config: PathBuf,
    /// The cores that it may use. If unset, it may use its parent's.
    pub(super) cores: parking_lot::Mutex<Option<Vec<String>>>,
    /// The network namespace that it runs in. If unset, that is its parent's.
    pub(super) namespace: Option<PathBuf>,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    process: Option<Process>,
    kills: u32,
    pauses: u32,
}

impl Supervised {
    /// Its log is beside its `config` file.
    pub(super) fn new(noun: &'static str, subcommand: &'static [&str], config: PathBuf) -> Self {
        Self {
            noun,
            subcommand,
            config,
            cores: Default::default(),
            namespace: None,
            state: Mutex::default(),
        }
    }

    fn log(&self) -> PathBuf {
        self.config.with_extension("log")
    }

    pub(super) async fn start(&self, program: &Path) -> Result<()> {
        self.spawn(program, &mut *self.state.lock().await).await
    }

    async fn spawn(&self, program: &Path, state: &mut State) -> Result<()> {
        let mut words = Vec::<OsString>::new();
        if let Some(namespace) = &self.namespace {
            words.extend(["nsenter".into(), format!("--net={}", namespace.display()).into()]);
        }
        if let Some(cores) = &*self.cores.lock() {
            words.extend(["taskset", "--cpu-list", &cores.join(",")].map(OsString::from));
        }
        words.push(program.into());
        let mut command = process::command(Path::new(&words[0]), &self.log())?;
        command.args(&words[1..]);
        command.args(self.subcommand).arg("--config").arg(&self.config);
        command.env("COPPICE_PASSWORD", PASSWORD);
        let process = Process::spawn(command).await;
        state.process = Some(process.with_context(|| format!("cannot start a {}", self.noun))?);
        if state.pauses > 0 {
            state.signal(Signal::SIGSTOP);
        }
        Ok(())
    }

    /// Fails if the process has ended by itself.
    pub(crate) async fn check(&self) -> Result<()> {
        match self.state.lock().await.process.as_mut().and_then(Process::exit_status) {
            Some(status) => {
                let log = std::fs::read_to_string(self.log()).unwrap_or_default();
                let last_words = log.lines().last().unwrap_or_default();
                bail!(
                    "a {} ended ({status}); {} ends: {last_words}",
                    self.noun,
                    self.log().display()
                )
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

    /// Keeps the process from starting during `work`.
    pub(super) async fn hold_during<T>(&self, work: impl Future<Output = T>) -> T {
        let _state = self.state.lock().await;
        work.await
    }
}

impl State {
    fn signal(&mut self, signal: Signal) {
        if let Some(process) = &mut self.process {
            process.signal(signal);
        }
    }
}
