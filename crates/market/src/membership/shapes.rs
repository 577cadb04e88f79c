//! The sets of members that a network may change to.
//!
//! One or two machines that come back from an earlier era are that era's majority, and a minority of any
//! later one. So no network passes between that size and a larger one. And nobody else can note that a sole
//! member's key has moved, so its old machine stops only if that key is removed.
//!
//! The market does not know the genesis file, so a coordinator asks this before it takes a consent.

use crate::{Membership, Proposal, Refusal};

/// What the genesis file says of them.
#[derive(Clone, Copy, Debug)]
pub struct Shapes {
    /// How many members may be on an old or empty disk at once, if fewer than any minority.
    pub old_disks: Option<u8>,
    /// Whether the release that founded the network promised that one or two members can grow.
    pub may_outgrow_small_era: bool,
}

impl Shapes {
    /// Says what to do instead, unless the `known` members may change as `proposal` says.
    pub fn check(&self, known: &Membership, proposal: &Proposal) -> Result<(), Refusal> {
        let (present, size) = (&known.present().members, proposal.members.len());
        let refuse = |advice: &str| Err(Refusal::BadMembers(advice.into()));
        if size < present.len() && size <= Membership::SMALL_ERA {
            return refuse(
                "no network shrinks to one or two, since their backups could later fork it. Use \
                 `coppice coordinator replace`, or add a member first",
            );
        }
        let is_small = present.len() <= Membership::SMALL_ERA;
        if size > present.len() && is_small && !self.may_outgrow_small_era {
            return refuse(
                "a network of one or two never grows, since their backups could then fork it. Found \
                 a new one with three or more, which may share a machine until they move",
            );
        }
        if let [sole] = &present[..]
            && proposal.includes(sole.address)
            && !proposal.members.contains(sole)
        {
            return refuse(
                "a sole member moves only with a new key, or its old machine could fork the network. \
                 Run `coppice coordinator init` at the new place, and `replace` it with that card",
            );
        }
        known.check_growth(proposal, self.old_disks)
    }

    /// The most members that an era can have, and be a few restored machines of a network that has gone on.
    /// Even one that may not grow can have been replaced, and then no present member need have failed at all.
    pub fn small_era(&self) -> usize {
        self.old_disks.map_or(Membership::SMALL_ERA, |most| Membership::SMALL_ERA.min(most.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    const NEW: Shapes = Shapes { old_disks: None, may_outgrow_small_era: false };
    const RELEASED: Shapes = Shapes { may_outgrow_small_era: true, ..NEW };

    fn card(number: u8, place: &str) -> Member {
        Member { address: [number; 20].into(), rpc_url: place.into(), peer: place.into() }
    }

    fn allows(shapes: Shapes, founders: u8, members: impl IntoIterator<Item = Member>) -> bool {
        let known = Membership::founded_by((0..founders).map(|it| card(it, "here")).collect());
        shapes.check(&known, &known.propose(members.into_iter().collect())).is_ok()
    }

    #[test]
    fn only_a_network_of_an_earlier_release_grows_from_one_or_two_and_none_shrinks_to_that() {
        for (from, to) in (1..=4).flat_map(|from| (1..=4).map(move |to| (from, to))) {
            let members = || (0..to).map(|it| card(it, "here"));
            assert_eq!(allows(NEW, from, members()), from == to || from.min(to) >= 3);
            assert_eq!(allows(RELEASED, from, members()), from <= to || to >= 3);
        }
    }

    #[test]
    fn a_sole_member_moves_only_with_a_new_key() {
        for shapes in [NEW, RELEASED] {
            assert!(!allows(shapes, 1, [card(0, "there")]));
            assert!(!allows(shapes, 1, [card(0, "there"), card(1, "here"), card(2, "here")]));
            assert!(allows(shapes, 1, [card(1, "there")]));
            assert!(allows(shapes, 2, [card(0, "there"), card(1, "here")]));
        }
    }
}
