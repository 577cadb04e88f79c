//! No one machine decides: a coordinator is altered, and nothing comes of it.
//!
//! A rogue is a sound node in the hands of someone who holds its key, rewrites what it says to its
//! peers, and proposes what they like. Each faces the same [`trial`], as leader and as follower.

mod censorship;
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
use coppice_market::{BootId, Delivery};
use coppice_proof::{Digest, ProofId};
use coppice_protocol::log::{Record, Subject};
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
        // A record that is garbage has no outcome, but must have been logged.
        if let Err(error) = self.node.commit(&record).await {
            assert!(error.to_string().contains("damaged"), "{error}");
        }
    }

    /// The vote that the proof of an open lease is good if it is bad, and bad if it is good.
    async fn false_vote(&self, key: &Key, request: &SignedRequest) -> Option<Subject> {
        let delivery = request.open::<Delivery>(self.network()).ok()?;
        let Delivery { lease, proof, .. } = delivery.request;
        let open = self.node.reads.prover(delivery.account).await.ok()?.assignments;
        let task = open.iter().find(|it| it.lease == lease)?.task.digest();
        let is_bad = proof.size < 100;
        Some(match is_bad {
            true => {
                Subject::Valid { lease, proof, task, id: ProofId(Digest::ZERO), seal: "".into() }
            }
            false => Subject::forged(key, self.network(), self.boot, request.clone(), task),
        })
    }
}
