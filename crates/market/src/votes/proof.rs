//! What members have said of the proofs of one lease.

use bytes::Bytes;
use coppice_proof::{Address, Digest, ProofId};
use serde::{Deserialize, Serialize};

use super::Votes;
use crate::clock::Clock;
use crate::{Blob, Delivery, Signed};

/// A member has received a proof, and may have checked it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProofVote {
    pub proof: Blob,
    pub verdict: Verdict,
    /// The member's signed accusation, if its verdict is that the proof is forged.
    pub attestation: Option<Box<Bytes>>,
}

/// What a member found. Two votes match if their proofs and their verdicts are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// Nothing yet: this is a receipt.
    Pending,
    /// The seal is kept as a digest, so that a vote has a fixed size. The deciding vote brings it.
    Valid { task: Digest, id: ProofId, seal: Digest },
    /// An attestation covers one signed request, and a prover can sign one proof in several ways.
    Forged { task: Digest, request: Digest },
    /// Forged, and not kept.
    Discarded,
}

impl Verdict {
    /// The digest of the task that was checked, if the member has the bytes. Only then does it count.
    pub(crate) fn task(self) -> Option<Digest> {
        match self {
            Verdict::Valid { task, .. } | Verdict::Forged { task, .. } => Some(task),
            Verdict::Pending | Verdict::Discarded => None,
        }
    }
}

impl ProofVote {
    pub(crate) fn new(proof: Blob, verdict: Verdict) -> ProofVote {
        ProofVote { proof, verdict, attestation: None }
    }

    pub(crate) fn matches(&self, other: &ProofVote) -> bool {
        (self.proof, self.verdict) == (other.proof, other.verdict)
    }

    /// A vote implies a receipt, so it takes the place of one.
    pub(crate) fn replaces(&self, older: &ProofVote) -> bool {
        self.matches(older) || (self.proof == older.proof && older.verdict == Verdict::Pending)
    }
}

/// How far the coordinators have come with one delivery.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeliveryProgress {
    /// The members that have received its proof, in any boot.
    pub received: Vec<Address>,
    /// The members whose vote on it counts.
    pub voted: Vec<Address>,
}

impl Votes<ProofVote> {
    pub(crate) fn has_received(&self, member: Address, proof: Blob) -> bool {
        self.all().any(|(voter, vote)| voter == member && vote.proof == proof)
    }

    /// Whether `member` has received a proof that it has not found to be forged.
    pub(crate) fn may_hold_valid_proof(&self, member: Address) -> bool {
        let is_forged =
            |vote: &ProofVote| matches!(vote.verdict, Verdict::Forged { .. } | Verdict::Discarded);
        self.all().any(|(voter, vote)| voter == member && !is_forged(vote))
    }

    pub(crate) fn progress(&self, delivery: &Signed<Delivery>, clock: &Clock) -> DeliveryProgress {
        let proof = delivery.request.proof;
        let is_on_it = |vote: &ProofVote| match vote.verdict {
            Verdict::Valid { .. } => vote.proof == proof,
            Verdict::Forged { request, .. } => request == delivery.digest,
            Verdict::Pending | Verdict::Discarded => false,
        };
        let mut received = Vec::from_iter(clock.quorum().members());
        received.retain(|&member| self.has_received(member, proof));
        let mut voted = received.clone();
        voted.retain(|&member| self.has(member, clock, is_on_it));
        DeliveryProgress { received, voted }
    }
}
