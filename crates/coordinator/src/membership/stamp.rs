//! The *stamp* says that the saved anchor is no backup's.
//!
//! Restored images of disks are, byte for byte, those of a network that has rebooted and never changed. For an hour,
//! until they [expire](super::expiry), only the stamp tells them apart. An era of one or two needs it, since it may have
//! grown or been replaced by then. (Larger eras are [kept from becoming a minority](coppice_market::Shapes).)
//!
//! A node stamps its own anchor while it serves, and that uses up its operator's word. A member
//! breaks its stamp before it endorses a change. So **the holder of a stamped anchor has endorsed no
//! change that the anchor lacks.**

use std::io;

use coppice_market::{Proposal, Stage};
use coppice_protocol::Anchor;

use super::Reconfigurer;

impl Reconfigurer {
    /// Whether this node serves, and can have endorsed nothing beyond `anchor`.
    pub(super) fn may_stamp(&self, anchor: &Anchor) -> bool {
        let known = self.replica.membership();
        self.replica.is_in_service()
            && anchor.covers(&known)
            && (known.stage() != Some(Stage::Joint) || anchor.incoming() == Some(known.latest()))
    }

    /// Stamps the anchor if it may. `stamped` is the anchor for which that was last done.
    pub(super) async fn keep_stamped(&self, stamped: &mut Option<Anchor>) {
        let _saving = self.saving_anchor.lock().await;
        let saved = self.anchor.saved();
        if !self.may_stamp(&saved) {
            *stamped = None;
        } else if (stamped.as_ref() != Some(&saved)
            || self.anchor.read_stamp().await.word.is_some())
            && self.anchor.stamp(None).await.is_ok()
        {
            *stamped = Some(saved);
        }
    }

    /// Breaks the stamp, unless the anchor has `change` already. A backup may hold the stamp's file, so
    /// it is the anchor's that is replaced.
    pub(super) async fn break_stamp(&self, change: &Proposal) -> io::Result<()> {
        let _saving = self.saving_anchor.lock().await;
        let saved = self.anchor.saved();
        if saved.latest() == change { Ok(()) } else { self.anchor.save(&saved).await }
    }
}
