//! The *seal* says that the saved anchor is no backup's.
//!
//! Restored images of disks are, byte for byte, those of a network that has rebooted and never grown. For an hour,
//! until they [expire](super::expiry), only the seal tells them apart. An era that may have become a minority
//! by then needs it. (Most eras are [kept from becoming one](coppice_market::Shapes).)
//!
//! A node seals its own anchor while it serves, and that uses up its operator's word. A member
//! breaks its seal before it endorses a change. So **the holder of a sealed anchor has endorsed no
//! change that the anchor lacks.**

use std::io;

use coppice_market::{Proposal, Stage};
use coppice_protocol::Anchor;

use super::Reconfigurer;

impl Reconfigurer {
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
        } else if (sealed.as_ref() != Some(&saved) || self.anchor.read_seal().await.word.is_some())
            && self.anchor.seal(None).await.is_ok()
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
