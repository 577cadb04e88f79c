//! The trust anchor: the latest set of coordinators that a node knows to be in force.
//!
//! Removed keys can sign any chain of changes that starts from an era in which they were a
//! majority, so the genesis file alone cannot say who the members are. This is the long-range
//! attack on proof of stake, and the anchor is its usual remedy, a weak subjectivity checkpoint
//! (Buterin, 2014): only chains that pass through the anchor count.
//!
//! An anchor holds nothing without proof, so a later one can be taken from a stranger.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use coppice_market::{Agreement, Era, Member, Membership, Proposal, Quorum, Stage, Transition};
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::log::endorsement::is_genuine;
use crate::membership::{first_unsigned, is_endorsed};
use crate::{GenesisFile, Malformed, NetworkId};

const HEADER: &str = "\
# A Coppice coordinator's trust anchor: every set of members so far, and who signed for each.
# The node renews this file at each change of members. It is public, and the same on every member.
# Keep it outside the data directory, and never put an older copy in its place.
";

/// The completed changes of members, from the founders on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Anchor {
    network: NetworkId,
    eras: Vec<Era>,
    /// The change that is under way, once its newcomers are promoted. It cannot be given up.
    promoted: Option<Transition>,
}

impl Anchor {
    /// The anchor of a network whose members have never changed.
    pub fn of_founders(genesis: &GenesisFile) -> Anchor {
        let Membership { eras, .. } = Membership::founded_by(genesis.coordinators.clone());
        Anchor { network: genesis.id(), eras, promoted: None }
    }

    /// The anchor at the present era of `membership`, if that continues this one.
    pub fn advanced_to(&self, membership: &Membership) -> Option<Anchor> {
        let continues = self.is_start_of(membership)
            && first_unsigned(membership, self.eras.len() - 1, self.network).is_none();
        continues.then(|| {
            let eras = self.eras.iter().chain(&membership.eras[self.eras.len()..]).cloned();
            let kept = || self.promoted.clone().filter(|_| self.covers(membership));
            let promoted = self.promotion_in(membership).or_else(kept);
            Anchor { network: self.network, eras: eras.collect(), promoted }
        })
    }

    /// This anchor as it was when the change `serial` was complete, if that is one of its eras.
    pub fn back_at(&self, serial: u64) -> Option<Anchor> {
        let last = self.eras.iter().position(|era| era.agreement.proposal.serial == serial)?;
        Some(Anchor { network: self.network, eras: self.eras[..=last].to_vec(), promoted: None })
    }

    /// The change under way in `membership`, if there is proof that its newcomers were promoted.
    fn promotion_in(&self, membership: &Membership) -> Option<Transition> {
        let change = membership.transition.as_ref()?;
        let (before, after) = (membership.present(), &change.agreement.proposal);
        let held = self.promoted.as_ref().filter(|it| it.agreement.proposal == *after);
        held.filter(|_| self.covers(membership)).cloned().or_else(|| {
            is_endorsed(before, after, Stage::Learning, &change.endorsements, self.network)
                .then(|| Transition { stage: Stage::Joint, ready: Vec::new(), ..change.clone() })
        })
    }

    /// Whether the changes in `membership` are no forgery by keys that this anchor shows as removed:
    /// it continues this anchor, or has no change that the anchor lacks. Their signatures must have
    /// been checked from the founders on.
    pub fn vouches_for(&self, membership: &Membership) -> bool {
        let is_ours = |change: &Agreement| {
            self.eras.iter().flat_map(Era::agreements).any(|it| it.proposal == change.proposal)
        };
        let under_way = membership.transition.iter();
        let under_way = under_way.flat_map(|it| it.given_up.iter().chain([&it.agreement]));
        self.is_start_of(membership)
            || membership.eras.iter().flat_map(Era::agreements).chain(under_way).all(is_ours)
    }

    /// Ranks two branches that both continue this anchor, for the anchor's `holder`.
    ///
    /// Removed keys that were a majority of a later era can sign either branch. They cannot sign for the
    /// holder, or for a majority of this anchor. So the greater branch is the one with the latest era of its
    /// own that the holder has endorsed, or else that such a majority has.
    pub fn compare_branches(&self, holder: Address, left: &Anchor, right: &Anchor) -> Ordering {
        let quorums = [[holder].into(), self.latest().addresses()].map(|it| Quorum::of([it]));
        let has_endorsed = |era: &Era, member| {
            let word = era.endorsements.iter().find(|it| it.coordinator == member);
            word.is_some_and(|it| is_genuine(it, self.network, era.agreement.proposal.digest()))
        };
        let latest_endorsed = |branch: &Anchor, counts: &dyn Fn(&Proposal) -> bool| {
            quorums.each_ref().map(|quorum| {
                let mut own = branch.eras.iter().filter(|era| counts(&era.agreement.proposal));
                let endorsed = own.rfind(|era| quorum.is_met(|member| has_endorsed(era, member)));
                endorsed.map(|era| era.agreement.proposal.serial)
            })
        };
        let rank = |branch: &Anchor, rival: &Anchor| {
            // Any keys can skip a serial, so only an endorsed rival's rollback voids an era.
            match latest_endorsed(rival, &|change| !branch.has_era(change)) {
                [None, None] => latest_endorsed(branch, &|change| !rival.has_era(change)),
                _ => latest_endorsed(branch, &|change| rival.lacks(change)),
            }
        };
        rank(left, right).cmp(&rank(right, left))
    }

