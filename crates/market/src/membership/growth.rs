//! How far a network may grow around the members of an earlier era.
//!
//! Machines that are restored from backups of an era know of no later one, and they start without a
//! person once all of that era's members answer. So those members must never be a minority, which is
//! what the network promises to outlive. The market does not know `old_disks`, so each gateway
//! asks this before it takes a consent.

use crate::{Membership, Proposal, Refusal};

impl Membership {
    /// An era of up to this many members is soon a minority. So it does not start on its disks' word
    /// alone, and the network may outgrow it.
    pub const SMALL_ERA: usize = 2;

    /// Says what to do instead, if `proposal` would make all the members of an era a minority.
    /// One with more members than the genesis file's `old_disks` is never all restored at once.
    /// An era that earlier rules let become one bars nothing, or the members could never change again.
    pub fn check_growth(&self, proposal: &Proposal, old_disks: Option<u8>) -> Result<(), Refusal> {
        let is_minority_of = |era: &Proposal, later: &Proposal| {
            2 * era.members.len() < later.members.len()
                && era.addresses().is_subset(&later.addresses())
        };
        let outgrown = self.eras.iter().map(|era| &era.agreement.proposal).rfind(|era| {
            era.members.len() > Self::SMALL_ERA
                && old_disks.is_none_or(|most| era.members.len() <= most.into())
                && is_minority_of(era, proposal)
                && !is_minority_of(era, self.present())
        });
        outgrown.map_or(Ok(()), |era| {
            let members: Vec<_> = era.members.iter().map(|it| it.address.to_string()).collect();
            Err(Refusal::BadMembers(format!(
                "{} were once the only members, and would be a minority, so their old backups could \
                 fork the network. Grow to at most {}, give one of them a new key with `coppice \
                 coordinator replace`, and then grow further",
                members.join(", "),
                2 * members.len()
            )))
        })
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
