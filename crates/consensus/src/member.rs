//! Who is in the cluster.

use std::collections::BTreeMap;

use derive_more::{Display, From};
use serde::{Deserialize, Serialize};

/// Names a node for the life of the cluster.
#[derive(Clone, Copy, Debug, Default, Display, From, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
#[display("{_0:#x}")]
pub struct NodeId(pub u64);

/// Nodes, each with its [contact](Member::contact).
pub type Members = BTreeMap<NodeId, String>;

/// A node and the way to reach it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Which node.
    pub id: NodeId,
    /// Whatever the transport needs to dial it. Contacts travel with the membership, so a node
    /// can reach members that its state machine has not yet heard of.
    pub contact: String,
}

impl Member {
    pub(crate) fn new(id: NodeId, contact: &str) -> Self {
        Self { id, contact: contact.to_owned() }
    }
}

/// Names one run of a node's process. It is random, since a counter could roll back with the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Boot(pub(crate) u64);
