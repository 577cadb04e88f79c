//! An entry's name, without Raft's types.

use crate::NodeId;
use crate::raft::{LeaderId, LogId};

/// Names an entry. Of two logs of one cluster, that with the greater end has all that the other
/// knows to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// The term of the leader that made the entry.
    pub term: u64,
    /// That leader.
    pub leader: NodeId,
    /// The entry's place in the log.
    pub index: u64,
}

impl Position {
    pub(crate) fn log_id(self) -> LogId {
        LogId::new(LeaderId { term: self.term, node_id: self.leader }, self.index)
    }
}