    /// Whether `membership` ends at this anchor's last era, or at one before it.
    pub fn covers(&self, membership: &Membership) -> bool {
        let proposal = |era: &Era| era.agreement.proposal.clone();
        let ours = self.eras.iter().take(membership.eras.len());
        ours.map(proposal).eq(membership.eras.iter().map(proposal))
    }

    /// Whether `membership` begins with all of this anchor's eras.
    pub fn is_start_of(&self, membership: &Membership) -> bool {
        let proposal = |era: &Era| era.agreement.proposal.clone();
        let theirs = membership.eras.iter().take(self.eras.len());
        theirs.map(proposal).eq(self.eras.iter().map(proposal))
    }

    /// Whether `change` is neither one that this anchor proves, nor from before a rollback that it shows.
    pub fn lacks(&self, change: &Proposal) -> bool {
        let promoted =
            self.promoted.iter().flat_map(|it| it.given_up.iter().chain([&it.agreement]));
        let agreed = self.eras.iter().flat_map(Era::agreements).chain(promoted);
        let serials: Vec<_> = agreed.map(|it| it.proposal.serial).collect();
        let skips_it =
            |step: &[u64]| step[1].saturating_sub(step[0]) > 1 && change.serial < step[1];
        self.incoming() != Some(change)
            && !self.has_era(change)
            && !serials.windows(2).any(skips_it)
    }

    fn has_era(&self, change: &Proposal) -> bool {
        self.eras.iter().any(|era| era.agreement.proposal == *change)
    }

    pub(crate) fn network(&self) -> NetworkId {
        self.network
    }

    /// The same as the market has it.
    pub fn membership(&self) -> Membership {
        Membership { transition: self.promoted.clone(), ..Membership::of_eras(self.eras.clone()) }
    }

    /// The members to come, if they have their votes already.
    pub fn incoming(&self) -> Option<&Proposal> {
        self.promoted.as_ref().map(|change| &change.agreement.proposal)
    }

    /// The last change that it proves: the promoted one, or else the present era's.
    pub fn latest(&self) -> &Proposal {
        self.incoming().unwrap_or(self.present())
    }

    /// The present members, and the newcomers that have been promoted.
    pub fn voters(&self) -> impl Iterator<Item = &Member> {
        let incoming = self.incoming().into_iter().flat_map(|it| &it.members);
        let newcomers = incoming.filter(|it| !self.present().includes(it.address));
        self.present().members.iter().chain(newcomers)
    }

    /// Whether `address` is among the [voters](Self::voters).
    pub fn has_vote(&self, address: Address) -> bool {
        self.voters().any(|member| member.address == address)
    }

    /// The members of the last era.
    pub fn present(&self) -> &Proposal {
        &self.eras.last().expect("the founders' era is always there").agreement.proposal
    }

    /// Every key that was a member's or a newcomer's, and is not in the last era.
    pub fn removed(&self) -> BTreeSet<Address> {
        let ever =
            self.eras.iter().flat_map(Era::agreements).flat_map(|it| it.proposal.addresses());
        ever.filter(|member| !self.present().includes(*member)).collect()
    }

    /// The text of the anchor's file.
    pub fn to_toml(&self) -> String {
        format!("{HEADER}\n{}", toml::to_string(self).expect("an anchor has a TOML form"))
    }

    /// The chain in an anchor's file, if it has an era. No signature is checked.
    pub fn unchecked_chain(text: &str) -> Option<Membership> {
        Some(toml::from_str::<Anchor>(text).ok()?.membership()).filter(|it| !it.eras.is_empty())
    }

    /// Reads an anchor's file, and checks its signatures back to the founders.
    pub fn from_toml(text: &str, genesis: &GenesisFile) -> Result<Anchor, Malformed> {
        let read: Anchor = toml::from_str(text).map_err(|error| Malformed::new(error.message()))?;
        read.check(genesis).map(|()| read)
    }

    /// Checks its signatures back to the founders.
    pub(crate) fn check(&self, genesis: &GenesisFile) -> Result<(), Malformed> {
        if self.network != genesis.id() {
            return Err(Malformed::new(format!("it is of network {}", self.network)));
        }
        let membership = self.membership();
        genesis.check_membership(&membership)?;
        let promoted = Anchor::of_founders(genesis).promotion_in(&membership);
        match promoted == self.promoted {
            true => Ok(()),
            false => Err(Malformed::new("no majority promoted its newcomers")),
        }
    }
}
