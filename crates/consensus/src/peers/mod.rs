//! How replicas reach each other.
//!
//! A request is encoded by `wire`, carried by the application's [`Transport`] and answered by
//! `serve`. `leader` repeats one until whoever leads has answered it. `terms` says whose terms count,
//! `failover` replaces a leader that is dead, and `complaints` one that cannot be reached.

pub(crate) mod codec;
pub(crate) mod complaint_ledger;
pub(crate) mod complaints;
pub(crate) mod failover;
pub(crate) mod leader;
pub(crate) mod refusal;
pub(crate) mod serve;
pub(crate) mod terms;
pub(crate) mod view;
pub(crate) mod wire;

use std::collections::BTreeSet;
use std::io;

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Doubt, Eras, Freshness, Member, Members, NodeId};

/// No request or response is larger than this. One that is, is refused unread.
pub const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// Traffic in one lane should not queue behind traffic in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Small and urgent: heartbeats, votes and read barriers.
    Control,
    /// Commands on their way to the leader, and entries on their way from it.
    Log,
    /// Pieces of snapshots.
    Snapshot,
}

/// Carries a request to [`Replica::handle`](crate::Replica::handle) on a peer, and its response back.
///
/// Many calls to one peer run at once, and a slow one must not hold up the rest. Requests may be
/// lost, delayed, repeated or reordered, but a response must belong to the call that gets it.
/// The transport vouches for who is at each end. The caller sets its own time limit, and drops
/// the future when that passes.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Sends one request and waits for its response.
    async fn call(&self, to: &Member, lane: Lane, request: Bytes) -> io::Result<Bytes>;

    /// Whether a call fails by itself soon after its line falls silent, and so is never just lost.
    /// Entries and snapshots are then given the time that their bytes take on the thinnest line.
    fn notices_silence(&self) -> bool {
        false
    }

    /// While the transport cannot tell members from keys that were removed, the nodes whose word
    /// it waits for. The boot gate believes nobody until this is `None`. A node `counts_itself`
    /// only where the gate, too, settles for a majority that includes it.
    fn unconfirmed(&self, _counts_itself: bool) -> Option<BTreeSet<NodeId>> {
        None
    }

    /// The changes of members that the transport knows to be final. The boot gate does not go
    /// by a disk from before the last of them, and does not wait for those whom they removed.
    fn eras(&self) -> Eras {
        Eras::default()
    }

    /// Whether `peer` is known to be a voter, whatever this node's log says. A log that is behind
    /// may not name the leader, and only the leader can bring it up to date. A transport that knows
    /// nothing of the members has to trust every peer.
    fn is_voter(&self, _peer: NodeId) -> bool {
        true
    }

    /// Whether members that every disk in reach has forgotten have had time to call. Until then the
    /// boot gate opens only by a leader, whose majority has been listening for longer.
    fn has_listened(&self) -> bool {
        true
    }

    /// Whether the transport has had its own answers from these `nodes`, which have answered the boot gate.
    /// Any of them may know why this start [needs an assurance](Self::doubt).
    fn has_asked(&self, _nodes: &BTreeSet<NodeId>) -> bool {
        true
    }

    /// Why the network may have gone on since a disk of this `freshness`, for all that the transport knows.
    /// The boot gate then wants an assurance.
    fn doubt(&self, _freshness: Freshness) -> Option<Doubt> {
        None
    }

    /// False while the transport has proof of a change of members that this node's log lacks.
    /// The node then votes and takes entries, but does not campaign, and its boot gate does not open.
    fn may_lead(&self) -> bool {
        true
    }

    /// From now on `members` must be able to call this node, though its log may not name them. They
    /// take the place of any who were admitted before.
    fn take_calls_from(&self, _members: &Members) {}

    /// Signs a statement of this node's, which others may pass on. The same statement must always
    /// get the same signature, since the replica derives a secret from one.
    fn sign(&self, _statement: &[u8]) -> Bytes {
        Bytes::new()
    }

    /// Whether `signature` is what [`sign`](Self::sign) gave on the node `signer`. A transport that
    /// has no keys has to trust every peer.
    fn has_signed(&self, _signer: NodeId, _statement: &[u8], signature: &[u8]) -> bool {
        signature.is_empty()
    }
}
