//! Checking a membership against the genesis file, trusting no coordinator.

use std::collections::BTreeMap;

use coppice_market::{
    Agreement, Consent, Endorsement, Member, Membership, Proposal, Quorum, Stage, Timestamp,
};
use coppice_proof::Address;

use crate::log::endorsement::is_genuine;
use crate::{GenesisFile, Malformed, NetworkId, SignedRequest};

impl GenesisFile {
    /// Checks that `membership` starts with the founders, that a majority of each era signed
    /// for what came next, and that each era's change was completed. So it does for a promotion
    /// that it shows. No signature covers when.
    pub fn check_membership(&self, membership: &Membership) -> Result<(), Malformed> {
        let founded = Membership::founded_by(self.coordinators.clone());
        if membership.eras.first() != founded.eras.first() {
            return Err(Malformed::new("the membership does not start with the founders"));
        }
        if let Some(change) = membership.transition.as_ref().filter(|_| membership.is_promoted())
            && let (before, after) = (membership.present(), &change.agreement.proposal)
            && !is_endorsed(before, after, Stage::Learning, &change.endorsements, self.id())
        {
            return Err(Malformed::new("no majority promoted its newcomers"));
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
/// signed, or that is shown as an era without proof. Serials have gaps only at rollbacks, so a
/// change that was given up cannot be left out.
pub(crate) fn first_unsigned(
    membership: &Membership,
    start: usize,
    network: NetworkId,
) -> Option<&Agreement> {
    let later = membership
        .eras
        .iter()
        .skip(1)
        .map(|era| (&era.given_up, &era.agreement, Some(&era.endorsements)));
    let under_way = membership.transition.iter().map(|it| (&it.given_up, &it.agreement, None));
    let mut steps = membership.eras.iter().zip(later.chain(under_way)).skip(start);
    steps.find_map(|(before, (given_up, agreement, proof))| {
        let before = &before.agreement.proposal;
        let is_unsigned = |(after, last): &(&Agreement, &Proposal)| {
            !last.may_precede(after.proposal.serial) || !follows(before, after, network)
        };
        let is_unproved = |proof: &Vec<Endorsement>| {
            let is_through =
                |stage| is_endorsed(before, &agreement.proposal, stage, proof, network);
            !(is_through(Stage::Learning) && is_through(Stage::Joint))
        };
        let lasts = [before].into_iter().chain(given_up.iter().map(|it| &it.proposal));
        let unsigned = given_up.iter().chain([agreement]).zip(lasts).find(is_unsigned);
        unsigned
            .map(|(after, _)| after)
            .or_else(|| proof.is_some_and(is_unproved).then_some(agreement))
    })
}

/// Whether `proof` shows that the change from `before` to `after` is through `stage`.
pub(crate) fn is_endorsed(
    before: &Proposal,
    after: &Proposal,
    stage: Stage,
    proof: &[Endorsement],
    network: NetworkId,
) -> bool {
    let signers = if stage == Stage::Learning { before } else { after };
    let digest = after.digest();
    Quorum::of([signers.addresses()]).is_met(|member| {
        let word = proof.iter().find(|it| (it.coordinator, it.stage) == (member, stage));
        word.is_some_and(|word| is_genuine(word, network, digest))
    })
}

fn follows(before: &Proposal, after: &Agreement, network: NetworkId) -> bool {
    let signers = signers(before, after, network);
    Member::check_list(&after.proposal.members).is_ok()
        && Quorum::of([before.addresses()]).is_met(|member| signers.contains_key(&member))
}

/// Who signed for the change from `before` to `after`, and when.
fn signers(
    before: &Proposal,
    after: &Agreement,
    network: NetworkId,
) -> BTreeMap<Address, Timestamp> {
    let signer = |envelope: &bytes::Bytes| {
        let signed = SignedRequest::open_stored::<Consent>(envelope, network).ok()?;
        let Consent { proposal, signed_at, .. } = signed.request;
        (proposal == after.proposal).then_some((signed.signer, signed_at))
    };
    after.consents.iter().take(before.members.len()).filter_map(signer).collect()
}
