//! A bounded set of workers, each with one job at a time.

use std::thread;
use std::time::Duration;

use bytes::Bytes;
use coppice_guest::Hash;
use coppice_proof::{Cancelled, CheckError, ProveError};
use parking_lot::{Condvar, Mutex};

use super::Limits;
use super::process::{POLL_INTERVAL, Process};
use super::protocol::{Reply, Request};
use crate::{ChildProof, Execution};

/// What a leaf's cycles add to the execution timeout. Executors are over 50 times as fast.
const SLOWEST_CYCLES_PER_SECOND: u64 = 1_000_000;
/// To load a program and compute its key, which for 2 MB takes about 20 s on one core.
const LOAD_TIMEOUT: Duration = Duration::from_mins(5);
/// The daemon cancels these calls when their lease ends.
const NO_TIMEOUT: Duration = Duration::MAX;

pub(crate) struct Pool {
    limits: Limits,
    /// One entry for each job that may start now. `None` if its worker has yet to be spawned.
    free: Mutex<Vec<Option<Process>>>,
    freed: Condvar,
}

impl Pool {
    pub(crate) fn new(limits: Limits) -> Self {
        let free = (0..limits.jobs.get()).map(|_| None).collect();
        Self { limits, free: Mutex::new(free), freed: Condvar::new() }
    }

    /// Starts every worker, and builds its proving keys.
    pub(crate) fn warm_up(&self) -> Result<(), ProveError> {
        let workers = (0..self.limits.jobs.get()).map(|_| self.take(&|| false));
        let mut workers: Vec<_> = workers.collect::<Result<_, _>>()?;
        thread::scope(|scope| {
            let calls = workers.iter_mut().map(|it| scope.spawn(|| it.prove(&Request::WarmUp)));
            let calls: Vec<_> = calls.collect();
            calls.into_iter().try_for_each(|it| it.join().expect("a call never panics").map(drop))
        })
    }

    /// Waits for a worker. One that was killed is replaced only now, so a cancel frees the CPU.
    pub(crate) fn take<'a>(&'a self, cancelled: Cancelled<'a>) -> Result<Worker<'a>, ProveError> {
        let mut free = self.free.lock();
        let process = loop {
            if cancelled() {
                return Err(ProveError::Cancelled);
            }
            free.sort_by_key(Option::is_some);
            if let Some(process) = free.pop() {
                break process.and_then(|mut it| it.is_reusable().then_some(it));
            }
            self.freed.wait_for(&mut free, POLL_INTERVAL);
        };
        drop(free);
        let mut worker = Worker { pool: self, process, cancelled };
        if worker.process.is_none() {
            let failure = |error| ProveError::Unable(format!("no worker can be started: {error}"));
            worker.process = Some(Process::spawn(&self.limits).map_err(failure)?);
            worker.prove(&Request::Start)?;
        }
        Ok(worker)
    }
}

/// A worker for the length of one job.
pub(crate) struct Worker<'a> {
    pool: &'a Pool,
    process: Option<Process>,
    cancelled: Cancelled<'a>,
}

impl Worker<'_> {
    /// Loads the program, unless the worker has it already.
    pub(crate) fn key(&mut self, elf: &Bytes) -> Result<Hash, ProveError> {
        match self.examine(&Request::Key { elf: elf.clone() }, LOAD_TIMEOUT)? {
            Reply::Key(key) => Ok(key),
            _ => Err(wrong_reply()),
        }
    }

    /// Call [`Worker::key`] first, since this timeout leaves no time for loading.
    pub(crate) fn execute(
        &mut self,
        elf: &Bytes,
        inputs: &[Bytes],
        max_cycles: u64,
    ) -> Result<Execution, ProveError> {
        let request = Request::Execute { elf: elf.clone(), inputs: inputs.into(), max_cycles };
        let allowance = Duration::from_secs(max_cycles / SLOWEST_CYCLES_PER_SECOND);
        match self.examine(&request, self.pool.limits.execution_timeout + allowance)? {
            Reply::Executed(execution) => Ok(execution),
            _ => Err(wrong_reply()),
        }
    }

    pub(crate) fn prove_leaf(
        &mut self,
        elf: &Bytes,
        inputs: Vec<Bytes>,
    ) -> Result<Bytes, ProveError> {
        match self.prove(&Request::ProveLeaf { elf: elf.clone(), inputs })? {
            Reply::Proof(proof) => Ok(proof),
            _ => Err(wrong_reply()),
        }
    }

    pub(crate) fn prove_merge(
        &mut self,
        inputs: Vec<Bytes>,
        children: [ChildProof; 2],
    ) -> Result<Bytes, ProveError> {
        match self.prove(&Request::ProveMerge { inputs, children: children.into() })? {
            Reply::Proof(proof) => Ok(proof),
            _ => Err(wrong_reply()),
        }
    }

    /// A call that needs little time and memory for any sound program. So whatever goes wrong is
    /// the job's fault, and a rejection, for which the daemon gives the job back at once.
    fn examine(&mut self, request: &Request, timeout: Duration) -> Result<Reply, ProveError> {
        match self.call(request, timeout) {
            Ok(Reply::Error(reason)) | Err(ProveError::Unable(reason)) => {
                Err(CheckError::Rejected(reason).into())
            }
            reply => reply,
        }
    }

    /// A call whose error is the worker's own, after which the worker is not used again.
    fn prove(&mut self, request: &Request) -> Result<Reply, ProveError> {
        match self.call(request, NO_TIMEOUT)? {
            Reply::Error(reason) => {
                self.process = None;
                Err(ProveError::Unable(reason))
            }
            reply => Ok(reply),
        }
    }

    fn call(&mut self, request: &Request, timeout: Duration) -> Result<Reply, ProveError> {
        let mut process = self.process.take().expect("a job ends at its first failed call");
        let reply = process.call(request, timeout, self.cancelled)?;
        self.process = Some(process);
        Ok(reply)
    }
}

impl Drop for Worker<'_> {
    fn drop(&mut self) {
        self.pool.free.lock().push(self.process.take());
        self.pool.freed.notify_one();
    }
}

fn wrong_reply() -> ProveError {
    ProveError::Unable("the worker's reply is of the wrong kind".into())
}
