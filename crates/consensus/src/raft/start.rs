//! Starting openraft, and the settings that it runs with.

use openraft::SnapshotPolicy;
use std::sync::Arc;

use super::machine::Machine;
use super::{Raft, network};
use crate::node::Node;
use crate::{Config, Fatal};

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
        snapshots: node.snapshots.clone(),
        silent: Arc::default(),
        failures: Arc::default(),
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
