//! One runner, as the backend sees it.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use coppice_proof::{Cancelled, CheckError, ProveError};
use nix::sys::signal::{Signal, killpg};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::Limits;
use super::protocol::{self, Lane, Reply, Request};

/// How often a call looks for a cancel, and at the runner's memory. At 10 GB/s of page faults,
/// a runner passes its limit by 200 MB before it is killed.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How much of one runner's standard error reaches the prover's log. A guest can make the zkVM
/// write there, which could fill the disk. A runner's own last words take far less.
const LOG_BYTES: u64 = 64 << 10;

/// What a runner has used, or what one call may add to that.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    /// Not wall time, so that a busy host never blames a program.
    pub(super) cpu_time: Duration,
    /// Resident memory.
    pub(super) memory_bytes: u64,
}

/// Dropping it kills the runner, and its process group: a vendor may start processes of its own.
pub(super) struct Process {
    child: Child,
    /// From then on its id may be another process's.
    is_reaped: bool,
    /// Whether it ended during a call, and not by the backend's doing.
    pub(super) has_crashed: bool,
    pub(super) socket: UnixStream,
    memory_limit: u64,
    system: System,
}

impl Process {
    pub(super) fn spawn(limits: &Limits, environment: &[(&str, &str)]) -> io::Result<Self> {
        let (socket, theirs) = UnixStream::pair()?;
        let (output, errors) = if limits.shows_guest_output {
            (io::stderr().into(), Stdio::inherit())
        } else {
            let (reader, writer) = io::pipe()?;
            thread::Builder::new().spawn(|| copy_log(reader, io::stderr()))?;
            (Stdio::null(), writer.into())
        };
        let child = Command::new(&limits.executable)
            .arg("runner")
            .env("RAYON_NUM_THREADS", limits.threads.to_string())
            .envs(environment.iter().copied())
            .stdin(OwnedFd::from(theirs))
            .stdout(output)
            .stderr(errors)
            .process_group(0)
            .spawn()?;
        let memory_limit = limits.memory_bytes;
        Ok(Self {
            child,
            is_reaped: false,
            has_crashed: false,
            socket,
            memory_limit,
            system: System::new(),
        })
    }

    /// Whether an idle runner is alive, and has left half of its memory for the next job. A hostile
    /// program in its cache could otherwise make another rollup's job run out of memory.
    pub(super) fn is_reusable(&mut self) -> bool {
        // An idle runner sends nothing, so the socket is readable only at its end.
        let idle = self.socket.set_nonblocking(true).and_then(|()| self.socket.read(&mut [0]));
        idle.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
            && self.socket.set_nonblocking(false).is_ok()
            && self.usage().memory_bytes <= self.memory_limit / 2
    }

    /// Waits for the reply. After an error the runner is dead, and its memory is free.
    pub(super) fn call(
        &mut self,
        request: &Request,
        allowance: Option<Usage>,
        cancelled: Cancelled<'_>,
    ) -> Result<Reply, ProveError> {
        let socket = self.socket.try_clone().map_err(|it| ProveError::Unable(it.to_string()))?;
        let (sender, reply) = mpsc::channel();
        let before = self.usage();
        thread::scope(|scope| {
            scope.spawn(move || {
                let sent = protocol::write(&socket, &(0 as Lane, request));
                sender.send(sent.and_then(|()| protocol::read::<(Lane, Reply)>(&socket)))
            });
            let failure = loop {
                match reply.recv_timeout(POLL_INTERVAL) {
                    Ok(Ok((_, reply))) => return Ok(reply),
                    Err(RecvTimeoutError::Timeout) => {}
                    Ok(Err(_)) | Err(RecvTimeoutError::Disconnected) => break self.crash(),
                }
                if cancelled() {
                    break ProveError::Cancelled;
                }
                if let Err(failure) = self.check_usage(before, allowance) {
                    break failure;
                }
            };
            self.kill();
            Err(failure)
        })
    }

    /// A call beyond its allowance is its program's fault, and a runner beyond its limit the host's.
    pub(super) fn check_usage(
        &mut self,
        before: Usage,
        allowance: Option<Usage>,
    ) -> Result<(), ProveError> {
        let now = self.usage();
        let reason = match allowance {
            Some(Usage { memory_bytes, .. })
                if now.memory_bytes > before.memory_bytes + memory_bytes =>
            {
                format!("the program takes over {} MiB of its host's memory", memory_bytes >> 20)
            }
            Some(Usage { cpu_time, .. }) if now.cpu_time > before.cpu_time + cpu_time => {
                format!("the program takes over {cpu_time:.0?} of CPU time; does it print much?")
            }
            _ if now.memory_bytes > self.memory_limit => {
                let limit = self.memory_limit >> 20;
                return Err(ProveError::Unable(format!(
                    "out of memory: the job passed {limit} MiB"
                )));
            }
            _ => return Ok(()),
        };
        Err(CheckError::Rejected(reason).into())
    }

    /// Since the runner's start. It is nothing once the runner has gone.
    fn usage(&mut self) -> Usage {
        let id = Pid::from_u32(self.child.id());
        let kind = ProcessRefreshKind::nothing().without_tasks().with_memory().with_cpu();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), true, kind);
        self.system.process(id).map_or(Usage::default(), |process| Usage {
            cpu_time: Duration::from_millis(process.accumulated_cpu_time()),
            memory_bytes: process.memory(),
        })
    }

    /// A program can make the zkVM abort, but only the host kills or terminates a runner.
    pub(super) fn crash(&mut self) -> ProveError {
        self.has_crashed = true;
        self.kill();
        let status = match self.child.wait() {
            Ok(status) => status,
            Err(error) => return ProveError::Unable(error.to_string()),
        };
        match status.signal().and_then(|number| Signal::try_from(number).ok()) {
            Some(Signal::SIGABRT | Signal::SIGSEGV) => {
                CheckError::Rejected(format!("the zkVM crashed ({status})")).into()
            }
            _ => ProveError::Unable(format!("the proving process ended ({status})")),
        }
    }

    pub(super) fn kill(&mut self) {
        // Each fails only if it has happened already.
        if !std::mem::replace(&mut self.is_reaped, true) {
            let _ = killpg(nix::unistd::Pid::from_raw(self.child.id() as i32), Signal::SIGKILL);
        }
        let _ = self.child.wait();
        let _ = self.socket.shutdown(Shutdown::Both);
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Copies the first [`LOG_BYTES`], and discards the rest so that the runner never blocks.
fn copy_log(mut runner: impl Read, mut log: impl Write) {
    if io::copy(&mut runner.by_ref().take(LOG_BYTES), &mut log).is_ok_and(|it| it == LOG_BYTES) {
        let _ = writeln!(log, "\nthe rest of this proving process's output is discarded");
    }
    let _ = io::copy(&mut runner, &mut io::sink());
}
