//! The forks that this node has lately refused.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::peers::refusal::{Answer, Refusal};
use crate::{LogIndex, NodeId};

/// How long a fork is reported after its last message: long enough for an alert to reach a person.
const REPORTED_FOR: Duration = Duration::from_mins(10);
/// How long its sender is neither followed nor voted for. Its heartbeats may show no contradiction,
/// and would keep the others from electing a leader. A fork that goes on renews this.
const SHUT_OUT_FOR: Duration = Duration::from_secs(10);
const _: () = assert!(SHUT_OUT_FOR.as_secs() <= REPORTED_FOR.as_secs());

/// A peer's history that contradicts what this node knows to be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    /// Who sent it. Either node may be the one that is wrong.
    pub peer: NodeId,
    /// The two histories differ at this entry, if not before.
    pub index: LogIndex,
}

/// At most one for each peer that the transport admits.
#[derive(Default)]
pub(crate) struct Forks(Mutex<BTreeMap<NodeId, (LogIndex, Instant)>>);

impl Forks {
    pub(super) fn refuse(&self, peer: NodeId, index: u64, carrier: &str) -> Refusal {
        let before = self.0.lock().insert(peer, (LogIndex(index), Instant::now()));
        if before.is_none_or(|(_, at)| at.elapsed() >= SHUT_OUT_FOR) {
            tracing::error!(
                %peer, index,
                "refused a fork: a peer's {carrier} contradicts committed history. This node keeps \
                 its own; see \"A fork is reported\" in the runbook"
            );
        }
        Refusal::Fork
    }

    /// Refuses a peer that has just sent a fork.
    pub(super) fn check(&self, peer: NodeId) -> Answer<()> {
        let is_shut_out = self.0.lock().get(&peer).is_some_and(|it| it.1.elapsed() < SHUT_OUT_FOR);
        if is_shut_out { Err(Refusal::Fork) } else { Ok(()) }
    }

    pub(crate) fn recent(&self) -> Vec<Fork> {
        let mut forks = self.0.lock();
        forks.retain(|_, (_, at)| at.elapsed() < REPORTED_FOR);
        forks.iter().map(|(&peer, &(index, _))| Fork { peer, index }).collect()
    }
}
