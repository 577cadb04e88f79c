//! The adapters between openraft and this crate's seams.

pub(crate) mod ballot;
pub(crate) mod election;
mod log;
mod machine;
mod network;
mod reprieve;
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

/// Reads Raft's state, unless Raft has stopped. The caller may give up, which `with_raft_state` would log as an error.
pub(crate) async fn read_state<T: Send + 'static>(
    raft: &Raft,
    read: impl FnOnce(&openraft::RaftState<Types>) -> T + Send + 'static,
) -> Option<T> {
    let (sender, answer) = tokio::sync::oneshot::channel();
    raft.external_request(|state| _ = sender.send(read(state))).await.ok()?;
    answer.await.ok()
}
