//! Who dials a worker's port, or a coordinator's port for workers.

use coppice_proof::MachineName;
use coppice_worker::Source;
use coppice_worker::link::{Dial, PeerName};
use std::io;
use tokio::sync::mpsc;

use super::{Link, Network, Place, Stream};

/// Who has dialled.
#[derive(Clone, Copy)]
pub(crate) enum Visitor {
    Prover,
    /// A worker that wants a link to its own coordinator.
    Worker(MachineName),
    /// A worker that wants to push and get.
    Peer(PeerName),
}
