//! A bounded set of runners, each with one job at a time.
//!
//! It also decides whom a failure blames. A GPU that is full, spoilt or gone can cause any error,
//! crash or wrong result, so only what ran on the CPU alone ever rejects a job.

use std::fmt::Display;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use coppice_guest::Hash;
use coppice_proof::{Cancelled, CheckError, ProveError};
use parking_lot::{Condvar, Mutex};

use super::Limits;
use super::process::{POLL_INTERVAL, Process, Usage};
use super::protocol::{Reply, Request};
use crate::{ChildProof, Execution};

/// What a leaf's budget adds to its CPU time. The executor is over ten times as fast.
const SLOWEST_CYCLES_PER_SECOND: u64 = 2_000_000;
/// The CPU time to load a program and compute its key. The EVM guest takes about 20 s.
const LOAD_TIME: Duration = Duration::from_mins(3);

pub(crate) struct Pool {
    limits: Limits,
    /// One entry for each job that may start now. `None` if its runner has yet to be spawned.
    free: Mutex<Vec<Option<Process>>>,
    freed: Condvar,
}

impl Pool {
    pub(crate) fn new(limits: Limits) -> Self {
        let free = (0..limits.jobs.get()).map(|_| None).collect();
        Self { limits, free: Mutex::new(free), freed: Condvar::new() }
    }

    /// Starts every runner, and builds its proving keys.
    pub(crate) fn warm_up(&self) -> Result<(), ProveError> {
        let runners = (0..self.limits.jobs.get()).map(|_| self.take(&|| false));
        let mut runners: Vec<_> = runners.collect::<Result<_, _>>()?;
        thread::scope(|scope| {
            let calls = runners.iter_mut().map(|it| scope.spawn(|| it.prove(&Request::WarmUp)));
            let calls: Vec<_> = calls.collect();
            calls.into_iter().try_for_each(|it| it.join().expect("a call never panics").map(drop))
        })
    }

    /// Waits for a runner. One that was killed is replaced only now, so a cancel frees the CPU.
    pub(crate) fn take<'a>(&'a self, cancelled: Cancelled<'a>) -> Result<Runner<'a>, ProveError> {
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
        let mut runner = Runner { pool: self, process, cancelled, is_second: false };
        if runner.process.is_none() {
            runner.start()?;
        }
        Ok(runner)
    }
}

/// A runner for the length of one job.
pub(crate) struct Runner<'a> {
    pool: &'a Pool,
    process: Option<Process>,
    cancelled: Cancelled<'a>,
    /// Whether it stands in for one that has crashed during this job.
    is_second: bool,
}

