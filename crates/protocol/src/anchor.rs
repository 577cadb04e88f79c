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
use crate::membership::{first_unsigned, is_endorsed, signers};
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

    /// The anchor at the present era of `membership`, if that continues this one, or if this one's
    /// own members have since chosen it instead. They do when every disk has been restored from a
    /// backup that is older than a change, and they then make another.
    pub fn advanced_to(&self, membership: &Membership) -> Option<Anchor> {
        let shared = self.eras_shared_with(&membership.eras);
        let continues = first_unsigned(membership, shared.checked_sub(1)?, self.network).is_none()
            && (shared == self.eras.len() || self.is_overruled_by(&membership.eras[shared - 1..]));
        let eras = self.eras[..shared].iter().chain(&membership.eras[shared..]).cloned();
        continues.then(|| {
            let kept = || self.promoted.clone().filter(|_| self.covers(membership));
            let promoted = self.promotion_in(membership).or_else(kept);
            Anchor { network: self.network, eras: eras.collect(), promoted }
        })
    }

    fn eras_shared_with(&self, eras: &[Era]) -> usize {
        let is_ours =
            |(ours, theirs): &(&Era, &Era)| ours.agreement.proposal == theirs.agreement.proposal;
        self.eras.iter().zip(eras).take_while(is_ours).count()
    }

    /// Whether this anchor has the change under way in `membership`, or can be
    /// [advanced](Self::advanced_to) to it once it is complete.
    pub fn can_follow(&self, membership: &Membership) -> bool {
        let Some(Transition { agreement, given_up, .. }) = membership.transition.clone() else {
            return true;
        };
        let mut eras = membership.eras.clone();
        eras.push(Era { agreement, given_up, ..self.eras[0].clone() });
        let shared = self.eras_shared_with(&eras);
        shared == self.eras.len().min(eras.len())
            || self.is_overruled_by(&eras[shared.saturating_sub(1)..])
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

    /// Whether half of the present members signed for a change in `branch` that is a rival to one of
    /// this anchor's, after their own era was agreed. Only that shows that they had lost this history.
    /// A consent names no era before it, so removed keys could put one to a later change in any branch.
    fn is_overruled_by(&self, branch: &[Era]) -> bool {
        let signed = |before: &Era, after: &Agreement| {
            signers(&before.agreement.proposal, after, self.network)
        };
        let ours = self.eras.windows(2).flat_map(|pair| signed(&pair[0], &pair[1].agreement));
        let agreed_at = ours.map(|(_, time)| time).max();
        let is_rival = |change: &&Agreement| {
            let mut ours = self.eras.iter().flat_map(Era::agreements);
            change.proposal.serial <= self.present().serial
                && ours.all(|it| it.proposal != change.proposal)
        };
        let members = self.present().addresses();
        branch.windows(2).any(|pair| {
            pair[1].agreements().filter(is_rival).any(|rival| {
                let signers = signed(&pair[0], rival);
                let has_signed_since = |member: &&Address| signers.get(member).copied() > agreed_at;
                2 * members.iter().filter(has_signed_since).count() >= members.len()
            })
        })
    }

    /// Whether the changes in `membership` are no forgery by keys that this anchor shows as removed.
    /// Their signatures must have been checked from the founders on.
    ///
    /// On a branch that leaves this anchor, each new change needs the consent of half of the members
    /// other than oneself. Members give that after a restore from backups. A node that was away while
    /// so many were removed can be misled in any case.
    pub fn vouches_for(&self, membership: &Membership) -> bool {
        let members = self.present().addresses();
        let is_vouched_for = |before: &Era, change: &Agreement| {
            let mut ours = self.eras.iter().flat_map(Era::agreements);
            ours.any(|it| it.proposal == change.proposal) || {
                let signers = signers(&before.agreement.proposal, change, self.network);
                2 * signers.keys().filter(|it| members.contains(it)).count() + 1 >= members.len()
            }
        };
        let later = membership.eras.iter().skip(1).map(|it| (&it.given_up, &it.agreement));
        let under_way = membership.transition.iter().map(|it| (&it.given_up, &it.agreement));
        let mut steps = membership.eras.iter().zip(later.chain(under_way));
        self.is_start_of(membership)
            || steps.all(|(before, (given_up, last))| {
                given_up.iter().chain([last]).all(|change| is_vouched_for(before, change))
            })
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
        if read.network != genesis.id() {
            return Err(Malformed::new(format!("it is of network {}", read.network)));
        }
        let membership = read.membership();
        genesis.check_membership(&membership)?;
        let promoted = Anchor::of_founders(genesis).promotion_in(&membership);
        match promoted == read.promoted {
            true => Ok(read),
            false => Err(Malformed::new("no majority promoted its newcomers")),
        }
    }
}
