//! Runs programs as one user would: in that user's own folder, with a log of all that they print.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppice_lab::live::process::{self, Process};
use nix::sys::signal::Signal;
use tokio::process::Child;
use tokio::time::{sleep, timeout};

/// Only a case that has failed waits this long, however starved the machine is.
pub(crate) const PATIENCE: Duration = Duration::from_mins(5);
pub(crate) const PASSWORD: &str = "play-money";
const POLL: Duration = Duration::from_millis(100);
/// How many of a log's last lines an error quotes.
const QUOTED_LINES: usize = 8;

pub(crate) struct Terminal {
    pub(crate) home: PathBuf,
    /// The value of `COPPICE_RPC_URL`.
    pub(crate) urls: String,
    /// The value of `COPPICE_BACKEND`.
    pub(crate) backend: Option<String>,
    /// The value of `COPPICE_ETHEREUM_URL`.
    pub(crate) ethereum: Option<String>,
}

impl Terminal {
    pub(crate) fn new(home: PathBuf, urls: String) -> Result<Self> {
        fs::create_dir_all(&home)?;
        Ok(Self { home, urls, backend: None, ethereum: None })
    }

    pub(crate) fn command(&self, program: &Path, arguments: &str) -> Result<Command> {
        let mut command = process::command(program, &self.home.join("log"))?;
        command.args(arguments.split_whitespace()).current_dir(&self.home).env("HOME", &self.home);
        command.env("COPPICE_RPC_URL", &self.urls).env("COPPICE_PASSWORD", PASSWORD);
        command.envs(self.backend.iter().map(|backend| ("COPPICE_BACKEND", backend)));
        command.envs(self.ethereum.iter().map(|url| ("COPPICE_ETHEREUM_URL", url)));
        command.env("COPPICE_TIMEOUT", format!("{}s", PATIENCE.as_secs()));
        Ok(command)
    }

    pub(crate) async fn start(&self, program: &Path, arguments: &str) -> Result<Process> {
        Ok(Process::spawn(self.command(program, arguments)?).await?)
    }

    /// Stops a `process` of this terminal as a supervisor would. It must exit cleanly.
    pub(crate) async fn stop(&self, process: &mut Process) -> Result<()> {
        process.signal(Signal::SIGTERM);
        ensure!(exit_of(process).await?.success(), "an unclean stop:\n{}", self.end_of_log());
        Ok(())
    }

    /// Copies a program into this user's folder, where no other release is beside it.
    pub(crate) async fn copy(&self, program: &Path) -> Result<PathBuf> {
        // A file that this process had open for writing could not be executed while a child has it.
        let (mut copy, path) = (self.command(Path::new("cp"), "")?, self.home.join("coppice"));
        copy.arg(program).arg(&path);
        self.finish(copy).await.map(|_| path)
    }

    /// Runs a program that must succeed, and returns its standard output.
    pub(crate) async fn run(&self, program: &Path, arguments: &str) -> Result<String> {
        self.finish(self.command(program, arguments)?).await
    }

    /// The same for a shell's `script`.
    pub(crate) async fn shell(&self, script: &str) -> Result<()> {
        let mut shell = self.command(Path::new("sh"), "-ec")?;
        shell.arg(script);
        self.finish(shell).await.map(drop)
    }

    /// The same for a command that has been prepared.
    pub(crate) async fn finish(&self, mut command: Command) -> Result<String> {
        let name = format!("{:?} {:?}", command.get_program(), Vec::from_iter(command.get_args()));
        let output = self.home.join("output");
        command.stdout(File::create(&output)?);
        let status = timeout(PATIENCE, spawn_briefly(command)?.wait()).await;
        let printed = fs::read_to_string(output)?;
        let has_succeeded = matches!(status, Ok(Ok(status)) if status.success());
        ensure!(has_succeeded, "{name} failed ({status:?}):\n{printed}{}", self.end_of_log());
        Ok(printed.trim_end().to_owned())
    }

    pub(crate) fn log(&self) -> String {
        fs::read_to_string(self.home.join("log")).unwrap_or_default()
    }

    pub(crate) fn end_of_log(&self) -> String {
        let log = self.log();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(QUOTED_LINES)..].join("\n")
    }
}

/// Starts a command that ends by itself. Unlike a [`Process`], it may run `coppice` in turn.
pub(crate) fn spawn_briefly(command: Command) -> Result<Child> {
    Ok(tokio::process::Command::from(command).kill_on_drop(true).spawn()?)
}

pub(crate) async fn exit_of(process: &mut Process) -> Result<ExitStatus> {
    wait_for("the end of a process", async || Ok(process.exit_status())).await
}

/// Asks `probe` until it has what is `wanted`, or fails.
pub(crate) async fn wait_for<T>(
    wanted: &str,
    mut probe: impl AsyncFnMut() -> Result<Option<T>>,
) -> Result<T> {
    let poll = async {
        loop {
            match probe().await? {
                Some(found) => return anyhow::Ok(found),
                None => sleep(POLL).await,
            }
        }
    };
    let found = timeout(PATIENCE, poll).await.map_err(anyhow::Error::from).flatten();
    found.with_context(|| format!("waiting for {wanted}"))
}
