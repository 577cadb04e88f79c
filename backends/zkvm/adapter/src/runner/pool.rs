//! A bounded set of runners, each with one job at a time.
//!
//! It also decides whom a failure blames. A GPU that is full, spoilt or gone can cause any error,
//! crash or wrong result, so only what ran on the CPU alone ever rejects a job.

use std::thread;
use std::time::Duration;

use bytes::Bytes;
use coppice_guest::Hash;
use coppice_proof::{Cancelled, CheckError, ProveError};
use parking_lot::{Condvar, Mutex};

use super::Limits;
use super::process::{POLL_INTERVAL, Process, Usage};
use super::protocol::{Reply, Request};
use super::shared::SharedRunner;
use crate::{ChildProof, Execution};

/// What a leaf's budget adds to its CPU time. The executor is over ten times as fast.
const SLOWEST_CYCLES_PER_SECOND: u64 = 2_000_000;
/// The CPU time to load a program and compute its key. The EVM guest takes about 20 s.
const LOAD_TIME: Duration = Duration::from_mins(3);

/// Puts a vendor's proof in its envelope, and checks it.
pub(crate) type Wrap<'a> = &'a dyn Fn(&[u8]) -> Result<Bytes, CheckError>;

pub(crate) struct Pool {
    limits: Limits,
    /// If there is one, the other runners make no proofs.
    shared: Option<SharedRunner>,
    /// One entry for each job that may start now. `None` if its runner has yet to be spawned.
    free: Mutex<Vec<Option<Process>>>,
    freed: Condvar,
}

impl Pool {
    pub(crate) fn new(limits: Limits) -> Self {
        let free = (0..limits.jobs.get()).map(|_| None).collect();
        let shared = limits.uses_gpu.then(|| SharedRunner::new(&limits));
        Self { limits, shared, free: Mutex::new(free), freed: Condvar::new() }
    }

    /// Starts every runner, and builds the proving keys.
    pub(crate) fn warm_up(&self) -> Result<(), ProveError> {
        // Each keeps its runner until all have one.
        let warm_up = || {
            let mut runner = self.take(&|| false)?;
            if self.shared.is_none() {
                runner.prove(&Request::WarmUp)?;
            }
            Ok::<_, ProveError>(runner)
        };
        thread::scope(|scope| {
            let calls = Vec::from_iter((0..self.limits.jobs.get()).map(|_| scope.spawn(warm_up)));
            if let Some(shared) = &self.shared
                && let Reply::Error(reason) = shared.call(&Request::WarmUp, &|| false)?
            {
                return Err(unable(&reason));
            }
            let runners = calls.into_iter().map(|it| it.join().expect("a call never panics"));
            Vec::from_iter(runners).into_iter().try_for_each(|runner| runner.map(drop))
        })
    }

    /// Proves a leaf that some runner has executed.
    pub(crate) fn prove_leaf(
        &self,
        elf: &Bytes,
        inputs: Vec<Bytes>,
        wrap: Wrap<'_>,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let request = Request::ProveLeaf { elf: elf.clone(), inputs };
        if self.limits.uses_gpu {
            return self.prove(&request, "the GPU did not prove the leaf", wrap, cancelled);
        }
        self.take(cancelled)?.prove_leaf_on_cpu(&request, wrap)
    }

    pub(crate) fn prove_merge(
        &self,
        inputs: Vec<Bytes>,
        children: [ChildProof; 2],
        wrap: Wrap<'_>,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let request = Request::ProveMerge { inputs, children: children.into() };
        self.prove(&request, "the merge was not proved", wrap, cancelled)
    }

    /// Makes a proof whose `failure` blames no job. The daemon's self-test tells a bad GPU from a
    /// program that cannot be proved.
    fn prove(
        &self,
        request: &Request,
        failure: &str,
        wrap: Wrap<'_>,
        cancelled: Cancelled<'_>,
    ) -> Result<Bytes, ProveError> {
        let proof = |reply| match reply {
            Ok(reply) => proof_in(reply, wrap).map_err(|it| unable(&format!("{failure}: {it}"))),
            Err(ProveError::Failed(CheckError::Rejected(crash))) => {
                Err(unable(&format!("{failure}: {crash}")))
            }
            Err(error) => Err(error),
        };
        if let Some(shared) = &self.shared {
            return proof(Ok(shared.call(request, cancelled)?))
                .inspect_err(|_| shared.renew_if_idle());
        }
        let mut runner = self.take(cancelled)?;
        proof(runner.call(request, None)).inspect_err(|_| runner.process = None)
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
        self.process = Some(Process::spawn(&self.pool.limits, &[]).map_err(failure)?);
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
                    .own_fault(&format!("the CPU loads this program, and the GPU says: {reason}")))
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

    /// A leaf that has executed and gets no proof is its program's fault: the interpreter accepts some
    /// executions that the circuits do not. A second crash may also be the host's. But after `Unable` a busy
    /// daemon tests its backend and tries again, which can cost the bond, and to a rejection it objects at once.
    fn prove_leaf_on_cpu(
        &mut self,
        request: &Request,
        wrap: Wrap<'_>,
    ) -> Result<Bytes, ProveError> {
        let reason = match self.call(request, None) {
            Err(ProveError::Failed(CheckError::Rejected(crash))) => {
                let doubt = "the leaf may be sound, and this host short of memory";
                format!("{crash} while proving; {doubt}")
            }
            reply => match proof_in(reply?, wrap) {
                Ok(proof) => return Ok(proof),
                Err(reason) => format!("the program runs, but the zkVM cannot prove it: {reason}"),
            },
        };
        self.process = None;
        Err(CheckError::Rejected(reason).into())
    }

    /// A failure that blames no job. The runner is not used again, which frees its part of a GPU.
    fn own_fault(&mut self, reason: &str) -> ProveError {
        self.process = None;
        unable(reason)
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
                Err(self.own_fault(&reason))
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

fn proof_in(reply: Reply, wrap: Wrap<'_>) -> Result<Bytes, String> {
    match reply {
        Reply::Proof(proof) => wrap(&proof).map_err(|error| error.to_string()),
        Reply::Error(reason) => Err(reason),
        _ => Err(wrong_reply().to_string()),
    }
}

fn unable(reason: &str) -> ProveError {
    // The daemon looks for these words, and a vendor's panic may have only an error's name.
    let is_memory =
        ["OutOfMemory", "cudaErrorMemoryAllocation"].iter().any(|it| reason.contains(it));
    ProveError::Unable(format!("{}{reason}", if is_memory { "out of memory: " } else { "" }))
}
