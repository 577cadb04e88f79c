//! Stopping a proof halfway, which Plonky2 has no call for.
//!
//! Its prover is generic over the hash, and hashes all the time. So each job gets threads of its
//! own, and a Poseidon that unwinds them once the job is cancelled. The hashes, and so the keys and
//! proofs, are those of plain Poseidon.

use std::cell::OnceCell;
use std::num::NonZeroUsize;
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use coppice_proof::{Cancelled, CheckError, ProveError};
use plonky2::hash::poseidon::PoseidonHash;
use plonky2::plonk::config::{GenericConfig, Hasher};

use crate::circuit::{Config, DEGREE, Element, Hash};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

thread_local! {
    /// Whether the job that owns this thread is to stop.
    static STOP: OnceCell<Arc<AtomicBool>> = const { OnceCell::new() };
}

/// Runs `job` on so many `threads`, until it ends or is `cancelled`. No work outlives the call.
pub(crate) fn run<T: Send>(
    threads: NonZeroUsize,
    cancelled: Cancelled<'_>,
    job: impl FnOnce() -> Result<T, CheckError> + Send,
) -> Result<T, ProveError> {
    if cancelled() {
        return Err(ProveError::Cancelled);
    }
    let stop = Arc::new(AtomicBool::new(false));
    let shared = Arc::clone(&stop);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(threads.get())
        .start_handler(move |_| STOP.with(|stop| drop(stop.set(Arc::clone(&shared)))))
        .build()
        .map_err(|error| CheckError::Unavailable(error.to_string()))?;

    let (alive, ended) = mpsc::channel::<()>();
    let outcome = thread::scope(|scope| {
        let worker = scope.spawn(move || {
            let _alive = alive;
            pool.install(job)
        });
        while ended.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            stop.fetch_or(cancelled(), Ordering::Relaxed);
        }
        worker.join()
    });
    match outcome {
        Ok(finished) => Ok(finished?),
        Err(panic) if panic.is::<Stopped>() => Err(ProveError::Cancelled),
        Err(_) => Err(CheckError::Unavailable("the prover panicked".into()).into()),
    }
}

struct Stopped;

fn checkpoint() {
    if STOP.with(|stop| stop.get().is_some_and(|stop| stop.load(Ordering::Relaxed))) {
        // Unlike `panic!`, this prints nothing.
        resume_unwind(Box::new(Stopped));
    }
}

/// [`Config`] and its hash, with a checkpoint before each hash in a Merkle tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Interruptible;

impl GenericConfig<DEGREE> for Interruptible {
    type F = Element;
    type FE = <Config as GenericConfig<DEGREE>>::FE;
    type Hasher = Self;
    type InnerHasher = PoseidonHash;
}

impl Hasher<Element> for Interruptible {
    const HASH_SIZE: usize = <PoseidonHash as Hasher<Element>>::HASH_SIZE;
    type Hash = Hash;
    type Permutation = <PoseidonHash as Hasher<Element>>::Permutation;

    fn hash_no_pad(input: &[Element]) -> Hash {
        PoseidonHash::hash_no_pad(input)
    }

    fn hash_leaf(input: &[Element]) -> Hash {
        checkpoint();
        PoseidonHash::hash_leaf(input)
    }

    fn two_to_one(left: Hash, right: Hash) -> Hash {
        checkpoint();
        PoseidonHash::two_to_one(left, right)
    }
}
