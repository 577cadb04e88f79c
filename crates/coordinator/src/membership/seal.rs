//! The *seal* says that the saved anchor is no backup's. With it the boot gate needs no other assurance.
//!
//! Restored machines are, byte for byte, those of a network that has rebooted and never changed. Nor
//! does it help that all the members answer: some may have missed the change, or been removed by it.
//! So a start with no leader needs a word that no backup holds.
//!
//! A node seals its own anchor while it serves, and its operator does so after a reboot. Each renewal
//! passes the seal on. So **the holder of a sealed anchor has saved no change that the anchor lacks.**
//! And [no newcomer votes](super::steer) until a majority of the old members has saved its promotion.

use std::sync::Arc;

use coppice_market::{Membership, Stage};
use coppice_protocol::{Anchor, GenesisFile};
use tokio::time::sleep;

use super::{POLL_INTERVAL, Reconfigurer};
use crate::peers::Doubt;
use crate::upgrade::Releases;

/// The rules of the first release that seals its anchors.
const FIRST_SEALING_VERSION: u32 = 7;

impl Reconfigurer {
    /// Tells the boot gate what to doubt.
    pub(super) async fn watch_seal(self: Arc<Self>, genesis: GenesisFile) {
        // The previous release served in this process until a moment ago.
        let has_served = Releases::follows_previous();
        while !self.is_past_gate() {
            let is_current = has_served || self.anchor.is_sealed().await;
            let doubt = if is_current { None } else { Some(self.doubt(&genesis).await) };
            *self.peers.doubt.write() = doubt;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A change is forgotten only if a majority is restored, which `old_disks` may rule out. And an anchor
    /// that an earlier release has left never had a seal to lose.
    async fn doubt(&self, genesis: &GenesisFile) -> Doubt {
        let old_disks = genesis.old_disks.map_or(usize::MAX, usize::from);
        let seals = |it: Anchor| genesis.rules_version(it.latest()) >= FIRST_SEALING_VERSION;
        let has_lost_seal = seals(Anchor::of_founders(genesis))
            || seals(self.anchor.saved()) && self.anchor.was_ever_sealed().await;
        let members = self.anchor.saved().present().members.len();
        Doubt {
            small_era: Membership::SMALL_ERA.min(old_disks),
            is_of_any_era: has_lost_seal && old_disks > members / 2,
        }
    }

    /// Whether this node serves, and can have saved nothing beyond `anchor`.
    pub(super) fn may_seal(&self, anchor: &Anchor) -> bool {
        let known = self.replica.membership();
        self.replica.is_in_service()
            && anchor.covers(&known)
            && (known.stage() != Some(Stage::Joint) || anchor.incoming() == Some(known.latest()))
    }

    /// Seals the anchor whenever it may.
    pub(super) async fn keep_sealed(self: Arc<Self>) {
        let mut sealed = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let _saving = self.saving_anchor.lock().await;
            let saved = self.anchor.saved();
            if !self.may_seal(&saved) {
                sealed = None;
            } else if sealed.as_ref() != Some(&saved)
                && (self.anchor.is_sealed().await || self.anchor.seal().await.is_ok())
            {
                sealed = Some(saved);
            }
        }
    }
}