impl Runner<'_> {
    fn start(&mut self) -> Result<(), ProveError> {
        let failure = |error| ProveError::Unable(format!("no runner can be started: {error}"));
        self.process = Some(Process::spawn(&self.pool.limits).map_err(failure)?);
        self.prove(&Request::Start).map(drop)
    }

    /// The program's key, as a CPU computes it.
    pub(crate) fn key(&mut self, elf: &Bytes) -> Result<Hash, ProveError> {
        let (elf, uses_gpu) = (elf.clone(), self.pool.limits.uses_gpu);
        self.ask_for_key(&if uses_gpu { Request::KeyOnCpu { elf } } else { Request::Load { elf } })
    }

    /// Loads the program, unless the runner has it already, and requires the `registered` key.
    pub(crate) fn load(&mut self, elf: &Bytes, registered: Option<Hash>) -> Result<(), ProveError> {
        let compare = |key| match registered {
            Some(registered) if registered != key => {
                Err(CheckError::rejected("the rollup has registered another program's key").into())
            }
            _ => Ok(()),
        };
        match self.ask_for_key(&Request::Load { elf: elf.clone() }).and_then(compare) {
            Err(ProveError::Failed(CheckError::Rejected(reason))) if self.pool.limits.uses_gpu => {
                if self.process.is_none() {
                    self.start()?;
                }
                self.key(elf).and_then(compare)?;
                Err(self
                    .own_fault(format!("the CPU loads this program, and the GPU says: {reason}")))
            }
            loaded => loaded,
        }
    }

    fn ask_for_key(&mut self, request: &Request) -> Result<Hash, ProveError> {
        match self.examine(request, LOAD_TIME)? {
            Reply::Key(key) => Ok(key),
            _ => Err(wrong_reply()),
        }
    }

    /// Call [`Runner::load`] first, since this call is allowed no time for loading.
    pub(crate) fn execute(
        &mut self,
        elf: &Bytes,
        inputs: &[Bytes],
        budget: u64,
    ) -> Result<Execution, ProveError> {
        let request = Request::Execute { elf: elf.clone(), inputs: inputs.into(), budget };
        let allowance = Duration::from_secs(budget / SLOWEST_CYCLES_PER_SECOND);
        match self.examine(&request, self.pool.limits.execution_time + allowance)? {
            Reply::Executed(execution) => Ok(execution),
            _ => Err(wrong_reply()),
        }
    }

    /// On a CPU, a second crash may be the host's fault or the program's. It is a rejection, to which the daemon
    /// objects at once. After `Unable` a busy daemon tests its backend and tries again, which can cost the bond.
    pub(crate) fn prove_leaf(
        &mut self,
        elf: &Bytes,
        inputs: Vec<Bytes>,
    ) -> Result<Bytes, ProveError> {
        match self.call(&Request::ProveLeaf { elf: elf.clone(), inputs }, None) {
            Ok(Reply::Proof(proof)) => Ok(proof),
            Ok(Reply::Error(reason)) => Err(self.failed_leaf(reason)),
            Ok(_) => Err(wrong_reply()),
            Err(ProveError::Failed(CheckError::Rejected(crash))) if self.pool.limits.uses_gpu => {
                Err(self.failed_leaf(crash))
            }
            Err(ProveError::Failed(CheckError::Rejected(crash))) => {
                let doubt = "the leaf may be sound, and this host short of memory";
                Err(CheckError::Rejected(format!("{crash} while proving; {doubt}")).into())
            }
            Err(error) => Err(error),
        }
    }

    /// A leaf has executed, and has got no valid proof. The runner is not used again.
    ///
    /// On a CPU only a program can cause that: the interpreter accepts some executions that the
    /// circuits do not. A GPU can too, and the daemon's self-test tells the two apart.
    pub(crate) fn failed_leaf(&mut self, reason: impl Display) -> ProveError {
        if self.pool.limits.uses_gpu {
            return self.own_fault(format!("the GPU did not prove the leaf: {reason}"));
        }
        self.process = None;
        CheckError::Rejected(format!("the program runs, but the zkVM cannot prove it: {reason}"))
            .into()
    }

    /// A failure that blames no job. The runner is not used again, which frees its part of a GPU.
    fn own_fault(&mut self, reason: String) -> ProveError {
        self.process = None;
        // The daemon looks for these words, and a vendor's panic may have only an error's name.
        let words = if reason.contains("OutOfMemory") { "out of memory: " } else { "" };
        ProveError::Unable(format!("{words}{reason}"))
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

    /// A call that needs little time and memory for any sound program. So a failure is the job's
    /// fault, and a rejection, unless the host has stopped the runner.
    fn examine(&mut self, request: &Request, cpu_time: Duration) -> Result<Reply, ProveError> {
        let memory_bytes = self.pool.limits.execution_memory_bytes;
        match self.call(request, Some(Usage { cpu_time, memory_bytes }))? {
            Reply::Error(reason) => Err(CheckError::Rejected(reason).into()),
            reply => Ok(reply),
        }
    }

    /// A call whose error is the runner's own.
    fn prove(&mut self, request: &Request) -> Result<Reply, ProveError> {
        match self.call(request, None) {
            Ok(Reply::Error(reason)) | Err(ProveError::Failed(CheckError::Rejected(reason))) => {
                Err(self.own_fault(reason))
            }
            reply => reply,
        }
    }

    /// The host can end a runner with any signal. So only a second crash says anything of the job.
    fn call(&mut self, request: &Request, allowance: Option<Usage>) -> Result<Reply, ProveError> {
        let mut process = self.process.take().expect("a job ends at its first failed call");
        let reply = process.call(request, allowance, self.cancelled);
        if process.has_crashed && !std::mem::replace(&mut self.is_second, true) {
            self.start()?;
            if let Request::Execute { elf, .. } = request {
                self.load(elf, None)?;
            }
            return self.call(request, allowance);
        }
        reply.inspect(|_| self.process = Some(process))
    }
}

impl Drop for Runner<'_> {
    fn drop(&mut self) {
        self.pool.free.lock().push(self.process.take());
        self.pool.freed.notify_one();
    }
}

fn wrong_reply() -> ProveError {
    ProveError::Unable("the runner's reply is of the wrong kind".into())
}
