//! The [complaints](super::complaints) that this node has of leaders.

use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

use super::refusal::{Answer, Refusal};
use crate::raft::LeaderId;
use crate::{Lane, NodeId};

/// How long a leader that was shunned is barred, and one that censored is complained of.
const REMEMBERED_FOR: Duration = Duration::from_mins(1);

#[derive(Default)]
pub(crate) struct Complaints(pub(super) Mutex<Ledger>);

#[derive(Default)]
pub(super) struct Ledger {
    /// The lanes in which a leader answers no ping.
    pub(super) deaf: BTreeMap<Lane, LeaderId>,
    /// When each node last failed a trial here. A new term does not clear it, since a leader can
    /// have one whenever it likes.
    pub(super) censors: BTreeMap<NodeId, Instant>,
    /// The leader of whom a majority complained, when they were last asked.
    pub(super) shunned: Option<LeaderId>,
    /// When each node was last shunned.
    pub(super) barred: BTreeMap<NodeId, Instant>,
}

pub(super) fn is_recent(when: Option<&Instant>) -> bool {
    when.is_some_and(|when| when.elapsed() < REMEMBERED_FOR)
}

impl Complaints {
    pub(crate) fn are_of(&self, leader: LeaderId) -> bool {
        let ledger = self.0.lock();
        ledger.deaf.values().any(|deaf| *deaf == leader)
            || is_recent(ledger.censors.get(&leader.node_id))
    }

    pub(crate) fn is_unanswered_in(&self, lane: Lane) -> bool {
        self.0.lock().deaf.contains_key(&lane)
    }

    pub(crate) fn accuse_of_censoring(&self, leader: NodeId) {
        self.0.lock().censors.insert(leader, Instant::now());
    }

    /// Refuses a leader of whom a majority complains.
    pub(crate) fn check_leader(&self, leader: LeaderId) -> Answer<()> {
        let is_shunned = self.0.lock().shunned == Some(leader);
        if is_shunned { Err(Refusal::Shunned) } else { Ok(()) }
    }
}
