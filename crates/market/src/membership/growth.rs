//! How far a network may grow around the members of an earlier era.
//!
//! Machines that are restored from backups of an era know of no later one, and they start without a
//! person once all of that era's members answer. A member that never heard of a later era answers with
//! no restore, even if it has been removed. The others are the era's *informed* members, and must never be a
//! minority, which is what the network promises to outlive.
//!
//! The market does not know `old_disks`, so the coordinators ask this: before they take a consent, and
//! again at each stage of the change.

use std::collections::BTreeSet;

use coppice_proof::Address;

use crate::{Membership, Proposal, Refusal};

impl Membership {
    /// An era of up to this many members is a minority after almost any growth. So [few](super::Shapes) may
    /// grow at all, and those need more than their disks to start.
    pub const SMALL_ERA: usize = 2;

    /// Says what to do instead, if `proposal` would outgrow an era though every present member saved it.
    pub(super) fn check_growth(
        &self,
        proposal: &Proposal,
        old_disks: Option<u8>,
    ) -> Result<(), Refusal> {
        let Some(informed) = self.outgrown(proposal, old_disks, &self.present().addresses()) else {
            return Ok(());
        };
        Err(Refusal::BadMembers(format!(
            "{} would be a minority, and their old backups could fork the network. Grow to at most {}, \
             give one of them a new key with `coppice coordinator replace` while its old node runs, \
             and then grow further",
            Vec::from_iter(informed.iter().map(Address::to_string)).join(", "),
            2 * informed.len()
        )))
    }

    /// The informed members of an era that `proposal` would make a minority, if only the `savers` hear of it.
    /// More of them than the genesis file's `old_disks` are never all restored at once. An era that
    /// earlier rules let become a minority bars nothing, or the members could never change again.
    pub fn outgrown(
        &self,
        proposal: &Proposal,
        old_disks: Option<u8>,
        savers: &BTreeSet<Address>,
    ) -> Option<BTreeSet<Address>> {
        (0..self.eras.len()).rev().find_map(|place| {
            let size = self.eras[place].agreement.proposal.members.len();
            let informed = self.informed(place, savers);
            // A majority has every change in its logs.
            let restores = informed.len().max(size / 2 + 1);
            let is_outgrown = size > Self::SMALL_ERA
                && old_disks.is_none_or(|most| restores <= most.into())
                && informed.is_subset(&proposal.addresses())
                && (self.present().members.len()..proposal.members.len()).contains(&(2 * restores));
            is_outgrown.then_some(informed)
        })
    }

    /// The members of the era at `place` that know of a later one. A leaver reports no anchor, so its
    /// endorsement counts instead.
    fn informed(&self, place: usize, savers: &BTreeSet<Address>) -> BTreeSet<Address> {
        let era = &self.eras[place].agreement.proposal;
        let endorsements = || self.eras[place + 1..].iter().flat_map(|it| &it.endorsements);
        let mut informed = era.addresses();
        informed.retain(|&member| match self.present().includes(member) {
            true => savers.contains(&member) || self.anchor_of(member) > era.serial,
            false => endorsements().any(|it| it.coordinator == member),
        });
        informed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    fn members(count: u8) -> Vec<Member> {
        let member =
            |it| Member { address: [it; 20].into(), rpc_url: String::new(), peer: String::new() };
        (0..count).map(member).collect()
    }

    #[test]
    fn a_small_era_bars_no_growth_and_nor_does_one_that_is_outgrown_already() {
        for (sizes, is_allowed) in [([1, 1], true), ([2, 2], true), ([3, 5], false), ([3, 7], true)]
        {
            let eras = sizes.map(|size| Membership::founded_by(members(size)).eras.remove(0));
            let membership = Membership::of_eras(eras.into());
            let answer = membership.check_growth(&membership.propose(members(7)), None);
            assert_eq!(answer.is_ok(), is_allowed, "{sizes:?}");
        }
    }
}
