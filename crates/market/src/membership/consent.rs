//! A coordinator consents to a change of members. A majority of matching consents starts it.

use crate::clock::Clock;
use crate::{
    Agreement, Consent, Member, Membership, Pledge, Preview, Proposal, Quorum, Receipt, Refusal,
    Signed, Span, Stage, Timestamp, Transition, VERSION,
};

/// A consent cannot be taken back from whoever has seen it, so it must not last for ever.
const LIFETIME: Span = Span::seconds(24 * 3_600);

impl Membership {
    pub(crate) fn preview_consent(
        &self,
        signed: &Signed<Consent>,
        clock: &Clock,
    ) -> Result<Preview<()>, Refusal> {
        let Consent { proposal, signed_at, lease_time } = &signed.request;
        if signed.signer != signed.account {
            return Err(Refusal::OwnerOnly);
        }
        let earlier = self.pledges.iter().find(|it| it.coordinator == signed.signer);
        let is_pledged = earlier.is_some_and(|it| it.consent == signed.request);
        if is_pledged || self.agreements().any(|agreed| agreed.proposal == *proposal) {
            return Ok(Preview::Answered(Receipt::Applied));
        }
        if !self.present().includes(signed.signer) {
            return Err(Refusal::NotCoordinator(signed.signer));
        }
        signed.check_expiry(clock.lease_time())?;
        self.check_proposal(proposal)?;

        let is_overtaken = earlier.is_some_and(|it| it.consent.signed_at >= *signed_at);
        let is_from_the_future = *signed_at > clock.now() || *lease_time > clock.lease_time();
        let has_expired = *signed_at + LIFETIME <= clock.now()
            || clock.stepped_back_since(*signed_at, *lease_time);
        // An era may have been dated by clocks that were ahead.
        let since =
            self.eras.last().map(|era| era.began_at()).filter(|since| *since <= clock.now());
        let is_of_another_era = since.is_some_and(|since| *signed_at < since);
        if is_overtaken || is_from_the_future || has_expired || is_of_another_era {
            return Err(Refusal::StaleConsent);
        }
        Ok(Preview::Vet(()))
    }

    fn check_proposal(&self, proposal: &Proposal) -> Result<(), Refusal> {
        let latest = self.latest();
        if !latest.may_precede(proposal.serial) {
            return Err(Refusal::StaleConsent);
        }
        // Consensus may have changed its voters already, so there is no way back.
        if self.stage() == Some(Stage::Joint) {
            return Err(Refusal::ChangeUnderWay);
        }
        let (least, most) = (latest.version.into(), u64::from(latest.version.max(VERSION)) + 1);
        Refusal::check_range("the version", proposal.version.into(), least, most)?;
        Member::check_list(&proposal.members).map_err(Refusal::BadMembers)?;
        match proposal.members.iter().find(|it| self.is_retired(it.address)) {
            Some(retired) => Err(Refusal::Retired(retired.address)),
            None => Ok(()),
        }
    }

    pub(crate) fn consent(
        &mut self,
        signed: Signed<Consent>,
        clock: &Clock,
    ) -> Result<Receipt, Refusal> {
        if let Preview::Answered(receipt) = self.preview_consent(&signed, clock)? {
            return Ok(receipt);
        }
        self.pledge(signed, clock.now());
        Ok(Receipt::Applied)
    }

    /// Counts a consent that has been found valid `now`, and starts its change if that makes a majority.
    pub fn pledge(&mut self, signed: Signed<Consent>, now: Timestamp) {
        let Signed { signer: coordinator, envelope, request: consent, .. } = signed;
        let proposal = consent.proposal.clone();
        let members = Quorum::of([self.present().addresses()]);
        let pledges = &mut self.pledges;
        pledges.retain(|it| it.coordinator != coordinator && it.consent.signed_at + LIFETIME > now);
        pledges.push(Pledge { coordinator, consent, envelope });

        let matching = || pledges.iter().filter(|it| it.consent.proposal == proposal);
        if members.is_met(|member| matching().any(|it| it.coordinator == member)) {
            let consents = matching().map(|it| it.envelope.clone()).collect();
            pledges.clear();
            let agreement = Agreement { proposal, consents };
            let replaced = self.transition.take().into_iter();
            let given_up = replaced.flat_map(|it| it.given_up.into_iter().chain([it.agreement]));
            self.transition = Some(Transition {
                agreement,
                stage: Stage::Learning,
                ready: Vec::new(),
                given_up: given_up.collect(),
                endorsements: Vec::new(),
            });
        }
    }

    /// Pledges are dated by the time, so one that had expired would count again.
    pub(crate) fn time_stepped_back(&mut self) {
        self.pledges.clear();
    }
}
