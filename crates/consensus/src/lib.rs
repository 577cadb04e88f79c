//! A replicated log of opaque commands, applied in the same order on every node.
//!
//! An application supplies a [`StateMachine`], a [`Transport`] and a [`Disk`], and gets a
//! [`Replica`]. Any replica takes proposals and serves linearizable reads; which one leads is this
//! crate's business. Underneath is Raft (openraft, over raft-log), and none of its types escape.
//!
//! Raft assumes that a disk never forgets. Ours may come back old or empty, so every start passes
//! the boot [`Gate`], and a cluster exists only because somebody called [`Disk::found`].
//!
//! Time comes from `tokio::time` and chance from [`Config::seed`]. On a [`SimulatedDisk`], a paused
//! clock and one thread, a run repeats exactly.
//!
//! # Where things are
//!
//! - `replica` is the handle, `node` the state that its tasks share, and `lifecycle` their order.
//! - `propose` takes a command to the log and back, and `read` is the barrier. Both gather what is
//!   waiting into *bundles*, with `bundler`. One bundle of commands is one entry of the log.
//! - `censorship` finds out a leader that keeps commands out of the log.
//! - `gate/` is the boot gate, with a model of it for the tests to explore.
//! - `fork/` refuses every message that would replace committed history, and `configuration_check` every
//!   membership that the state machine has not agreed to.
//! - `peers/` is what replicas say to each other, and `membership` changes who they are.
//! - `raft/` fits openraft to those, and to `disk/`.

mod bundle;
mod bundler;
mod censorship;
mod config;
mod configuration;
mod configuration_check;
mod disk;
mod error;
mod fork;
mod gate;
#[cfg(test)]
mod golden;
mod lifecycle;
mod member;
mod membership;
mod node;
mod peers;
mod position;
mod propose;
mod raft;
mod read;
mod replica;
mod state_machine;
mod status;
mod suspects;

pub use bundle::MAX_COMMAND_BYTES;
pub use bundler::Haste;
pub use config::Config;
pub use configuration::Configuration;
pub use disk::{
    Disk, Headroom, SimulatedDisk, SimulatedMemory, WatermarkPlace, allocated_ahead, log_files,
    read_snapshot, sweep_watermarks,
};
pub use error::{BoxError, Fatal, Unavailable};
pub use fork::Fork;
pub use gate::{Footnote, Freshness};
pub use member::{Eras, Member, Members, NodeId};
pub use peers::{Lane, MAX_MESSAGE_BYTES, Transport};
pub use position::Position;
pub use propose::Proposed;
pub use replica::Replica;
pub use state_machine::{
    Committed, LogIndex, Lookout, MembershipCheck, SnapshotCheck, StateMachine,
};
pub use status::{Doubt, Gate, Status};
