//! The programs that check a node's proofs, and the threads that wait for them.

use std::collections::BTreeMap;
use std::io;

use coppice_backend::{Backend, Deadlines, Pin, Program, Programs, Purpose};
use coppice_proof::{SystemName, Systems};
use coppice_protocol::GenesisFile;

use super::ThreadPool;

/// Each backend has threads of its own, so that one that hangs holds up no other system's checks.
/// The default is to run no program at all.
#[derive(Clone, Debug, Default)]
pub struct Backends(BTreeMap<SystemName, (Program, ThreadPool)>);

impl Backends {
    /// Gives each of the `programs` so many `threads`, one for each check. It starts no program.
    pub fn new(programs: &Programs, threads: usize) -> io::Result<Backends> {
        let with_pool = |(&name, program): (_, &Program)| {
            Ok((name, (program.clone(), ThreadPool::pool("backend", threads)?)))
        };
        programs.iter().map(with_pool).collect::<io::Result<_>>().map(Backends)
    }

    /// The proof systems of `genesis`, with their programs started in the background. Any other
    /// program starts when an amendment adds its proof system.
    pub fn systems(&self, genesis: &GenesisFile) -> Systems {
        for system in self.0.keys().filter(|name| !genesis.backends.contains_key(name)) {
            tracing::info!(%system, "a backend is not in the genesis file, and needs an amendment");
        }
        let started = genesis.backends.iter().map(|(&name, &pin)| self.start(name, pin));
        started.fold(genesis.systems(), Systems::with)
    }

    pub(super) fn start(&self, name: SystemName, pin: Pin) -> Backend {
        let Some((program, _)) = self.0.get(&name) else { return Backend::missing(name, pin) };
        Backend::start(name, pin, program.clone(), Purpose::Check, Deadlines::default())
    }

    /// A backend without a program answers at once, and needs no thread.
    pub(super) fn pool(&self, system: SystemName) -> ThreadPool {
        self.0.get(&system).map_or_else(ThreadPool::inline, |(_, pool)| pool.clone())
    }
}
