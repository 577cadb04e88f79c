//! A give-back that no majority has *cleared*: said that it holds no proof of the lease that may be forged.
//!
//! Its gateway may be a forger's friend, or the other coordinators may only be slow. So the give-back
//! applies, and its job goes on at once. But its lease stays open, with its bond, for a forgery's verdicts.

use coppice_proof::{Address, Digest};
use coppice_scheduler::{Ending, LeaseEvent};
use serde::{Deserialize, Serialize};

use super::Phase;
use crate::{
    GiveBack, LeaseId, LeaseTime, Market, Preview, Receipt, Refusal, RequestReceipt, Signed,
};

/// A coordinator's signed word that it clears a give-back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClearanceVote {
    /// Who signed.
    pub coordinator: Address,
    /// The give-back's [digest](Signed::digest).
    pub request: Digest,
    /// It starts no check under the lease until then. So a vote cannot be saved up for a later forgery.
    pub expires_at: LeaseTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uncleared {
    given_back_at: LeaseTime,
    /// Whether the lease would have ended by now, so that only a forgery can cost it anything.
    pub is_free: bool,
}

impl Market {
    pub(crate) fn give_back_with_votes(
        &mut self,
        signed: Signed<GiveBack>,
        votes: &[ClearanceVote],
    ) -> Result<Receipt, Refusal> {
        let now = self.clock.lease_time();
        let live = || votes.iter().filter(|it| it.request == signed.digest && now < it.expires_at);
        let is_cleared = self.clock.quorum().is_met(|by| live().any(|it| it.coordinator == by));
        if !is_cleared && self.preview_give_back(&signed)? == Preview::Vet(()) {
            let lease = self.rollups.lease_mut(signed.request.lease);
            lease.uncleared =
                lease.phase.term().map(|_| Uncleared { given_back_at: now, is_free: false });
        }
        self.give_back(signed)
    }

    /// Keeps a lease open whose give-back has turned out to be free, if a forgery may yet come to light.
    /// Returns whether it did. Any proof under a check has a receipt within `slash_delay`.
    pub(crate) fn keep_for_verdicts(&mut self, id: LeaseId) -> bool {
        let lease = self.rollups.lease_mut(id);
        let Some((uncleared, term)) = lease.uncleared.as_mut().zip(lease.phase.term()) else {
            return false;
        };
        let mut wait = self.rules.slash_delay;
        if lease.receipts.mention_a_delivery() {
            let renewed_after = lease.receipts.renewed_at - uncleared.given_back_at;
            wait = (renewed_after + RequestReceipt::LIFETIME).min(self.rules.longest_slash_delay());
        }
        let until = uncleared.given_back_at + wait;
        let is_kept = self.clock.lease_time() < until;
        if is_kept {
            uncleared.is_free = true;
            self.enter_phase(id, Phase::GivenBack { term, void_at: Some(until) });
            self.scheduler.lease_changed(id, LeaseEvent::Ended(Ending::Excused));
        }
        is_kept
    }
}
