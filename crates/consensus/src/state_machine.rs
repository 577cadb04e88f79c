//! What the application does with the log.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use derive_more::Display;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::{BoxError, Configuration, NodeId};

/// A place in the log. Entry 0 founds the cluster and never holds commands.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord)]
#[derive(Serialize, Deserialize)]
pub struct LogIndex(pub u64);

/// A committed entry of the log.
#[derive(Clone, Debug)]
pub struct Committed {
    /// Indexes rise, with gaps where Raft keeps entries of its own.
    pub index: LogIndex,
    /// The node at which the commands were proposed.
    pub origin: NodeId,
    /// The commands, in order.
    pub commands: Vec<Bytes>,
}

/// Sees entries as they are written here, before they are committed, which they may never be.
pub trait Lookout: Send + Sync {
    /// It runs on Raft's own task, so it should only set work going elsewhere.
    fn sight(&self, index: LogIndex, commands: &[Bytes]);
}

/// Judges a membership from a leader, before it enters the log.
pub trait MembershipCheck: Send + Sync {
    /// Whether the entries applied so far agree to `configuration`. Once true it must stay true, and it must
    /// be true on the leader before [`change_members`](crate::Replica::change_members) is called.
    fn allows(&self, configuration: &Configuration) -> bool;
}

/// Judges a snapshot from a peer, before it replaces anything.
#[async_trait]
pub trait SnapshotCheck: Send + Sync {
    /// Whether further entries could turn the present state into `state`. An error means that it
    /// cannot be read, or has not agreed to the `configuration` that comes with it. The replica refuses the
    /// snapshot in each case, and carries on.
    async fn continues(&self, state: Bytes, configuration: Configuration)
    -> Result<bool, BoxError>;
}

/// A deterministic function of the log. Any error that it returns stops the replica.
///
/// The machine lives in memory. After a restart it is given the last snapshot, if there is one,
/// and then every later entry again, so what it writes elsewhere must bear being written twice.
#[async_trait]
pub trait StateMachine: Send + Sync + 'static {
    /// What a command's proposer is told. It never leaves the process.
    type Response: Send + 'static;

    /// What gets a head start on entries.
    fn lookouts(&self) -> Vec<Arc<dyn Lookout>> {
        Vec::new()
    }

    /// What judges the memberships in leaders' appends, if anything does.
    fn membership_check(&self) -> Option<Arc<dyn MembershipCheck>> {
        None
    }

    /// What judges the state in peers' snapshots, if anything does.
    fn snapshot_check(&self) -> Option<Arc<dyn SnapshotCheck>> {
        None
    }

    /// Applies the entries and returns one response for each of their commands, in order.
    /// Readers must be able to see the effects by the time this returns.
    async fn apply(&mut self, entries: Vec<Committed>) -> Result<Vec<Self::Response>, BoxError>;

    /// Whether a snapshot may stand for the entries so far. Until one may, the log keeps them.
    fn can_capture(&self) -> bool {
        true
    }

    /// Captures the present state, quickly: nothing is applied meanwhile.
    ///
    /// The future runs beside later calls to `apply`. It serialises what was captured, and first
    /// makes durable whatever else the entries so far have produced: once it returns, they may be
    /// dropped from the log.
    fn capture(&mut self) -> BoxFuture<'static, Result<Bytes, BoxError>>;

    /// Replaces the state with one that some replica captured after applying `index`.
    async fn install(&mut self, index: LogIndex, state: Bytes) -> Result<(), BoxError>;
}
