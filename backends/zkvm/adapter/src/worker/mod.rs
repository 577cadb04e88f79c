//! Child processes that execute and prove.
//!
//! No vendor's prover can be interrupted, and a stranger's program may make it loop, panic or
//! allocate without bound. So the backend's own process never touches a program. It sends requests
//! to a *worker*, which is the same executable, and kills the worker to cancel a job or to enforce
//! a limit. A worker that finishes its job is kept, with its proving keys and its recent programs.

mod child;
mod pool;
mod process;
mod protocol;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, io, thread};

pub(crate) use child::serve;
pub(crate) use pool::{Pool, Worker};

use crate::Zkvm;

/// How workers are run.
#[derive(Clone, Debug)]
pub struct Limits {
    /// The backend's executable, whose `main` is [`main`](crate::main).
    pub executable: PathBuf,
    /// The most workers at one time. Further jobs wait.
    pub jobs: NonZeroUsize,
    /// The threads of each worker.
    pub threads: NonZeroUsize,
    /// The resident memory at which a worker is killed.
    pub memory_bytes: u64,
    /// The time to execute a leaf of few cycles. It stops a guest whose instructions are cheap to
    /// prove but slow to run, such as printing or asking for hints.
    pub execution_timeout: Duration,
    /// Whether a guest's output, such as the message of its panic, goes to standard error.
    pub shows_guest_output: bool,
}

/// Such an execution takes well under a second.
const EXECUTION_TIMEOUT: Duration = Duration::from_secs(30);

impl Limits {
    /// One job at a time, on every core, in a copy of this executable.
    pub fn new<Vendor: Zkvm>() -> io::Result<Self> {
        Ok(Self {
            executable: env::current_exe()?,
            jobs: NonZeroUsize::MIN,
            threads: thread::available_parallelism()?,
            memory_bytes: Vendor::COSTS.memory_gib << 30,
            execution_timeout: EXECUTION_TIMEOUT,
            shows_guest_output: false,
        })
    }
}
