//! The proof that a network has moved on from a set of members.
//!
//! No file on a machine survives a restore of that machine, so other nodes and clients remember
//! changes of members for it. Consents prove nothing here, since a cancelled change has them too.

use coppice_market::{Endorsement, Membership, Proposal, Stage};
use coppice_proof::Digest;
use serde::{Deserialize, Serialize};

use crate::membership::is_endorsed;
use crate::{Anchor, Malformed};

const HEADER: &str = "\
# Proof of a change of members, which this Coppice coordinator was shown before it had the change.
# The node serves nothing until it has. The file has no effect once the trust anchor is as recent.
";

/// A change of members, with the endorsements that gave its newcomers their votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Promotion {
    /// The change.
    pub proposal: Proposal,
    /// Of [`Stage::Learning`], by a majority of the members before the change.
    pub endorsements: Vec<Endorsement>,
}

/// Damage that only spoilt a signature would look like a promotion that the anchor has voided.
#[derive(Serialize, Deserialize)]
struct PromotionFile {
    checksum: Digest,
    promotion: Promotion,
}

impl Promotion {
    /// That of the first promoted change in `chain` after the change `serial`. Nothing is checked.
    pub fn after(chain: &Membership, serial: u64) -> Option<Promotion> {
        chain.eras.first()?;
        let complete = chain.eras.iter().map(|it| (&it.agreement.proposal, &it.endorsements));
        let promoted = chain.transition.iter().filter(|_| chain.is_promoted());
        let promoted = promoted.map(|it| (&it.agreement.proposal, &it.endorsements));
        let (proposal, words) = complete.chain(promoted).find(|(it, _)| it.serial > serial)?;
        let endorsements = words.iter().filter(|it| it.stage == Stage::Learning).cloned().collect();
        Some(Promotion { proposal: proposal.clone(), endorsements })
    }

    /// Whether a majority of the latest members in `anchor` has signed for this later change.
    /// It checks at most one signature for each of those members.
    pub fn outdates(&self, anchor: &Anchor) -> bool {
        let (before, after) = (anchor.latest(), &self.proposal);
        after.serial > before.serial
            && is_endorsed(before, after, Stage::Learning, &self.endorsements, anchor.network())
    }

    /// Whether the change is so far in `membership` that no decision does without its members.
    pub fn is_applied_in(&self, membership: &Membership) -> bool {
        membership.eras.iter().any(|era| era.agreement.proposal == self.proposal)
            || membership.stage() == Some(Stage::Joint) && *membership.latest() == self.proposal
    }

    fn checksum(&self) -> Digest {
        Digest::of_value("promotion", self)
    }

    /// The text of its file.
    pub fn to_toml(&self) -> Result<String, Malformed> {
        let file = PromotionFile { checksum: self.checksum(), promotion: self.clone() };
        let text = toml::to_string(&file).map_err(|error| Malformed::new(error.to_string()))?;
        Ok(format!("{HEADER}\n{text}"))
    }

    /// Reads its file. The signatures are left to [`Self::outdates`].
    pub fn from_toml(text: &str) -> Result<Promotion, Malformed> {
        let PromotionFile { checksum, promotion } =
            toml::from_str(text).map_err(|error| Malformed::new(error.message()))?;
        let is_sound = checksum == promotion.checksum();
        is_sound.then_some(promotion).ok_or_else(|| Malformed::new("its checksum is wrong"))
    }
}
