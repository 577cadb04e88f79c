//! No one machine decides: a coordinator is altered, and nothing comes of it.
//!
//! A rogue is a sound node in the hands of someone who holds its key, rewrites what it says to its
//! peers, and proposes what they like. Each faces the same [`trial`], as leader and as follower.

mod false_digests;
mod false_rewinds;
mod false_verdicts;
mod hints;
mod invented_commands;
mod replays;
mod sits_on_proofs;
mod trial;
mod wild_clock;

use std::sync::Arc;

use async_trait::async_trait;
use coppice_coordinator::Node;
use coppice_market::{BootId, LeaseTime, ProofFinding};
use coppice_proof::Digest;
use coppice_protocol::log::{Attestation, Finding, NodeSigned, Record};
use coppice_protocol::{Key, NetworkId, SignedRequest};
use parking_lot::Mutex;

use self::trial::trial;
use crate::network::Tamper;

#[async_trait]
trait Rogue: Tamper {
    fn new(seat: Arc<Seat>) -> Self;

    /// Called many times a second.
    async fn meddle(&self) {}

    /// Whether it lets its node see a client's proof.
    fn takes_proofs(&self) -> bool {
        true
    }
}

/// What a rogue has to work with.
struct Seat {
    node: Arc<Node>,
    key: Key,
    boot: BootId,
    /// Every request that a client has signed, even if it has not been sent yet.
    overheard: Mutex<Vec<SignedRequest>>,
}

impl Seat {
    fn network(&self) -> NetworkId {
        self.node.genesis().id()
    }

    fn overheard(&self) -> Vec<SignedRequest> {
        self.overheard.lock().clone()
    }

    async fn propose(&self, record: Record) {
        self.node.commit(&record).await.unwrap();
    }

    /// Its word, good for ever, that each request's proof has this finding and came far too late.
    fn attestation(&self, findings: &[(SignedRequest, ProofFinding)]) -> Attestation {
        let subject = |(request, finding): &(SignedRequest, ProofFinding)| {
            (Finding::Proof(*finding).subject(Digest::of(&request.payload)), LeaseTime(u64::MAX))
        };
        Attestation {
            coordinator: self.key.address(),
            boot: self.boot,
            expires_at: LeaseTime(u64::MAX),
            subjects: findings.iter().map(subject).collect(),
        }
    }

    fn seal(&self, attestation: Attestation) -> NodeSigned<Attestation> {
        NodeSigned::new(&self.key, self.network(), attestation)
    }
}
