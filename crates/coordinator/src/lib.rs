//! A coordinator: one of the few nodes that replicate the market and keep its data.
//!
//! [`run`] is the whole program. Inside it is a [`Node`], a plain async API that reaches the world
//! only through its [`Machine`]. The modules are layers, and each uses only those below it:
//!
//! | module | what it does |
//! |---|---|
//! | `server` | sockets, TLS and threads: lets connections in, and prices their calls |
//! | `node` | puts the parts together, starts them and stops them |
//! | `upgrade` | passes the node from one release to the next |
//! | `gateway` | the public API: [`Writes`], [`Reads`], and the provers' [`Work`] |
//! | `chores` | what is done unasked: readings of the clock, hints, comparing digests |
//! | `bridge` | follows the contract of a network that has a bridge |
//! | `membership` | carries out changes of members |
//! | `vetting` | has a majority check an upload's bytes, sync them and sign verdicts |
//! | `arrivals` | remembers which deliveries and give-backs came in time |
//! | `log` | orders requests and verdicts, never the bytes, and recovers their signers |
//! | `replica` | applies them to the market, and tells provers, readers and history |
//! | `strain` | times the queues, and asks for less work when they grow |
//! | `peers` | what coordinators say to each other, and who may say it |
//! | [`storage`] | blobs, history and final proofs, and their repair |
//! | [`machine`] | the network, the disk, the wall clock and the threads, as seams |
//! | `config`, `layout` | the config file, and the version of what is on disk |
//!
//! A write goes straight down: `server`, `gateway`, `vetting`, `log`, `replica`, `storage`.

mod arrivals;
mod bridge;
mod chores;
mod config;
mod gateway;
mod layout;
mod log;
pub mod machine;
mod membership;
mod node;
mod peers;
mod replica;
mod server;
pub mod storage;
mod strain;
mod upgrade;
mod vetting;

pub use chores::Divergence;
pub use config::{Config, ConfigError, HistoryStoreConfig, TlsFiles, sweep_watermarks};
pub use coppice_admission::Limits;
pub use gateway::{Feed, Reads, Work, Writes};
pub use machine::Machine;
pub use membership::{anchor_of_backup, describe_backup};
pub use node::{Node, NodeError, Settings};
pub use replica::Letter;
pub use server::{
    BackupError, BackupFile, INSPECT_COMMAND, Inspection, Manifest, Restore, Revocations, Sheet,
    StoppedNode, back_up, check_is_no_stream, found, rewrite_data_dir, run, saved_anchor,
    serve_connections, set_anchor, stamp_anchor,
};
pub use upgrade::{
    PREVIOUS, Release, Releases, inherited_key, is_followed, mark_as_followed, own_config_file,
    trial_handover, try_migration,
};
