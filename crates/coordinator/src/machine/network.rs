//! How one coordinator reaches another.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_proof::Address;
use coppice_worker::Transport;

/// A class of traffic. Messages in one lane never wait behind those in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Votes, heartbeats and other small things that must never be late.
    Control,
    /// Records on their way to the leader, and entries on their way from it.
    Log,
    /// Proofs on their way to be vetted.
    Proofs,
    /// Batches, snapshots and repair.
    Bulk,
}

/// No answer came. The peer may or may not have acted on the message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the peer did not answer: {0}")]
pub struct Unreachable(pub String);

/// Carries a message to a peer's [`crate::Node::answer_peer`], and the answer back.
///
/// It vouches for who is at each end. A call may take for ever, so every caller sets its own limit.
#[async_trait]
pub trait Network: Send + Sync {
    /// Sends `message` at most once.
    async fn call(&self, peer: Address, lane: Lane, message: Bytes) -> Result<Bytes, Unreachable>;

    /// Sends a `message` that gets no answer, to a peer that may take no call from this key.
    async fn introduce(&self, peer: Address, message: Bytes) {
        let _ = self.call(peer, Lane::Control, message).await;
    }

    /// Whether a call fails by itself soon after its line falls silent, and so is never just lost.
    fn notices_silence(&self) -> bool {
        false
    }

    /// From now on takes each connection that carries proofs, batches or entries through slow start, before they need it.
    fn keep_warm(&self) {}

    /// How many unsent bytes keep a lane full, if this network drops each message once it is sent.
    fn unsent_limit(&self) -> Option<u32> {
        None
    }

    /// How the built-in worker reaches remote workers, if it can.
    fn transport(&self) -> Option<Arc<dyn Transport>> {
        None
    }

    /// Learns each `host:port` at which a peer may be, best first, in place of those given before.
    /// A network without sockets has no use for them.
    fn locate(&self, _peer: Address, _places: Vec<String>) {}

    /// The one of those places at which the peer last proved its key.
    fn answered_at(&self, _peer: Address) -> Option<String> {
        None
    }

    /// The coordinators that this one was told of besides those of its trust anchor.
    fn introductions(&self) -> BTreeMap<Address, String> {
        BTreeMap::new()
    }
}
