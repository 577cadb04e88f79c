//! The order of the promises of a node, by which [observations](super::observations) show a restore.

use serde::{Deserialize, Serialize};

use super::{Floor, Incarnation};
use crate::raft::{LeaderId, LogId};

/// How far one incarnation of a node has come in its promises. Moments are ordered as they happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Moment {
    incarnation: Incarnation,
    vote: Option<LeaderId>,
    /// The last synced entry, if it is from the leader that has the vote. That leader may truncate
    /// an earlier leader's entries, and commits none of those except by one of its own.
    entry: Option<LogId>,
}

impl Moment {
    pub(super) fn new(incarnation: Incarnation, Floor { vote, log }: Floor) -> Self {
        Self { incarnation, vote, entry: log.filter(|last| Some(last.leader_id) >= vote) }
    }

    /// Whether a node that is at this moment has forgotten the `sighted` one.
    pub(super) fn has_forgotten(self, sighted: Self) -> bool {
        self.incarnation == sighted.incarnation && self < sighted
    }

    /// Whether a disk that is at this moment lacks promises of the `sighted` one, of any incarnation.
    pub(super) fn is_behind(self, sighted: Self) -> bool {
        (self.vote, self.entry) < (sighted.vote, sighted.entry)
    }
}
