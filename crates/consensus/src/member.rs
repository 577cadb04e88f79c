//! Who is in the cluster.

use std::collections::{BTreeMap, BTreeSet};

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
    /// can reach members that its state machine has not yet heard of. This one may be older than
    /// the member's last move, so the transport must not let it displace what it knows.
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

/// The changes of members that cannot be given up, as the application knows them apart from this node's disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Eras {
    /// The members after the last of them, which may not be complete yet.
    pub present: Members,
    /// The members before each change.
    pub earlier: Vec<BTreeSet<NodeId>>,
    /// Those whom a committed membership has dropped, and who never come back.
    pub removed: BTreeSet<NodeId>,
}

/// What the log says of one member. Raft carries it as text, which it does not read.
#[derive(Clone, Copy)]
pub(crate) struct Seat<'a> {
    pub(crate) contact: &'a str,
    /// It is a newcomer that is not yet next to vote. No leader makes it a voter before it has
    /// committed a membership without this mark.
    pub(crate) is_learning: bool,
}

impl<'a> Seat<'a> {
    const LEARNING: &'static str = "learning ";

    pub(crate) fn read(text: &'a str) -> Self {
        let learner = text.strip_prefix(Self::LEARNING);
        Self { contact: learner.unwrap_or(text), is_learning: learner.is_some() }
    }

    pub(crate) fn write(self) -> String {
        [if self.is_learning { Self::LEARNING } else { "" }, self.contact].concat()
    }
}
