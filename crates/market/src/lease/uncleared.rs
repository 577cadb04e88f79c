//! A give-back that no majority has *cleared*: said that it holds no proof of the lease that may be forged.
//!
//! Its gateway may be a forger's friend, or the other coordinators may only be slow. So the give-back
//! applies, and its job goes on at once. But its lease stays open, with its bond, for a forgery's verdicts.

use std::cmp::Reverse;

use coppice_proof::{Address, Digest};
use coppice_scheduler::{Ending, LeaseEvent};
use serde::{Deserialize, Serialize};

use super::{Cause, Lease, State};
use crate::{Arrival, GiveBack, LeaseId, LeaseTime, Market, Receipt, Refusal, Rules, Signed};

/// A coordinator's signed word that it clears a give-back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClearanceVote {
    /// Who signed.
    pub coordinator: Address,
    /// The give-back's [digest](Signed::digest).
    pub request: Digest,
    /// It starts no check under the lease until then. So a vote cannot be saved up for a later forgery.
    pub expires_at: LeaseTime,
    /// When it first had the give-back, if it holds that for an arrival. The votes mostly reach the log before the arrivals.
    pub received_at: Option<LeaseTime>,
}

impl Lease {
    /// Until when a forgery may come to light, if it has taken no proof `since` then. Any proof under a
    /// check has an arrival within `slash_delay`.
    pub(super) fn awaits_verdicts_until(&self, since: LeaseTime, rules: &Rules) -> LeaseTime {
        let mut wait = rules.slash_delay;
        if self.arrivals.mention_a_delivery() {
            let renewed_after = self.arrivals.renewed_at - since;
            wait = (renewed_after + Arrival::LIFETIME).min(rules.longest_slash_delay());
        }
        since + wait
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
        let earliness = |by| live().find(|it| it.coordinator == by)?.received_at.map(Reverse);
        let voted_date = self.clock.quorum().reached(earliness).map(|it| it.0);
        self.give_back(signed, voted_date, is_cleared)
    }

    /// Ends a lease or an offer whose give-back of that time is free. That returns the bond, and restores
    /// the prover's record. Unless the give-back `is_cleared`, it first waits for a forgery to come to light.
    pub(crate) fn let_go(&mut self, id: LeaseId, since: LeaseTime, is_cleared: bool) {
        let lease = self.rollups.lease(id);
        let until = lease.awaits_verdicts_until(since, &self.rules);
        match lease.state.claimed().cloned() {
            None if !is_cleared => self.withdraw_offer(id, Cause::GivenBack),
            Some(claimed) if !is_cleared && self.clock.lease_time() < until => {
                self.enter_state(id, State::Uncleared { claimed, since, until });
                self.scheduler.lease_changed(id, LeaseEvent::Ended(Ending::Excused));
            }
            _ => _ = self.end_lease(id, Cause::GivenBack),
        }
    }

    /// [Lets go](Self::let_go) of a lease that was given back earlier.
    pub(crate) fn void_waiting_slash(&mut self, id: LeaseId) {
        match self.rollups.lease(id).state {
            State::GivenBack { report, .. } => self.let_go(id, report.at, report.is_cleared),
            State::Uncleared { since, .. } => self.let_go(id, since, false),
            _ => unreachable!("{id} has not been given back"),
        }
    }
}
