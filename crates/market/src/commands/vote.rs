//! A coordinator votes on bytes that it has checked and synced. A majority of matching votes decides.

use bytes::Bytes;
use coppice_proof::Digest;

use crate::votes::{ProofVote, Verdict};
use crate::{Market, Receipt, Refusal, Subject, Vote};

/// What a vote came to.
pub(crate) enum Counted {
    /// Nothing but the count has changed, so the scheduler has nothing to do.
    Only,
    /// It has changed a lease or a batch.
    Decisive(Receipt),
}

impl Market {
    pub(crate) fn vote(&mut self, vote: Vote) -> Result<Counted, Refusal> {
        let Vote { coordinator, boot, subject } = vote;
        if !self.membership.is_enrolled(coordinator) {
            return Err(Refusal::NotCoordinator(coordinator));
        }
        let promises_bytes =
            !matches!(subject, Subject::Received { .. } | Subject::Discarded { .. });
        if promises_bytes && !self.clock.is_running(coordinator, boot) {
            return Err(Refusal::StaleBoot);
        }
        let (voter, nothing) = ((coordinator, boot), Bytes::new());
        match subject {
            Subject::Received { lease, proof } => self.count_proof_vote(
                voter,
                lease,
                ProofVote::new(proof, Verdict::Pending),
                nothing,
            ),
            Subject::Discarded { lease, proof } => self.count_proof_vote(
                voter,
                lease,
                ProofVote::new(proof, Verdict::Discarded),
                nothing,
            ),
            Subject::Valid { lease, proof, task, id, seal } => {
                let digest = if seal.is_empty() { Digest::ZERO } else { Digest::of(&seal) };
                let vote = ProofVote::new(proof, Verdict::Valid { task, id, seal: digest });
                self.count_proof_vote(voter, lease, vote, seal)
            }
            Subject::Forged { delivery, task, attestation } => {
                self.preview_delivery(&delivery)?;
                let vote = ProofVote {
                    proof: delivery.request.proof,
                    verdict: Verdict::Forged { task, request: delivery.digest },
                    attestation: Some(Box::new(attestation)),
                };
                self.count_proof_vote(voter, delivery.request.lease, vote, delivery.envelope)
            }
            Subject::Witness { job, witness } => self.count_witness_vote(voter, job, witness),
            Subject::InputsMissing { job } => Ok(self.count_vote_on_inputs(voter, job)),
            Subject::Program { rollup, expires_at } => {
                self.count_program_vote(voter, rollup, expires_at)
            }
            Subject::Batch { submission, finding, expires_at } => {
                self.count_batch_vote(voter, *submission, *finding, expires_at)
            }
        }
    }
}
