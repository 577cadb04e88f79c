//! A give-back that no majority has *cleared*: said that it holds no proof of the lease that may be forged.
//!
//! Its gateway may be a forger's friend, or the other coordinators may only be slow. So the give-back
//! applies, and its job goes on at once. But its lease stays open, with its bond, for a forgery's verdicts.

use std::cmp::Reverse;

use coppice_proof::{Address, Digest};
use coppice_scheduler::{Ending, LeaseEvent};
use serde::{Deserialize, Serialize};

use super::{Lease, Phase};
use crate::{
    GiveBack, LeaseId, LeaseOutcome, LeaseTime, Market, Preview, Receipt, Refusal, RequestReceipt,
    Rules, Signed,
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
    /// When it first had the give-back, if it holds that for a receipt. The votes mostly reach the log before the receipts.
    pub received_at: Option<LeaseTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Uncleared {
    /// Whether the lease would have ended by now, so that only a forgery can cost it anything.
    pub is_free: bool,
}

impl Lease {
    /// Until when a forgery may come to light, now that it takes no more proofs. Any proof under a
    /// check has a receipt within `slash_delay`.
    pub(super) fn awaits_verdicts_until(&self, rules: &Rules) -> LeaseTime {
        let mut wait = rules.slash_delay;
        if self.receipts.mention_a_delivery() {
            let renewed_after = self.receipts.renewed_at - self.quit_at;
            wait = (renewed_after + RequestReceipt::LIFETIME).min(rules.longest_slash_delay());
        }
        self.quit_at + wait
    }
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
            lease.uncleared = Some(Uncleared { is_free: false });
        }
        let earliness = |by| live().find(|it| it.coordinator == by)?.received_at.map(Reverse);
        let voted_date = self.clock.quorum().reached(earliness).map(|it| it.0);
        self.give_back(signed, voted_date)
    }

    /// Ends a lease or an offer whose give-back has turned out to be free, unless a forgery may yet come
    /// to light. That returns the bond, and restores the prover's record.
    pub(crate) fn void_waiting_slash(&mut self, id: LeaseId) {
        let lease = self.rollups.lease_mut(id);
        let until = lease.awaits_verdicts_until(&self.rules);
        match (&mut lease.uncleared, lease.phase.term()) {
            (Some(_), None) => self.withdraw_offer(id, LeaseOutcome::GivenBack),
            (Some(uncleared), Some(term)) if self.clock.lease_time() < until => {
                uncleared.is_free = true;
                self.enter_phase(id, Phase::GivenBack { term, void_at: Some(until) });
                self.scheduler.lease_changed(id, LeaseEvent::Ended(Ending::Excused));
            }
            _ => self.end_lease(id, LeaseOutcome::GivenBack, None),
        }
    }
}
