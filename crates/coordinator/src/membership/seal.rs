//! The *seal* says that the saved anchor is no backup's. With it the boot gate needs no other assurance.
//!
//! Restored machines are, byte for byte, those of a network that has rebooted and never grown. An era
//! of one or two may be a minority by now, so it needs a word that no backup holds. (Larger eras are
//! [kept from becoming one](Membership::check_growth).) So does a disk that is proved to be a backup,
//! and an anchor that is seen to be a copy: the members that were not restored may have missed a change.
//!
//! A node seals its own anchor while it serves, and its operator does so after a reboot. A member
//! breaks its seal before it endorses a change. So **the holder of a sealed anchor has endorsed no
//! change that the anchor lacks.**

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{Membership, Proposal, Stage};
use coppice_protocol::{Anchor, codec};
use tokio::time::sleep;

use super::anchor::ASKING_INTERVAL;
use super::{POLL_INTERVAL, Reconfigurer};
use crate::peers::{Doubt, Topic};
use crate::upgrade::Releases;

impl Reconfigurer {
    /// Tells the boot gate what to doubt. Where the genesis file allows for fewer `old_disks` than
    /// an era has members, one of them is taken to be current.
    pub(super) async fn watch_seal(self: Arc<Self>) {
        let small_era = Membership::SMALL_ERA.min(self.old_disks.map_or(usize::MAX, usize::from));
        // The previous release served in this process until a moment ago.
        let has_served = Releases::follows_previous();
        while !self.is_past_gate() {
            let is_current = has_served || self.anchor.is_sealed().await;
            let is_copy = !is_current && self.is_copy_beside_an_original().await;
            *self.peers.doubt.write() = (!is_current).then_some(Doubt { small_era, is_copy });
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A change is forgotten only if a majority is restored, which `old_disks` may rule out. And if
    /// every member is restored, they are no minority.
    async fn is_copy_beside_an_original(&self) -> bool {
        let mut members = self.peers.trusted().present().addresses();
        if self.old_disks.is_some_and(|most| 2 * usize::from(most) <= members.len())
            || self.anchor.is_copy().await.is_ok_and(|is_copy| !is_copy)
        {
            return false;
        }
        members.remove(&self.replica.own);
        let (others, question) = (members.len(), self.peers.message(Topic::Origin, &()));
        let answers = self.peers.ask_each::<bool>(members, question, ASKING_INTERVAL).await;
        answers.iter().filter(|(_, is_copy)| *is_copy).count() < others
    }

    pub(crate) async fn answer_origin(&self) -> Option<Bytes> {
        self.anchor.is_copy().await.ok().map(|is_copy| codec::encode(&is_copy))
    }

    /// Whether this node serves, and can have endorsed nothing beyond `anchor`.
    pub(super) fn may_seal(&self, anchor: &Anchor) -> bool {
        let known = self.replica.membership();
        self.replica.is_in_service()
            && anchor.covers(&known)
            && (known.stage() != Some(Stage::Joint) || anchor.incoming() == Some(known.latest()))
    }

    /// Seals the anchor if it may. `sealed` is the anchor for which that was last done.
    pub(super) async fn keep_sealed(&self, sealed: &mut Option<Anchor>) {
        let _saving = self.saving_anchor.lock().await;
        let saved = self.anchor.saved();
        if !self.may_seal(&saved) {
            *sealed = None;
        } else if sealed.as_ref() != Some(&saved)
            && (self.anchor.is_sealed().await || self.anchor.seal().await.is_ok())
        {
            *sealed = Some(saved);
        }
    }

    /// Breaks the seal, unless the anchor has `change` already. A backup may hold the seal's file, so
    /// it is the anchor's that is replaced.
    pub(super) async fn break_seal(&self, change: &Proposal) -> io::Result<()> {
        let _saving = self.saving_anchor.lock().await;
        let saved = self.anchor.saved();
        if saved.latest() == change { Ok(()) } else { self.anchor.save(&saved).await }
    }
}
