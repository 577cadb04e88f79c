//! Child processes that execute and prove.
//!
//! No vendor's prover can be interrupted, and a stranger's program may make it loop, panic or
//! allocate without bound. So the backend's own process never touches a program. It sends requests
//! to a *runner*, which is the same executable, and kills the runner to cancel a job or to enforce
//! a limit. A runner that finishes its job is kept, with its proving keys and its recent programs.
//! On a GPU those runners only execute, and one `shared` runner makes all proofs.

mod child;
mod pool;
mod process;
mod protocol;
mod shared;

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, io, thread};

pub(crate) use child::serve;
pub(crate) use pool::Pool;

use crate::Zkvm;

/// How runners are run.
#[derive(Clone, Debug)]
pub struct Limits {
    /// The backend's executable, whose `main` is [`main`](crate::main).
    pub executable: PathBuf,
    /// The most runners at one time. Further jobs wait.
    pub jobs: NonZeroUsize,
    /// The threads of each runner.
    pub threads: NonZeroUsize,
    /// The resident memory at which a runner is killed.
    pub memory_bytes: u64,
    /// What loading or executing a program may add to that memory. Proving executes the program
    /// again, so this much must be left beside the largest proof.
    pub execution_memory_bytes: u64,
    /// The CPU time to execute a leaf of few cycles. It stops a guest whose instructions are cheap
    /// to prove but slow to run, such as printing or asking for hints.
    pub execution_time: Duration,
    /// Whether a guest's output, such as the message of its panic, goes to standard error.
    pub shows_guest_output: bool,
    /// How long a GPU's shared runner may take to let go of a cancelled job, before it is killed.
    pub cancel_time: Duration,
    /// Whether runners load and prove on a GPU. No failure of those steps then blames a program.
    pub uses_gpu: bool,
    /// [`Zkvm::GPU_ENVIRONMENT`].
    pub gpu_environment: &'static [(&'static str, &'static str)],
}

/// Such an execution takes well under a second.
const EXECUTION_TIME: Duration = Duration::from_secs(10);
/// The longest step of a proof takes a few seconds on a busy GPU, and a cold start a few more.
const CANCEL_TIME: Duration = Duration::from_secs(30);
/// A guest has 512 MiB, and the executor holds copies of the longest witness in 256 MiB each.
const EXECUTION_MEMORY_BYTES: u64 = 3 << 30;

impl Limits {
    /// One job at a time, on every core, in a copy of this executable.
    pub fn new<Vendor: Zkvm>() -> io::Result<Self> {
        Ok(Self {
            executable: env::current_exe()?,
            jobs: NonZeroUsize::MIN,
            threads: thread::available_parallelism()?,
            memory_bytes: Vendor::COSTS.memory_gib << 30,
            execution_memory_bytes: EXECUTION_MEMORY_BYTES,
            execution_time: EXECUTION_TIME,
            shows_guest_output: false,
            cancel_time: CANCEL_TIME,
            uses_gpu: Vendor::GPUS.is_some(),
            gpu_environment: Vendor::GPU_ENVIRONMENT,
        })
    }
}
