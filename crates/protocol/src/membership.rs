//! Checking a membership against the genesis file, trusting no coordinator.

use std::collections::BTreeSet;

use coppice_market::{Agreement, Consent, Member, Membership, Proposal, Quorum};

use crate::{GenesisFile, Malformed, NetworkId, SignedRequest};

impl GenesisFile {
    /// Checks that `membership` starts with the founders, and that a majority of each era signed
    /// for what came next. The signatures do not cover when a change was completed.
    pub fn check_membership(&self, membership: &Membership) -> Result<(), Malformed> {
        let founded = Membership::founded_by(self.coordinators.clone());
        if membership.eras.first() != founded.eras.first() {
            return Err(Malformed::new("the membership does not start with the founders"));
        }
        let network = self.id();
        let mut steps = membership.agreements().zip(membership.agreements().skip(1));
        match steps.find(|(before, after)| !follows(&before.proposal, after, network)) {
            None => Ok(()),
            Some((_, unsigned)) => Err(Malformed::new(format!(
                "no majority signed for change {} of the membership",
                unsigned.proposal.serial
            ))),
        }
    }
}

fn follows(before: &Proposal, after: &Agreement, network: NetworkId) -> bool {
    let signer = |envelope: &bytes::Bytes| {
        let signed = SignedRequest::decode(envelope.clone()).ok()?.open::<Consent>(network).ok()?;
        (signed.request.proposal == after.proposal).then_some(signed.signer)
    };
    let consents = after.consents.iter().take(before.members.len());
    let signers: BTreeSet<_> = consents.filter_map(signer).collect();
    after.proposal.serial > before.serial
        && Member::check_list(&after.proposal.members).is_ok()
        && Quorum::of([before.addresses()]).is_met(|member| signers.contains(&member))
}
