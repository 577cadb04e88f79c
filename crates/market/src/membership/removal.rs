//! When a removal is complete.
//!
//! A leaver loses its vote as the new era begins. But a member whose trust anchor lacks that era
//! still takes it for a voter, and if the two are a majority of the old era, they can be a network
//! of their own. Nothing can stop that while the member is cut off. So each member says which anchor
//! it has saved, and nobody is told that the key is harmless until it is.

use std::collections::BTreeSet;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{Membership, Proposal, Quorum, Receipt, Refusal};

/// A member's signed word that it has saved a trust anchor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchoring {
    /// Who signed.
    pub coordinator: Address,
    /// The serial of the anchor's last era.
    pub serial: u64,
}

impl Membership {
    pub(crate) fn note_anchoring(&mut self, word: Anchoring) -> Result<Receipt, Refusal> {
        if !self.is_enrolled(word.coordinator) {
            return Err(Refusal::NotCoordinator(word.coordinator));
        }
        Refusal::check_range("the anchor's serial", word.serial, 0, self.present().serial)?;
        if word.serial > self.anchor_of(word.coordinator) {
            self.anchorings.retain(|it| it.coordinator != word.coordinator);
            self.anchorings.push(word);
        }
        Ok(Receipt::Applied)
    }

    /// The serial of the latest anchor that `member` has said it has saved, or else the founders'.
    pub fn anchor_of(&self, member: Address) -> u64 {
        self.anchorings.iter().find(|it| it.coordinator == member).map_or(0, |it| it.serial)
    }

    /// The members that a removal waits for: each must renew its anchor, or be removed too.
    pub fn awaited(&self) -> BTreeSet<Address> {
        self.exposed().map(|(member, _)| member).collect()
    }

    /// Whether `address` has been removed, and can no longer help to mislead a member.
    pub fn is_shut_out(&self, address: Address) -> bool {
        self.is_retired(address) && !self.exposed().any(|(_, era)| era.includes(address))
    }

    /// Each member that removed keys could still mislead, with the era whose keys could.
    ///
    /// They can show it any era from its anchor's on. It then takes that for the present one on the
    /// word of a majority of its members, or of those who were promoted next.
    fn exposed(&self) -> impl Iterator<Item = (Address, &Proposal)> {
        let present = self.present();
        let is_removed = move |address| !present.includes(address);
        let is_unaware = move |it| is_removed(it) || self.anchor_of(it) < present.serial;
        let may_confirm = move |era: &Proposal| Quorum::of([era.addresses()]).is_met(is_unaware);
        let changes = self.eras.windows(2);
        let changes =
            changes.map(|pair| (&pair[0].agreement.proposal, &pair[1].agreement.proposal));
        let risky = changes.filter(move |(era, next)| {
            era.addresses().into_iter().any(is_removed) && (may_confirm(era) || may_confirm(next))
        });
        risky.flat_map(move |(era, next)| {
            let members = present.addresses().into_iter();
            members.filter(move |it| self.anchor_of(*it) < next.serial).map(move |it| (it, era))
        })
    }
}
