//! What a replica knows about itself and the cluster.

use std::collections::BTreeSet;
use std::fmt;

use derive_more::Display;

use crate::{LogIndex, Member, Members, NodeId};

/// A replica's own view. It needs no quorum, and may be out of date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// How far the replica is through the boot gate.
    pub gate: Gate,
    /// The leader, if it has been heard from lately.
    pub leader: Option<NodeId>,
    /// Rises with every election.
    pub term: u64,
    /// The members that vote. In the middle of a change, both the old and the new. Behind the
    /// boot gate, this and `learners` are as the disk has them.
    pub voters: Members,
    /// The members on their way in or out, which only receive the log.
    pub learners: Members,
    /// Whether these voters and learners are committed, and no change of voters is half done.
    pub is_settled: bool,
}

impl Status {
    /// Whether a node is a voter or a learner.
    pub fn includes(&self, id: NodeId) -> bool {
        self.contact(id).is_some()
    }

    pub(crate) fn member(&self, id: NodeId) -> Option<Member> {
        self.contact(id).map(|contact| Member::new(id, contact))
    }

    pub(crate) fn contact(&self, id: NodeId) -> Option<&String> {
        self.voters.get(&id).or(self.learners.get(&id))
    }
}

/// An old disk looks like any other, so on every start a replica stays silent until it has learnt
/// what it may have forgotten, or its watermark shows that to be nothing. Until its gate is open it counts as a failed node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Gate {
    /// No leader answers, so every member must, and these have not. The set is empty until the
    /// first round of questions ends.
    WaitingFor(BTreeSet<NodeId>),
    /// Everybody answers, but too few have anything on disk to vouch for the log.
    TooManyEmpty(BTreeSet<NodeId>),
    /// Enough members answer, but too few can tell that the network has not gone on since these disks.
    WaitingForAssurance(Doubt),
    /// The replica is fetching the log up to here.
    CatchingUp(LogIndex),
    /// The replica votes and answers.
    Open,
}

/// Why a replica's disk may be a backup, which the network has left behind.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Doubt {
    #[display("it has not served within the last hour")]
    Expired,
    #[display("its clock is behind the time at which it last served")]
    ClockWentBack,
    #[display("its files are copies")]
    Copy,
    #[display("its disk is older than one that it has served on")]
    Backup,
    #[display("it has rebooted, and its network of one or two may have other members by now")]
    SmallEra,
    #[display("its network was about to grow, and a newcomer does not answer")]
    Growth,
}

impl fmt::Display for Gate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |nodes: &BTreeSet<NodeId>| {
            nodes.iter().map(|node| format!("node {node}")).collect::<Vec<_>>().join(", ")
        };
        match self {
            Self::WaitingFor(nodes) if nodes.is_empty() => write!(f, "asking the other nodes"),
            Self::WaitingFor(nodes) => write!(f, "waiting for a leader, or for {}", list(nodes)),
            // Every newcomer is here for a while, and must not be tempted to found a second cluster.
            Self::TooManyEmpty(nodes) => {
                let advice = "only a brand-new network is founded. If most members have lost their \
                              data for good, restore a backup and run `coppice coordinator \
                              rollback`; see \"Restore\" in the runbook";
                write!(f, "waiting for more members with data (empty: {}); {advice}", list(nodes))
            }
            Self::WaitingForAssurance(doubt) => write!(
                f,
                "waiting for its operator, since {doubt}, and no majority is running. If this is a \
                 backup, let the running members reach it, or give up what came after it with \
                 `coppice coordinator rollback`. If nothing has been acknowledged since this disk, \
                 run `coppice coordinator resume` here"
            ),
            Self::CatchingUp(index) => write!(f, "catching up to entry {index}"),
            Self::Open => write!(f, "open"),
        }
    }
}
