//! The proof that a network has moved on from a set of members.
//!
//! No file on a machine survives a restore of that machine, so other nodes and clients remember
//! changes of members for it. Consents prove nothing here, since a cancelled change has them too.

use coppice_market::{Endorsement, Membership, Proposal, Stage};
use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use crate::log::endorsement::is_genuine;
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
    /// Those of the promoted changes in `chain`, oldest first. Nothing is checked.
    pub fn all_in(chain: &Membership) -> impl Iterator<Item = Promotion> {
        let complete =
            chain.eras.iter().skip(1).map(|it| (&it.agreement.proposal, &it.endorsements));
        let promoted =
            chain.transition.iter().filter(|_| !chain.eras.is_empty() && chain.is_promoted());
        let promoted = promoted.map(|it| (&it.agreement.proposal, &it.endorsements));
        complete.chain(promoted).map(|(proposal, words)| {
            let endorsements =
                words.iter().filter(|it| it.stage == Stage::Learning).cloned().collect();
            Promotion { proposal: proposal.clone(), endorsements }
        })
    }

    /// The first of those after the change `serial`.
    pub fn after(chain: &Membership, serial: u64) -> Option<Promotion> {
        Self::all_in(chain).find(|it| it.proposal.serial > serial)
    }

    /// Whether `anchor` lacks this change, and a majority of its latest members has signed for it. The
    /// anchor's `holder` also believes its own signature. At most one signature is checked for each.
    pub fn outdates(&self, anchor: &Anchor, holder: Address) -> bool {
        let (words, network) = (&self.endorsements, anchor.network());
        let own = words.iter().find(|it| (it.coordinator, it.stage) == (holder, Stage::Learning));
        anchor.lacks(&self.proposal)
            && (own.is_some_and(|word| is_genuine(word, network, self.proposal.digest()))
                || is_endorsed(anchor.latest(), &self.proposal, Stage::Learning, words, network))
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
