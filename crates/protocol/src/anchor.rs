//! The trust anchor: the latest set of coordinators that a node knows to be in force.
//!
//! Removed keys can sign any chain of changes that starts from an era in which they were a
//! majority, so the genesis file alone cannot say who the members are. This is the long-range
//! attack on proof of stake, and the anchor is its usual remedy, a weak subjectivity checkpoint
//! (Buterin, 2014): only chains that pass through the anchor count.

use std::collections::BTreeSet;

use coppice_market::{Agreement, Era, Membership, Proposal};
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::membership::{first_unsigned, signers};
use crate::{GenesisFile, Malformed, NetworkId};

const HEADER: &str = "\
# A Coppice coordinator's trust anchor: every set of members so far, and the consents to each.
# The node renews this file at each change of members. It is public, and the same on every member.
# Keep it outside the data directory, and never put an older copy in its place.
";

/// The completed changes of members, from the founders on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Anchor {
    network: NetworkId,
    eras: Vec<Era>,
}

impl Anchor {
    /// The anchor of a network whose members have never changed.
    pub fn of_founders(genesis: &GenesisFile) -> Anchor {
        let Membership { eras, .. } = Membership::founded_by(genesis.coordinators.clone());
        Anchor { network: genesis.id(), eras }
    }

    /// The anchor at the present era of `membership`, if that continues this one, or if this one's
    /// own members have since chosen it instead. They do when every disk has been restored from a
    /// backup that is older than a change, and they then make another.
    pub fn advanced_to(&self, membership: &Membership) -> Option<Anchor> {
        let is_ours =
            |(ours, theirs): &(&Era, &Era)| ours.agreement.proposal == theirs.agreement.proposal;
        let shared = self.eras.iter().zip(&membership.eras).take_while(is_ours).count();
        let continues = first_unsigned(membership, shared.checked_sub(1)?, self.network).is_none()
            && (shared == self.eras.len() || self.is_overruled_by(&membership.eras[shared - 1..]));
        let eras = self.eras[..shared].iter().chain(&membership.eras[shared..]).cloned();
        continues.then(|| Anchor { network: self.network, eras: eras.collect() })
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

    /// Whether `membership` ends at this anchor's last era, or at one before it.
    pub fn covers(&self, membership: &Membership) -> bool {
        let proposal = |era: &Era| era.agreement.proposal.clone();
        let ours = self.eras.iter().take(membership.eras.len());
        ours.map(proposal).eq(membership.eras.iter().map(proposal))
    }

    /// The same eras as the market has them.
    pub fn membership(&self) -> Membership {
        Membership::of_eras(self.eras.clone())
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

    /// Reads an anchor's file, and checks its consents back to the founders.
    pub fn from_toml(text: &str, genesis: &GenesisFile) -> Result<Anchor, Malformed> {
        let read: Anchor = toml::from_str(text).map_err(|error| Malformed::new(error.message()))?;
        if read.network != genesis.id() {
            return Err(Malformed::new(format!("it is of network {}", read.network)));
        }
        genesis.check_membership(&read.membership()).map(|()| read)
    }
}
