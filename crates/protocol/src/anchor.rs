//! The trust anchor: the latest set of coordinators that a node knows to be in force.
//!
//! Removed keys can sign any chain of changes that starts from an era in which they were a
//! majority, so the genesis file alone cannot say who the members are. This is the long-range
//! attack on proof of stake, and the anchor is its usual remedy, a weak subjectivity checkpoint
//! (Buterin, 2014): only chains that pass through the anchor count.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::{Era, Membership, Proposal};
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

    /// Whether half of the present members signed for a change in `branch` after their own era was
    /// agreed. Removed keys do not count, and nor does a consent from before then.
    fn is_overruled_by(&self, branch: &[Era]) -> bool {
        let changes = |eras: &[Era]| {
            let signed = |pair: &[Era]| {
                signers(&pair[0].agreement.proposal, &pair[1].agreement, self.network)
            };
            Vec::from_iter(eras.windows(2).map(signed))
        };
        let agreed_at = changes(&self.eras).into_iter().flat_map(BTreeMap::into_values).max();
        let members = self.present().addresses();
        changes(branch).iter().any(|signers| {
            let has_signed_since = |member: &&Address| signers.get(member).copied() > agreed_at;
            2 * members.iter().filter(has_signed_since).count() >= members.len()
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
