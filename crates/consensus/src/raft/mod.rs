//! The adapters between openraft and this crate's seams.

pub(crate) mod ballot;
pub(crate) mod election;
mod log;
mod machine;
mod network;
mod snapshots;
pub(crate) mod start;
#[cfg(test)]
mod storage_suite;
pub(crate) mod transfer;
mod types;

use openraft::type_config::alias;

pub(crate) use self::log::Log;
pub(crate) use self::machine::Machine;
pub(crate) use self::snapshots::{SnapshotData, Snapshots};
pub(crate) use self::types::{
    Entry, LeaderId, LogId, MAX_ENTRY_WEIGHT, Runtime, SnapshotMeta, StoredMembership, Types, Vote,
    weigh,
};

pub(crate) type Raft = openraft::Raft<Types, Machine>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, SnapshotData>;
