//! The adapters between openraft and this crate's seams, and the settings that it runs with.

mod log;
mod machine;
mod network;
mod snapshots;
#[cfg(test)]
mod storage_suite;
pub(crate) mod transfer;

use std::sync::Arc;

use openraft::SnapshotPolicy;
use openraft::impls::TokioRuntime;
use openraft::type_config::alias;
use openraft_rt::deterministic_rng::DeterministicRng;

pub(crate) use self::log::Log;
pub(crate) use self::machine::Machine;
pub(crate) use self::snapshots::{SnapshotData, Snapshots};
use crate::node::Node;
use crate::propose::Bundle;
use crate::timeouts::{HEARTBEAT_INTERVAL, QUORUM_TIMEOUT};
use crate::{Fatal, NodeId};

/// Tokio, with election timeouts drawn from a seed.
pub(crate) type Runtime = DeterministicRng<TokioRuntime>;

openraft::declare_raft_types!(
    pub(crate) Types: D = Bundle, R = (), NodeId = NodeId, Node = String, AsyncRuntime = Runtime
);

pub(crate) type Raft = openraft::Raft<Types, Machine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, SnapshotData>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;

/// Roughly what an entry costs to store, send and replay, in bytes.
pub(crate) fn weigh(entry: &Entry) -> usize {
    const ENTRY_OVERHEAD: usize = 128;
    match &entry.payload {
        openraft::EntryPayload::Normal(bundle) => ENTRY_OVERHEAD + bundle.weight(),
        _ => ENTRY_OVERHEAD,
    }
}

/// Starts Raft as a follower that campaigns only when [`crate::election`] tells it to.
pub(crate) async fn start(node: &Node, machine: Machine) -> Result<Raft, Fatal> {
    let settings = settings().validate().map_err(|error| Fatal::Raft(error.to_string()))?;
    let network = network::Network {
        peers: node.peers.clone(),
        election: node.election.clone(),
        lineage: node.lineage.clone(),
    };
    let raft = Raft::new(node.config.id, Arc::new(settings), network, node.log.clone(), machine);
    raft.await.map_err(|error| Fatal::Raft(error.to_string()))
}

fn settings() -> openraft::Config {
    let quorum_timeout = QUORUM_TIMEOUT.as_millis() as u64;
    openraft::Config {
        heartbeat_interval: HEARTBEAT_INTERVAL.as_millis() as u64,
        // The greater is the leader's lease on writes. A hand-over has a time between the two.
        election_timeout_min: quorum_timeout / 2,
        election_timeout_max: quorum_timeout,
        // These three are the boot gate's. Without it, the first would lose data.
        allow_log_reversion: Some(true),
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Snapshots and purges are triggered by size instead.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        // Each piece of a snapshot has a time limit of its own.
        install_snapshot_timeout: 3_600_000,
        max_payload_entries: 4096,
        backoff: Some("10ms 20ms ...160ms".into()),
        ..openraft::Config::default()
    }
}
