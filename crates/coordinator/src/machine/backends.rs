//! The programs that check a node's proofs, and the threads that wait for them.

use std::collections::BTreeMap;

use coppice_backend::{Programs, Purpose};
use coppice_proof::{SystemName, Systems};
use coppice_protocol::GenesisFile;

use super::Workers;
use crate::NodeError;

/// Each backend has threads of its own, so that one that hangs holds up no other system's checks.
/// The default is to run no program at all.
#[derive(Debug, Default)]
pub struct Backends {
    systems: Option<Systems>,
    workers: BTreeMap<SystemName, Workers>,
}

impl Backends {
    /// Starts `programs` in the background, and gives each `threads` checks at once.
    pub fn start(
        genesis: &GenesisFile,
        programs: &Programs,
        threads: usize,
    ) -> Result<Backends, NodeError> {
        let systems = Some(genesis.start_systems(programs, Purpose::Check)?);
        let pool = |&name| Ok((name, Workers::pool("backend", threads)?));
        let workers = programs.keys().map(pool).collect::<Result<_, _>>();
        Ok(Backends { systems, workers: workers.map_err(NodeError::Threads)? })
    }

    pub(crate) fn systems(&self, genesis: &GenesisFile) -> Systems {
        self.systems.clone().unwrap_or_else(|| genesis.systems())
    }

    /// A backend without a program answers at once, and needs no thread.
    pub(crate) fn workers(&self, system: SystemName) -> Workers {
        self.workers.get(&system).cloned().unwrap_or_else(Workers::inline)
    }
}
