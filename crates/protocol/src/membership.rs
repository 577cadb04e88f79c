//! Checking a membership against the genesis file, trusting no coordinator.

use std::collections::BTreeMap;

use coppice_market::{Agreement, Consent, Member, Membership, Proposal, Quorum, Timestamp};
use coppice_proof::Address;

use crate::{GenesisFile, Malformed, NetworkId, SignedRequest};

impl GenesisFile {
    /// Checks that `membership` starts with the founders, and that a majority of each era signed
    /// for what came next. The signatures do not cover when a change was completed.
    pub fn check_membership(&self, membership: &Membership) -> Result<(), Malformed> {
        let founded = Membership::founded_by(self.coordinators.clone());
        if membership.eras.first() != founded.eras.first() {
            return Err(Malformed::new("the membership does not start with the founders"));
        }
        match first_unsigned(membership, 0, self.id()) {
            None => Ok(()),
            Some(unsigned) => Err(Malformed::new(format!(
                "no majority signed for change {} of the membership",
                unsigned.proposal.serial
            ))),
        }
    }
}

/// The first change after the era at index `start` for which no majority of the era before it
/// signed. Serials have no gaps, so a change that was given up cannot be left out.
pub(crate) fn first_unsigned(
    membership: &Membership,
    start: usize,
    network: NetworkId,
) -> Option<&Agreement> {
    let later = membership.eras.iter().skip(1).map(|era| (&era.given_up, &era.agreement));
    let under_way = membership.transition.iter().map(|it| (&it.given_up, &it.agreement));
    let mut steps = membership.eras.iter().zip(later.chain(under_way)).skip(start);
    steps.find_map(|(before, (given_up, agreement))| {
        let before = &before.agreement.proposal;
        let is_unsigned = |(after, place): &(&Agreement, u64)| {
            before.serial.checked_add(*place) != Some(after.proposal.serial)
                || !follows(before, after, network)
        };
        given_up.iter().chain([agreement]).zip(1..).find(is_unsigned).map(|(after, _)| after)
    })
}

fn follows(before: &Proposal, after: &Agreement, network: NetworkId) -> bool {
    let signers = signers(before, after, network);
    Member::check_list(&after.proposal.members).is_ok()
        && Quorum::of([before.addresses()]).is_met(|member| signers.contains_key(&member))
}

/// Who signed for the change from `before` to `after`, and when.
pub(crate) fn signers(
    before: &Proposal,
    after: &Agreement,
    network: NetworkId,
) -> BTreeMap<Address, Timestamp> {
    let signer = |envelope: &bytes::Bytes| {
        let signed = SignedRequest::decode(envelope.clone()).ok()?.open::<Consent>(network).ok()?;
        let Consent { proposal, signed_at, .. } = signed.request;
        (proposal == after.proposal).then_some((signed.signer, signed_at))
    };
    after.consents.iter().take(before.members.len()).filter_map(signer).collect()
}
