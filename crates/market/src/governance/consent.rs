//! A coordinator consents to an amendment. A majority of matching consents starts its notice period.

use crate::lease::State;
use crate::{
    AgreedAmendment, AmendmentConsent, AmendmentPledge, AmendmentStatus, Change, LeaseTime, Market,
    Preview, Receipt, Refusal, Rules, Signed, Span, Term,
};

/// A consent cannot be taken back from whoever has seen it, so it must not last for ever.
const LIFETIME: Span = Span::seconds(24 * 3_600);
/// The longest that an amendment waits for open leases. An operator chooses how long its jobs are, and
/// must not be able to put an amendment off for good.
const LONGEST_WAIT_FOR_LEASES: Span = Span::seconds(24 * 3_600);

impl Market {
    /// What applying this consent would do.
    pub fn preview_amendment(
        &self,
        signed: &Signed<AmendmentConsent>,
    ) -> Result<Preview<()>, Refusal> {
        let (AmendmentConsent { amendment, signed_at }, now) = (&signed.request, self.lease_time());
        if signed.signer != signed.account {
            return Err(Refusal::OwnerOnly);
        } else if let Some(first_answer) = self.applied_consents.answer(signed) {
            return Ok(first_answer);
        }
        let earlier = self.governance.pledges.iter().find(|it| it.coordinator == signed.signer);
        let is_pledged =
            earlier.is_some_and(|it| it.consent == signed.request && self.still_counts(it));
        if is_pledged || self.amendments().iter().any(|agreed| agreed.amendment == *amendment) {
            return Ok(Preview::Answered(Receipt::Applied));
        }
        if !self.membership.quorum().members().contains(&signed.signer) {
            return Err(Refusal::NotCoordinator(signed.signer));
        }
        signed.check_expiry(now)?;
        let is_overtaken = earlier.is_some_and(|it| it.consent.signed_at >= *signed_at);
        let is_next = amendment.serial == self.amendments().len() as u64 + 1;
        if is_overtaken || !is_next || *signed_at > now || *signed_at + LIFETIME <= now {
            return Err(Refusal::StaleConsent);
        }
        self.check_changes(&amendment.changes).map_err(Refusal::BadAmendment)?;
        Ok(Preview::Vet(()))
    }

    pub(crate) fn amend(&mut self, signed: Signed<AmendmentConsent>) -> Result<Receipt, Refusal> {
        if let Preview::Answered(receipt) = self.preview_amendment(&signed)? {
            return Ok(receipt);
        }
        let Signed { signer: coordinator, envelope, request: consent, .. } = signed;
        let mut pledges = std::mem::take(&mut self.governance.pledges);
        pledges.retain(|it| it.coordinator != coordinator && self.still_counts(it));
        pledges.push(AmendmentPledge { coordinator, consent, envelope });
        self.governance.pledges = pledges;
        self.recount_amendments();
        Ok(Receipt::Applied)
    }

    /// Agrees to the amendment that a majority backs, if any does. Call it when the pledges or the quorum have changed.
    pub(crate) fn recount_amendments(&mut self) {
        let (quorum, pledges) = (self.membership.quorum(), &self.governance.pledges);
        let counting = Vec::from_iter(pledges.iter().filter(|it| self.still_counts(it)));
        let backed = counting.iter().find_map(|pledge| {
            let amendment = &pledge.consent.amendment;
            let matching = || counting.iter().filter(|it| it.consent.amendment == *amendment);
            let has_majority =
                quorum.is_met(|member| matching().any(|it| it.coordinator == member));
            (has_majority && self.check_changes(&amendment.changes).is_ok())
                .then(|| (amendment.clone(), matching().map(|it| it.envelope.clone()).collect()))
        });
        let Some((amendment, consents)) = backed else { return };
        self.governance.pledges.clear();
        let (serial, now) = (amendment.serial, self.lease_time());
        let is_urgent = amendment.changes.iter().all(Change::is_urgent);
        let agreed = AgreedAmendment {
            consents,
            amendment,
            era: self.membership.present().serial,
            agreed_at: now,
            due_at: if is_urgent { now } else { self.end_of_notice_period() },
            status: AmendmentStatus::Pending,
        };
        self.governance.amendments.push(agreed);
        if is_urgent {
            self.enact(serial);
        }
    }

    pub(super) fn still_counts(&self, pledge: &AmendmentPledge) -> bool {
        pledge.consent.signed_at + LIFETIME > self.lease_time()
            && self.membership.is_enrolled(pledge.coordinator)
    }

    /// To leave, a prover finishes its leases or makes them good, and waits out the unbonding delay. A second such delay is
    /// its time to hear of the amendment, and to decide.
    fn end_of_notice_period(&self) -> LeaseTime {
        let now = self.lease_time();
        let leases = self.rollups.batches().filter(|it| it.open_leases > 0).flat_map(|batch| {
            let contests = batch.tree().positions().filter_map(|job| batch.contest(job));
            contests.flat_map(|contest| &contest.leases)
        });
        let expiries = leases.filter_map(|lease| match lease.state {
            State::Offered { lapses_at, .. } => {
                let expires_at = lapses_at + lease.terms.time_allowed;
                let term = Term { claimed_at: lapses_at, expires_at };
                Some(term.make_good_until(lease.terms.make_good))
            }
            State::GivenBack { ref claimed, void_at: Some(at), .. } => {
                Some(at.max(claimed.make_good_until))
            }
            State::Uncleared { until, .. } => Some(until),
            _ => lease.make_good_until(),
        });
        let leases_end = expiries.fold(now, LeaseTime::max).min(now + LONGEST_WAIT_FOR_LEASES);
        let unbonding = self.longest_unbonding_before(self.amendments().len() as u64 + 1);
        let end = leases_end + self.rules.slash_delay + unbonding.scaled(2, 1);
        self.governance.pending().map(|it| it.due_at).fold(end, LeaseTime::max)
    }

    /// When a bond that was `offered_at` that time must stop waiting for its job's fate, so that its prover
    /// can leave before each amendment that has been agreed since. That leaves half a delay to spare.
    pub(crate) fn last_call_to_leave(&self, offered_at: LeaseTime) -> Option<LeaseTime> {
        let next = self.governance.pending().find(|it| offered_at <= it.agreed_at)?;
        Some(next.due_at.before(self.longest_unbonding_before(next.amendment.serial).scaled(3, 2)))
    }

    /// The longest delay that a prover can meet who leaves before the amendment with this `serial`. It
    /// never grows once that is agreed, so a last call is never sooner than the notice period allowed for.
    fn longest_unbonding_before(&self, serial: u64) -> Span {
        let (mut rules, mut longest) = (Rules::clone(&self.rules), self.rules.unbonding_delay);
        let earlier = self.governance.pending().filter(|it| it.amendment.serial < serial);
        for change in earlier.flat_map(|it| &it.amendment.changes) {
            if let Change::Set(rule) = change
                && rules.set(rule).is_ok()
            {
                longest = longest.max(rules.unbonding_delay);
            }
        }
        longest
    }
}
