//! The runner's end.

use std::collections::btree_map::{BTreeMap, Entry};
use std::num::NonZeroUsize;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Sender};
use std::{fs, io, process};

use anyhow::{Context, Result, anyhow, ensure};
use coppice_guest::{Hash, OUTPUT_BYTES};
use coppice_proof::{Cancelled, Digest};
use lru::LruCache;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rayon_core::ThreadPoolBuilder;

use super::protocol::{self, Lane, Reply, Request};
use crate::Prover;

/// Enough for a machine that serves several rollups in turn. Each counts towards the memory limit.
const CACHED_PROGRAMS: NonZeroUsize = NonZeroUsize::new(4).expect("it is not zero");
const UNLOADABLE: &str = "the program cannot be loaded";
/// As much as a main thread has, which is where vendors try their provers.
const STACK_BYTES: usize = 8 << 20;

/// Answers requests until the backend exits. The socket is standard input, since guests can write
/// to standard output.
pub(crate) fn serve<Vendor: Prover>() -> Result<()> {
    // If the host runs out of memory before the limit is reached, Linux kills this process first.
    let _ = fs::write("/proc/self/oom_score_adj", "1000");
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (replies, mut lanes) = (Arc::new(Mutex::new(socket.try_clone()?)), BTreeMap::new());
    while let Ok((number, request)) = protocol::read(&socket) {
        let (requests, is_cancelled) = match lanes.entry(number) {
            Entry::Occupied(lane) => lane.into_mut(),
            Entry::Vacant(lane) => lane.insert(start_lane::<Vendor>(number, replies.clone())?),
        };
        is_cancelled.store(matches!(request, Request::Cancel), Relaxed);
        if !matches!(request, Request::Cancel) {
            requests.send(request).map_err(|_| anyhow!("a lane has ended"))?;
        }
    }
    // A proof in progress must not outlive a backend that was killed.
    let _ = killpg(Pid::this(), Signal::SIGKILL);
    process::exit(0)
}

/// A lane has its own pool of threads. In a common pool, one job's short steps would wait for all of
/// another's long one. A panic outside a request aborts the process.
fn start_lane<Vendor: Prover>(
    number: Lane,
    replies: Arc<Mutex<UnixStream>>,
) -> Result<(Sender<Request>, Arc<AtomicBool>)> {
    let ((sender, requests), flag) = (mpsc::channel(), Arc::<AtomicBool>::default());
    let is_cancelled = flag.clone();
    ThreadPoolBuilder::new().stack_size(STACK_BYTES).build()?.spawn(move || {
        let mut runner: Option<Runner<Vendor>> = None;
        for request in requests {
            let is_proof =
                matches!(request, Request::ProveLeaf { .. } | Request::ProveMerge { .. });
            let has_stopped = AtomicBool::new(false);
            let cancelled = || {
                has_stopped.store(is_cancelled.load(Relaxed), Relaxed);
                has_stopped.load(Relaxed)
            };
            let reply = without_panic(|| match &mut runner {
                Some(runner) => runner.answer(request, &cancelled),
                None => runner.insert(Runner::start()?).answer(request, &cancelled),
            });
            let is_spoilt = is_proof && reply.is_err() && !has_stopped.into_inner();
            let reply = reply.unwrap_or_else(|error| Reply::Error(format!("{error:#}")));
            let _ = protocol::write(&*replies.lock(), &(number, reply));
            drop(runner.take_if(|_| is_spoilt));
        }
    });
    Ok((sender, flag))
}

fn without_panic(work: impl FnOnce() -> Result<Reply>) -> Result<Reply> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Err(anyhow!("the zkVM panicked: {}", message.lines().next().unwrap_or_default()))
    })
}

struct Runner<Vendor: Prover> {
    prover: Vendor,
    programs: LruCache<Digest, (Vendor::Program, Hash)>,
}

impl<Vendor: Prover> Runner<Vendor> {
    fn start() -> Result<Self> {
        Ok(Self { prover: Vendor::start()?, programs: LruCache::new(CACHED_PROGRAMS) })
    }

    fn answer(&mut self, request: Request, cancelled: Cancelled<'_>) -> Result<Reply> {
        let (prover, programs) = (&self.prover, &mut self.programs);
        Ok(match request {
            Request::Start | Request::Cancel => Reply::Ready,
            Request::WarmUp => prover.warm_up().map(|()| Reply::Ready)?,
            Request::Load { elf } => Reply::Key(load(prover, programs, &elf)?.1),
            Request::KeyOnCpu { elf } => Reply::Key(prover.key_on_cpu(&elf).context(UNLOADABLE)?),
            Request::Execute { elf, inputs, budget } => {
                let (program, _) = load(prover, programs, &elf)?;
                let execution = prover.execute(program, &inputs, budget)?;
                // The backend's own process, which reads the reply, has no limit on its memory.
                let length = execution.output.len();
                ensure!(length <= OUTPUT_BYTES, "the program publishes {length} bytes");
                Reply::Executed(execution)
            }
            Request::ProveLeaf { elf, inputs } => {
                let (program, _) = load(prover, programs, &elf)?;
                Reply::Proof(prover.prove_leaf(program, &inputs, cancelled)?.into())
            }
            Request::ProveMerge { inputs, children } => {
                Reply::Proof(prover.prove_merge(&inputs, &children, cancelled)?.into())
            }
        })
    }
}

fn load<'a, Vendor: Prover>(
    prover: &Vendor,
    programs: &'a mut LruCache<Digest, (Vendor::Program, Hash)>,
    elf: &[u8],
) -> Result<&'a (Vendor::Program, Hash)> {
    let load = || prover.load(elf).context(UNLOADABLE);
    programs.try_get_or_insert(Digest::of(elf), load)
}
