//! What the coordinators' receipts and votes do to one lease.

use bytes::Bytes;
use coppice_proof::Address;

use super::{Lease, Phase};
use crate::clock::Clock;
use crate::votes::{ProofVote, Verdict};
use crate::{Blob, BootId, LeaseId, Refusal};

impl Lease {
    /// Refuses a proof unless the lease is waiting for one, and its size is within the `limit`.
    pub(crate) fn check_takes(&self, id: LeaseId, proof: Blob, limit: u64) -> Result<(), Refusal> {
        match self.phase {
            Phase::Offered | Phase::Lapsed => Err(Refusal::NotClaimed(id)),
            Phase::GivenBack { .. } => Err(Refusal::GivenBack(id)),
            _ if proof.size > limit => Err(Refusal::TooLarge { size: proof.size, limit }),
            Phase::Held(_) | Phase::Expired(_) | Phase::Delivered { .. } | Phase::Stuck { .. } => {
                Ok(())
            }
        }
    }

    /// Tells of any member whether it agrees with `voter`'s new `vote`.
    pub(crate) fn agreement(
        &self,
        voter: Address,
        vote: &ProofVote,
        clock: &Clock,
    ) -> impl Fn(Address) -> bool + Copy {
        move |member| member == voter || self.votes.has(member, clock, |it| it.matches(vote))
    }

    /// The attestations of those who agree with `voter`'s new `vote`, and its own.
    pub(crate) fn attestations(
        &self,
        voter: Address,
        vote: &ProofVote,
        clock: &Clock,
    ) -> Vec<Bytes> {
        let others = self.votes.live(clock, |it| it.matches(vote)).filter(|it| it.0 != voter);
        let votes = others.map(|(_, vote)| vote).chain([vote]);
        votes.filter_map(|vote| vote.attestation.as_deref().cloned()).collect()
    }

    /// Keeps a receipt, or a vote that is short of a majority. Returns the phase that the lease
    /// must enter, if a majority now has that proof.
    pub(crate) fn keep_vote(
        &mut self,
        voter: (Address, BootId),
        vote: ProofVote,
        clock: &Clock,
    ) -> Option<Phase> {
        let proof = vote.proof;
        if vote.verdict != Verdict::Pending || !self.votes.has_received(voter.0, proof) {
            self.votes.add(voter, vote, clock, ProofVote::replaces);
        }
        let (Phase::Held(term) | Phase::Expired(term)) = self.phase else { return None };
        let (at, has_slot) = (clock.lease_time(), self.phase.takes_a_slot());
        let is_delivered = clock.quorum().is_met(|member| self.votes.has_received(member, proof));
        is_delivered.then_some(Phase::Delivered { term, at, has_slot })
    }
}
