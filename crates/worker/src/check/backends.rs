//! The programs that check a node's proofs, and the threads that wait for them.

use std::collections::BTreeMap;
use std::io;

use coppice_backend::Programs;
use coppice_proof::{SystemName, Systems};
use coppice_protocol::GenesisFile;

use super::ThreadPool;

/// Each backend has threads of its own, so that one that hangs holds up no other system's checks.
/// The default is to run no program at all.
#[derive(Debug, Default)]
pub struct Backends {
    systems: Option<Systems>,
    pools: BTreeMap<SystemName, ThreadPool>,
}

impl Backends {
    /// Gives each of the `programs` behind these `systems` so many `threads`, one for each check.
    pub fn new(systems: Systems, programs: &Programs, threads: usize) -> io::Result<Backends> {
        let pool = |&name| Ok((name, ThreadPool::pool("backend", threads)?));
        let pools = programs.keys().map(pool).collect::<io::Result<_>>()?;
        Ok(Backends { systems: Some(systems), pools })
    }

    /// The proof systems of `genesis`, connected to their programs.
    pub fn systems(&self, genesis: &GenesisFile) -> Systems {
        self.systems.clone().unwrap_or_else(|| genesis.systems())
    }

    /// A backend without a program answers at once, and needs no thread.
    pub fn pool(&self, system: SystemName) -> ThreadPool {
        self.pools.get(&system).cloned().unwrap_or_else(ThreadPool::inline)
    }
}
