//! The runner's end.

use std::num::NonZeroUsize;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::{fs, io, process, thread};

use anyhow::{Context, Result, anyhow, ensure};
use coppice_guest::{Hash, OUTPUT_BYTES};
use coppice_proof::Digest;
use lru::LruCache;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use super::protocol::{self, Reply, Request};
use crate::Prover;

/// Enough for a machine that serves several rollups in turn. Each counts towards the memory limit.
const CACHED_PROGRAMS: NonZeroUsize = NonZeroUsize::new(4).expect("it is not zero");
const UNLOADABLE: &str = "the program cannot be loaded";

/// Answers requests until the backend exits. The socket is standard input, since guests can write
/// to standard output.
pub(crate) fn serve<Vendor: Prover>() -> Result<()> {
    // If the host runs out of memory before the limit is reached, Linux kills this process first.
    let _ = fs::write("/proc/self/oom_score_adj", "1000");
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let (sender, requests) = mpsc::channel::<Request>();
    let reader = socket.try_clone()?;
    // A thread of its own, so that a proof in progress does not outlive a backend that was killed.
    thread::spawn(move || {
        while protocol::read(&reader).is_ok_and(|request| sender.send(request).is_ok()) {}
        let _ = killpg(Pid::this(), Signal::SIGKILL);
        process::exit(0)
    });

    let mut runner = Runner { prover: Vendor::start()?, programs: LruCache::new(CACHED_PROGRAMS) };
    for request in requests {
        let reply = catch_unwind(AssertUnwindSafe(|| runner.answer(request)));
        let reply = reply.unwrap_or_else(|panic| {
            let message = panic.downcast_ref::<String>().map(String::as_str);
            let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            Err(anyhow!("the zkVM panicked: {}", message.lines().next().unwrap_or_default()))
        });
        protocol::write(
            &socket,
            &reply.unwrap_or_else(|error| Reply::Error(format!("{error:#}"))),
        )?;
    }
    Ok(())
}

struct Runner<Vendor: Prover> {
    prover: Vendor,
    programs: LruCache<Digest, (Vendor::Program, Hash)>,
}

impl<Vendor: Prover> Runner<Vendor> {
    fn answer(&mut self, request: Request) -> Result<Reply> {
        let (prover, programs) = (&self.prover, &mut self.programs);
        Ok(match request {
            Request::Start => Reply::Ready,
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
                Reply::Proof(prover.prove_leaf(&load(prover, programs, &elf)?.0, &inputs)?.into())
            }
            Request::ProveMerge { inputs, children } => {
                Reply::Proof(prover.prove_merge(&inputs, &children)?.into())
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
