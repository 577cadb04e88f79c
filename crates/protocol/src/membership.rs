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
        match first_unsigned(membership.agreements(), self.id()) {
            None => Ok(()),
            Some(unsigned) => Err(Malformed::new(format!(
                "no majority signed for change {} of the membership",
                unsigned.proposal.serial
            ))),
        }
    }
}

/// The first link of `chain` for which no majority of the link before it signed.
pub(crate) fn first_unsigned<'a>(
    chain: impl Iterator<Item = &'a Agreement>,
    network: NetworkId,
) -> Option<&'a Agreement> {
    let chain: Vec<_> = chain.collect();
    chain.windows(2).find(|step| !follows(&step[0].proposal, step[1], network)).map(|step| step[1])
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
