//! One worker, as the backend sees it.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, thread};

use coppice_proof::{Cancelled, ProveError};
use nix::sys::signal::{Signal, killpg};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use super::Limits;
use super::protocol::{self, Reply, Request};

/// How often a call looks for a cancel, and at the worker's memory. At 10 GB/s of page faults,
/// a worker passes its limit by 200 MB before it is killed.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How much of one worker's standard error reaches the prover's log. SP1 prints there whatever a
/// guest writes, which could fill the disk. A worker's own last words take far less.
const LOG_BYTES: u64 = 64 << 10;

/// Dropping it kills the worker, and its process group: a vendor may start processes of its own.
pub(super) struct Process {
    child: Child,
    /// From then on its id may be another process's.
    is_reaped: bool,
    socket: UnixStream,
    memory_limit: u64,
    system: System,
}

impl Process {
    pub(super) fn spawn(limits: &Limits) -> io::Result<Self> {
        let (socket, theirs) = UnixStream::pair()?;
        let (output, errors) = if limits.shows_guest_output {
            (io::stderr().into(), Stdio::inherit())
        } else {
            let (reader, writer) = io::pipe()?;
            thread::Builder::new().spawn(|| copy_log(reader, io::stderr()))?;
            (Stdio::null(), writer.into())
        };
        let child = Command::new(&limits.executable)
            .arg("worker")
            .env("RAYON_NUM_THREADS", limits.threads.to_string())
            .stdin(OwnedFd::from(theirs))
            .stdout(output)
            .stderr(errors)
            .process_group(0)
            .spawn()?;
        let memory_limit = limits.memory_bytes;
        Ok(Self { child, is_reaped: false, socket, memory_limit, system: System::new() })
    }

    /// Whether an idle worker is alive, and has left half of its memory for the next job. A hostile
    /// program in its cache could otherwise make another rollup's job run out of memory.
    pub(super) fn is_reusable(&mut self) -> bool {
        // An idle worker sends nothing, so the socket is readable only at its end.
        let idle = self.socket.set_nonblocking(true).and_then(|()| self.socket.read(&mut [0]));
        idle.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock)
            && self.socket.set_nonblocking(false).is_ok()
            && self.resident_bytes() <= self.memory_limit / 2
    }

    /// Waits for the reply. After an error the worker is dead, and its memory is free.
    pub(super) fn call(
        &mut self,
        request: &Request,
        timeout: Duration,
        cancelled: Cancelled<'_>,
    ) -> Result<Reply, ProveError> {
        let socket = self.socket.try_clone().map_err(|it| ProveError::Unable(it.to_string()))?;
        let (sender, reply) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(move || {
                sender
                    .send(protocol::write(&socket, request).and_then(|()| protocol::read(&socket)))
            });
            let began = Instant::now();
            let failure = loop {
                match reply.recv_timeout(POLL_INTERVAL) {
                    Ok(Ok(reply)) => return Ok(reply),
                    Err(RecvTimeoutError::Timeout) => {}
                    Ok(Err(_)) | Err(RecvTimeoutError::Disconnected) => break self.crash(),
                }
                if cancelled() {
                    break ProveError::Cancelled;
                }
                if self.resident_bytes() > self.memory_limit {
                    let limit = self.memory_limit >> 20;
                    break ProveError::Unable(format!("out of memory: the job passed {limit} MiB"));
                }
                if began.elapsed() > timeout {
                    break ProveError::Unable(format!("the program ran for over {timeout:.0?}"));
                }
            };
            self.kill();
            Err(failure)
        })
    }

    fn resident_bytes(&mut self) -> u64 {
        let id = Pid::from_u32(self.child.id());
        let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
        self.system.refresh_processes_specifics(ProcessesToUpdate::Some(&[id]), true, memory);
        self.system.process(id).map_or(0, sysinfo::Process::memory)
    }

    fn crash(&mut self) -> ProveError {
        self.kill();
        let status = self.child.wait().map_or_else(|it| it.to_string(), |it| it.to_string());
        ProveError::Unable(format!("the proving process ended ({status})"))
    }

    fn kill(&mut self) {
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

/// Copies the first [`LOG_BYTES`], and discards the rest so that the worker never blocks.
fn copy_log(mut worker: impl Read, mut log: impl Write) {
    if io::copy(&mut worker.by_ref().take(LOG_BYTES), &mut log).is_ok_and(|it| it == LOG_BYTES) {
        let _ = writeln!(log, "\nthe rest of this proving process's output is discarded");
    }
    let _ = io::copy(&mut worker, &mut io::sink());
}
