//! A proof that came in time, and that the coordinators could not check.
//!
//! A checker's failure is no verdict, so such a lease is never slashed. It stays open past its
//! expiry in case the checkers come back, and is then *excused*: unpaid, with its bond intact.
//!
//! The proof itself may be what kills the checkers, by accident or by design. So its prover is
//! offered no more of that system's jobs while the lease is open. If other proofs were being
//! checked meanwhile, it also gets a *strike*, which counts on its record as a forgery does and
//! doubles the time for which its next such lease stays open.

use coppice_proof::{Address, Digest};
use coppice_scheduler::{Ending, LeaseEvent};
use serde::{Deserialize, Serialize};

use super::{Lease, Phase};
use crate::{Abstention, Blob, LeaseId, LeaseOutcome, LeaseTime, Market, Quorum, Term};

/// How many slash delays the lease of a prover without strikes stays open past its expiry.
const HOLD: u64 = 12;
const MAX_STRIKES: u8 = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unchecked {
    /// The coordinators that have abstained, each with the first proof that it could not check.
    abstainers: Vec<(Address, Digest)>,
    /// Since when the rest have been too few for a verdict.
    stuck_since: Option<LeaseTime>,
}

impl Unchecked {
    fn includes(&self, coordinator: Address) -> bool {
        self.abstainers.iter().any(|&(abstainer, _)| abstainer == coordinator)
    }
}

impl Lease {
    /// Since when so many have abstained on it that the rest cannot give a verdict.
    pub(crate) fn stuck_since(&self) -> Option<LeaseTime> {
        self.unchecked.as_ref()?.stuck_since
    }

    /// Whether `proof` is the one on which it is stuck. However late that is checked, it was in time.
    pub(crate) fn is_stuck_on(&self, proof: Blob, quorum: &Quorum) -> bool {
        let said = |member| (member, proof.digest);
        let unchecked = self.unchecked.as_ref();
        unchecked.is_some_and(|it| !quorum.is_met(|member| !it.abstainers.contains(&said(member))))
    }
}

impl Market {
    /// Whether `coordinator`'s abstention on this lease would be news.
    pub fn heeds_abstention(&self, coordinator: Address, id: LeaseId) -> bool {
        self.find_lease(id).is_ok_and(|(_, lease)| {
            matches!(lease.phase, Phase::Held(_) | Phase::Expired(_))
                && !lease.unchecked.as_ref().is_some_and(|it| it.includes(coordinator))
        })
    }

    pub(crate) fn abstain(
        &mut self,
        coordinator: Address,
        Abstention { lease: id, proof }: Abstention,
    ) {
        // A lease may well have ended while the word was on its way.
        if !self.heeds_abstention(coordinator, id) {
            return;
        }
        let system = self.rollups.system(id.job);
        let lease = self.rollups.contest_mut(id.job).lease_mut(id.attempt);
        let (prover, unchecked) = (lease.prover, lease.unchecked.get_or_insert_default());
        unchecked.abstainers.push((coordinator, proof));
        if unchecked.stuck_since.is_none()
            && !self.clock.quorum().is_met(|member| !unchecked.includes(member))
        {
            unchecked.stuck_since = Some(self.clock.lease_time());
            self.update_prover(prover, |prover, _| {
                prover.career_mut(system).stuck_leases += 1;
                None
            });
        }
    }

    /// Whether an expired lease is safe from its slash. That takes a majority who have neither
    /// abstained on it nor still hold its proof, so one abstention alone saves nobody.
    pub(super) fn is_beyond_judgement(&self, lease: &Lease, term: Term) -> bool {
        lease.unchecked.as_ref().is_some_and(|unchecked| {
            !self.clock.quorum().is_met(|member| {
                !unchecked.includes(member)
                    && self.clock.coordinator(member).workload.cleared_until > term.expires_at
            })
        })
    }

    pub(super) fn hold_or_excuse(&mut self, id: LeaseId, term: Term) {
        let (now, system) = (self.clock.lease_time(), self.rollups.system(id.job));
        let lease = self.lease_mut(id);
        let (prover, stuck_since) = (lease.prover, lease.stuck_since());
        let strikes = self.provers.get(prover).career(system).strikes;
        if now < term.expires_at + self.rules.slash_delay.scaled(HOLD << strikes, 1) {
            self.lease_mut(id).reprieved_until = now + self.rules.lease_clock_step;
            return;
        }
        let is_strike =
            stuck_since.is_some_and(|since| self.checkers.gave_a_verdict_after(system, since));
        if is_strike {
            let strikes = MAX_STRIKES.min(strikes + 1);
            self.update_prover(prover, |prover, _| {
                prover.career_mut(system).strikes = strikes;
                None
            });
            self.scheduler.lease_changed(id, LeaseEvent::Ended(Ending::Forged));
        }
        self.end_lease(id, LeaseOutcome::Excused, None);
    }
}
