//! The seams through which a [`crate::Node`] touches the world.
//!
//! Nothing above them opens a socket or a file, starts a thread, reads the time of day or draws a
//! random number, so whole coordinators can run in a seeded simulation.

mod anchor_store;
pub mod disk;
mod ethereum;
mod network;
mod tasks;
mod wall_clock;

use std::sync::Arc;

use coppice_market::BootId;
use tokio::runtime::Handle;

pub use self::anchor_store::{AnchorStore, MemoryAnchors, Stamp};
pub use self::disk::Disk;
pub use self::ethereum::Ethereum;
pub use self::network::{Lane, Network, Unreachable};
pub(crate) use self::tasks::Tasks;
pub(crate) use self::wall_clock::SystemClock;
pub use self::wall_clock::WallClock;
pub use coppice_worker::Backends;
pub use coppice_worker::ThreadPool;

/// All that one start of a node is given to work with.
pub struct Machine {
    /// Drawn at random for this start.
    pub boot: BootId,
    /// Reaches the other coordinators.
    pub network: Arc<dyn Network>,
    /// Holds the log and its snapshots.
    pub log_disk: coppice_consensus::Disk,
    /// Holds blobs and history.
    pub disk: Disk,
    /// Holds the trust anchor, apart from both.
    pub anchor: Arc<dyn AnchorStore>,
    /// Reads the bridge's contract. A network that has one needs it.
    pub ethereum: Option<Arc<dyn Ethereum>>,
    /// Tells the time of day.
    pub wall_clock: Arc<dyn WallClock>,
    /// Vets, stores and repairs. The runtime that starts the node is left to the log and the clock,
    /// so that a backlog of proofs never makes a healthy coordinator look dead.
    pub heavy_runtime: Handle,
    /// Recovers the signers in the log.
    pub log_pool: ThreadPool,
    /// Hashes uploads. The time at which a proof counts as received must not wait behind a backlog
    /// of checks.
    pub quick_pool: ThreadPool,
    /// Checks batches and proofs.
    pub check_pool: ThreadPool,
    /// Checks those of the proof systems that are separate programs.
    pub backends: Backends,
}
