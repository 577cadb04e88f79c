//! The runner that makes all of a GPU's proofs, with a lane for each job.
//!
//! A GPU runs one process's kernels at a time, and those of its threads side by side. This runner is not
//! killed for a cancel, and gets no program that another has not executed. No failure here blames a job.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use coppice_proof::{Cancelled, CheckError, ProveError};
use parking_lot::{Condvar, Mutex};

use super::Limits;
use super::process::{POLL_INTERVAL, Process, Usage};
use super::protocol::{self, Lane, Reply, Request};

pub(super) struct SharedRunner {
    limits: Limits,
    latest: Mutex<Option<Arc<Link>>>,
}

/// One process, until its end.
struct Link {
    requests: Mutex<UnixStream>,
    state: Mutex<State>,
    changed: Condvar,
    cancel_time: Duration,
}

struct State {
    process: Process,
    lanes: Vec<LaneState>,
    /// Why it has ended. Its part of the GPU is then free.
    end: Option<String>,
}

enum LaneState {
    Free,
    Busy,
    Answered(Reply),
    /// Nobody waits for its job, which still has its memory.
    Cancelled(Instant),
}

impl SharedRunner {
    pub(super) fn new(limits: &Limits) -> Self {
        let memory_bytes = limits.memory_bytes.saturating_mul(limits.jobs.get() as u64);
        Self { limits: Limits { memory_bytes, ..limits.clone() }, latest: Mutex::default() }
    }

    /// Waits for a lane, and for its reply. If the process ends meanwhile, the job gets one new process.
    /// The reply is an error also if that ends.
    pub(super) fn call(
        &self,
        request: &Request,
        cancelled: Cancelled<'_>,
    ) -> Result<Reply, ProveError> {
        let call = || {
            let failure = |error| ProveError::Unable(format!("no runner can be started: {error}"));
            self.link().map_err(failure)?.call(request, cancelled)
        };
        match call() {
            Err(ProveError::Unable(_)) => call(),
            reply => reply,
        }
        .or_else(|error| match error {
            ProveError::Unable(reason) => Ok(Reply::Error(reason)),
            error => Err(error),
        })
    }

    /// After a failure. A process that has no other job is replaced, since it may have leaked.
    pub(super) fn renew_if_idle(&self) {
        if let Some(link) = &*self.latest.lock() {
            let mut state = link.state.lock();
            if state.lanes.iter().all(|lane| matches!(lane, LaneState::Free)) {
                state.stop("the proving process has failed a job".into());
            }
        }
    }

    fn link(&self) -> io::Result<Arc<Link>> {
        let mut latest = self.latest.lock();
        match latest.as_ref().filter(|link| link.state.lock().end.is_none()) {
            Some(link) => Ok(link.clone()),
            None => Ok(latest.insert(Link::start(&self.limits)?).clone()),
        }
    }
}

impl Drop for SharedRunner {
    fn drop(&mut self) {
        if let Some(link) = self.latest.get_mut() {
            link.state.lock().process.kill();
        }
    }
}

impl Link {
    fn start(limits: &Limits) -> io::Result<Arc<Self>> {
        let process = Process::spawn(limits, limits.gpu_environment)?;
        let (requests, replies) = (process.socket.try_clone()?.into(), process.socket.try_clone()?);
        let lanes = (0..limits.jobs.get()).map(|_| LaneState::Free).collect();
        let (state, cancel_time) = (State { process, lanes, end: None }.into(), limits.cancel_time);
        let link = Arc::new(Self { requests, state, changed: Condvar::new(), cancel_time });
        let reader = link.clone();
        thread::Builder::new().spawn(move || reader.read(&replies))?;
        Ok(link)
    }

    fn read(&self, replies: &UnixStream) {
        while let Ok((lane, reply)) = protocol::read::<(Lane, Reply)>(replies) {
            let lane = &mut self.state.lock().lanes[lane];
            let is_wanted = matches!(lane, LaneState::Busy);
            *lane = if is_wanted { LaneState::Answered(reply) } else { LaneState::Free };
            self.changed.notify_all();
        }
        let mut state = self.state.lock();
        let crash = state.process.crash();
        state.stop(reason(crash));
    }

    /// `Unable` means that the process has ended.
    fn call(&self, request: &Request, cancelled: Cancelled<'_>) -> Result<Reply, ProveError> {
        let lane = self.wait(cancelled, |lanes| {
            let lane = lanes.iter().position(|lane| matches!(lane, LaneState::Free))?;
            lanes[lane] = LaneState::Busy;
            Some(lane)
        })?;
        self.send(lane, request);
        let reply = self.wait(cancelled, |lanes| lanes[lane].take_reply());
        if matches!(reply, Err(ProveError::Cancelled)) {
            // The lane is still this job's, so the cancel cannot reach another.
            self.send(lane, &Request::Cancel);
            let lane = &mut self.state.lock().lanes[lane];
            if lane.take_reply().is_none() {
                *lane = LaneState::Cancelled(Instant::now());
            }
        }
        reply
    }

    /// It fails only if the process has ended, which the reader sees too.
    fn send(&self, lane: Lane, request: &Request) {
        let _ = protocol::write(&*self.requests.lock(), &(lane, request));
    }

    fn wait<T>(
        &self,
        cancelled: Cancelled<'_>,
        mut find: impl FnMut(&mut [LaneState]) -> Option<T>,
    ) -> Result<T, ProveError> {
        let mut state = self.state.lock();
        loop {
            if cancelled() {
                return Err(ProveError::Cancelled);
            }
            if let Some(found) = find(&mut state.lanes) {
                return Ok(found);
            }
            if let Some(end) = &state.end {
                return Err(ProveError::Unable(end.clone()));
            }
            let is_stuck = |lane: &LaneState| matches!(lane, LaneState::Cancelled(at) if at.elapsed() > self.cancel_time);
            if state.lanes.iter().any(is_stuck) {
                state.stop("the proving process has ignored a cancel".into());
            } else if let Err(excess) = state.process.check_usage(Usage::default(), None) {
                state.stop(reason(excess));
            }
            self.changed.wait_for(&mut state, POLL_INTERVAL);
        }
    }
}

impl State {
    fn stop(&mut self, reason: String) {
        self.process.kill();
        self.end.get_or_insert(reason);
    }
}

impl LaneState {
    /// This frees the lane, if there is a reply.
    fn take_reply(&mut self) -> Option<Reply> {
        match std::mem::replace(self, Self::Free) {
            Self::Answered(reply) => return Some(reply),
            other => *self = other,
        }
        None
    }
}

fn reason(error: ProveError) -> String {
    match error {
        ProveError::Unable(reason) | ProveError::Failed(CheckError::Rejected(reason)) => reason,
        other => other.to_string(),
    }
}
