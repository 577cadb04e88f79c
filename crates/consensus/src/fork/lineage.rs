//! Which leader wrote each applied entry. It outlives the entries themselves, in snapshots.
//!
//! Two logs with the same id at one index are the same up to there (Raft's Log Matching Property).
//! So this small table is enough to compare two histories. Kafka's leader epoch cache is the same idea.

use serde::{Deserialize, Serialize};

use crate::raft::LogId;

/// A lineage travels with every request for a vote, at about 15 bytes for each leader. A node that
/// has missed more elections than this cannot compare a snapshot's lineage with its own.
const MAX_LEADERS: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// The first entry of each of the latest leaders.
    firsts: Vec<LogId>,
    last: Option<LogId>,
}

impl Lineage {
    pub(crate) fn push(&mut self, entry: LogId) {
        if self.last.is_none_or(|last| last.leader_id != entry.leader_id) {
            if self.firsts.len() == MAX_LEADERS {
                self.firsts.remove(0);
            }
            self.firsts.push(entry);
        }
        self.last = Some(entry);
    }

    pub(crate) fn last(&self) -> Option<LogId> {
        self.last
    }

    /// The id of the entry at `index`, unless that is not applied or is too long ago.
    pub(super) fn id_at(&self, index: u64) -> Option<LogId> {
        self.last.filter(|last| index <= last.index)?;
        let first = self.firsts.iter().rfind(|first| first.index <= index)?;
        Some(LogId::new(first.leader_id, index))
    }

    /// Whether another entry is known to have been applied in the place of `entry`.
    pub(crate) fn contradicts(&self, entry: LogId) -> bool {
        self.id_at(entry.index).is_some_and(|applied| applied != entry)
    }

    /// Whether `push` could have made it. A peer's is checked before it is used.
    pub(super) fn is_well_formed(&self) -> bool {
        let rises =
            |one: &LogId, next: &LogId| one.leader_id < next.leader_id && one.index < next.index;
        let is_complete = self.firsts.first().is_none_or(|first| first.index == 0);
        self.firsts.is_sorted_by(rises)
            && (self.firsts.len() == MAX_LEADERS || is_complete && self.firsts.len() < MAX_LEADERS)
            && self.firsts.last().map(|first| first.leader_id)
                == self.last.map(|last| last.leader_id)
            && self.firsts.last() <= self.last.as_ref()
    }
}
