//! Someone at a terminal, with a home directory of their own.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use coppice_testbed::run_within;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::{NamedTempFile, TempDir};

/// Only a hang takes this long, however loaded the machine is.
const PATIENCE: Duration = Duration::from_mins(3);

/// Longer than a command's own `--timeout`, so that it can say why it gave up.
const LONGEST_COMMAND: Duration = Duration::from_mins(10);

pub(crate) const FAILED: i32 = 1;
pub(crate) const BAD_INPUT: i32 = 2;
pub(crate) const REFUSED: i32 = 3;
pub(crate) const LATE: i32 = 4;
pub(crate) const ABANDONED: i32 = 6;
pub(crate) const UNREACHABLE: i32 = 5;

pub(crate) struct User {
    home: TempDir,
    variables: BTreeMap<&'static str, String>,
}

impl Drop for User {
    fn drop(&mut self) {
        _ = std::fs::remove_dir_all(&self.home);
        coppice_coordinator::sweep_watermarks();
    }
}

impl User {
    pub(crate) fn new() -> Self {
        let variables = [("COPPICE_PASSWORD", "sesame".into()), ("COPPICE_TIMEOUT", "3m".into())];
        Self { home: TempDir::new().unwrap(), variables: variables.into() }
    }

    /// Somebody whose `bin/` has the anvil that `contracts/` pins, on a machine that can install it.
    pub(crate) fn with_anvil() -> Option<Self> {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        runtime.block_on(async { coppice_testbed::anvil().await.map(drop) })?;
        let (user, tools) = (Self::new(), coppice_testbed::CONTRACT_TOOLS);
        user.run(&format!(
            "mkdir bin && ln -s {tools}/../node_modules/@foundry-rs/anvil-*/bin/anvil bin/"
        ));
        Some(user)
    }

    pub(crate) fn export(&mut self, name: &'static str, value: &str) {
        self.variables.insert(name, value.into());
    }

    pub(crate) fn unset(&mut self, name: &str) {
        self.variables.remove(name);
    }

    pub(crate) fn path(&self, file: &str) -> PathBuf {
        self.home.path().join(file)
    }

    pub(crate) fn write(&self, file: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.path(file), contents).unwrap();
    }

    pub(crate) fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path(file)).unwrap()
    }

    /// Runs a whole line in a shell, in which `coppice` is the binary under test.
    fn shell(&self, line: &str) -> Command {
        let binary = PathBuf::from(env!("CARGO_BIN_EXE_coppice"));
        let path = format!("{}:{}", binary.parent().unwrap().display(), env!("PATH"));
        // A bare name with a changed PATH makes the standard library fork in place of spawning.
        // Each fork stops every thread of this process, and so every cluster that a test runs here.
        let mut command = Command::new("/bin/sh");
        command.args(["-c", line]).current_dir(&self.home).stdin(Stdio::null());
        command.env_clear().env("PATH", path).envs(&self.variables);
        command.env("HOME", self.home.path()).env("TMPDIR", self.home.path());
        command
    }

    #[track_caller]
    pub(crate) fn attempt(&self, line: &str) -> Output {
        run_within(LONGEST_COMMAND, &mut self.shell(line))
    }

    /// Runs a line that must succeed, and returns what it printed.
    #[track_caller]
    pub(crate) fn run(&self, line: &str) -> String {
        let output = self.attempt(line);
        assert!(output.status.success(), "{line}\n{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().trim_end().into()
    }

    /// Runs a line with `--json`. Its stdout must be one value and nothing else.
    #[track_caller]
    pub(crate) fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json"))).unwrap()
    }

    /// Runs a line that must fail with this exit status and code, and returns the message.
    #[track_caller]
    pub(crate) fn fails(&self, line: &str, status: i32, code: &str) -> String {
        let output = self.attempt(&format!("{line} --json"));
        let stderr = String::from_utf8(output.stderr).unwrap();
        let last_line = stderr.lines().last().unwrap_or_default();
        let report: Value = serde_json::from_str(last_line).unwrap_or_default();
        let seen = (output.status.code(), report["error"]["code"].as_str());
        assert_eq!(seen, (Some(status), Some(code)), "{line}\n{stderr}");
        report["error"]["message"].as_str().unwrap().into()
    }

    /// Starts one command in another terminal.
    pub(crate) fn start(&self, line: &str) -> Terminal {
        let (log, log_path) = NamedTempFile::new_in(&self.home).unwrap().keep().unwrap();
        let mut command = self.shell(&format!("exec {line}"));
        let mut child = command.stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let (sender, lines) = mpsc::channel();
        let stdout = BufReader::new(child.stdout.take().unwrap());
        thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
        });
        Terminal { child, lines, log_path }
    }
}

/// A command that keeps running. Dropping it kills the process.
pub(crate) struct Terminal {
    child: Child,
    lines: mpsc::Receiver<String>,
    log_path: PathBuf,
}

impl Terminal {
    pub(crate) fn id(&self) -> u32 {
        self.child.id()
    }

    /// Reads stdout up to and including the next line that contains `text`.
    #[track_caller]
    pub(crate) fn read_until(&self, text: &str) -> Vec<String> {
        let (deadline, mut read) = (Instant::now() + PATIENCE, Vec::<String>::new());
        while !read.last().is_some_and(|line| line.contains(text)) {
            match self.lines.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(line) => read.push(line),
                Err(_) => panic!("never saw {text:?} in\n{}\n{}", read.join("\n"), self.log()),
            }
        }
        read
    }

    pub(crate) fn log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap_or_default()
    }

    /// Sends `signal`, and returns the exit status, if the process ended by itself.
    pub(crate) fn stop(&mut self, signal: Signal) -> Option<i32> {
        send(self.id(), signal);
        self.end()
    }

    /// Waits for the process to end, and returns its exit status.
    pub(crate) fn end(&mut self) -> Option<i32> {
        eventually("the process ends", || self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap().code()
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("--- the log of process {}:\n{}", self.id(), self.log());
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub(crate) fn send(process: u32, signal: Signal) {
    kill(Pid::from_raw(process.cast_signed()), signal).unwrap();
}

#[track_caller]
pub(crate) fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        thread::sleep(Duration::from_millis(50));
    }
}
