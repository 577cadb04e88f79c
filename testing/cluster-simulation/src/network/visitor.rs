//! Who dials a worker's port, or a coordinator's port for workers.

use coppice_proof::MachineName;
use coppice_worker::link::PeerName;

/// Who has dialled.
#[derive(Clone, Copy)]
pub(crate) enum Visitor {
    Prover,
    /// A worker that wants a link to its own coordinator.
    Worker(MachineName),
    /// A worker that wants to push and get.
    Peer(PeerName),
}
