//! The adapters between openraft and this crate's seams, and the settings that it runs with.

pub(crate) mod ballot;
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
use crate::peers::wire;
use crate::propose::{Bundle, MAX_BUNDLE_WEIGHT};
use crate::{Config, Fatal, NodeId};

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

/// More than an entry's ids and lengths take.
const ENTRY_OVERHEAD: usize = 128;
/// No heavier entry gets into any log, since it could be neither sent on nor read back.
pub(crate) const MAX_ENTRY_WEIGHT: usize = ENTRY_OVERHEAD + MAX_BUNDLE_WEIGHT;

/// What an entry costs to store, send and replay, in bytes. Its encoding is no longer.
pub(crate) fn weigh(entry: &Entry) -> usize {
    ENTRY_OVERHEAD
        + match &entry.payload {
            openraft::EntryPayload::Normal(bundle) => bundle.weight(),
            openraft::EntryPayload::Membership(members) => wire::encode(members).len(),
            openraft::EntryPayload::Blank => 0,
        }
}

/// Starts Raft as a follower that will not campaign until the boot gate lets it.
pub(crate) async fn start(node: &Node, machine: Machine) -> Result<Raft, Fatal> {
    let settings =
        settings(&node.config).validate().map_err(|error| Fatal::Raft(error.to_string()))?;
    let network = network::Network {
        peers: node.peers.clone(),
        terms: node.terms.clone(),
        truce: node.truce.clone(),
        seen_votes: node.seen_votes.clone(),
        lineage: node.lineage.clone(),
        status: node.status.subscribe(),
        silent: Arc::default(),
    };
    let raft = Raft::new(node.config.id, Arc::new(settings), network, node.log.clone(), machine);
    raft.await.map_err(|error| Fatal::Raft(error.to_string()))
}

fn settings(config: &Config) -> openraft::Config {
    let timeout = config.election_timeout.as_millis() as u64;
    openraft::Config {
        heartbeat_interval: config.heartbeat_interval().as_millis() as u64,
        election_timeout_min: timeout,
        election_timeout_max: timeout * 2,
        // A node that was cut off must not depose a healthy leader when it returns.
        enable_pre_vote: Some(true),
        // A leader that has lost its majority must not keep a minority from voting for another.
        quorum_loss_probe_interval: Some(timeout * 4),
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
