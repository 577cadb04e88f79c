//! A change that this node's own anchor has given up is no news to the node.
//!
//! When every disk is restored and the anchors are kept, the anchors prove changes that no log has.
//! The members may then make a rival change, and each anchor gives way to it, one after another. A member
//! that is late still shows the lost changes. So each node saves their digests before its anchor drops them.
//!
//! Unlike a [rollback](super::rollback), this voids no change of which the node never knew.

use std::io;

use coppice_market::{Membership, Proposal};
use coppice_protocol::{Anchor, Promotion};

use super::Reconfigurer;

/// The promoted changes in `chain` that `anchor` lacks, oldest first.
fn lacked_by(anchor: &Anchor, chain: &Membership) -> Vec<Proposal> {
    Promotion::all_in(chain).map(|it| it.proposal).filter(|it| anchor.lacks(it)).collect()
}

impl Reconfigurer {
    /// Saves the changes that the `renewed` anchor drops, and then that anchor.
    pub(super) async fn save_anchor(&self, renewed: &Anchor) -> io::Result<()> {
        let _saving = self.saving_anchor.lock().await;
        let dropped = lacked_by(renewed, &self.anchor.saved().membership());
        if !dropped.is_empty() {
            let mut overruled = self.anchor.overruled();
            overruled.extend(dropped.iter().map(Proposal::digest));
            self.anchor.save_overruled(&overruled).await?;
        }
        match self.may_seal(renewed) {
            true => self.anchor.save_sealed(renewed).await,
            false => self.anchor.save(renewed).await,
        }
    }

    /// While its serial is unused, `change` can be made again with the same digest. Its proof must count then.
    pub(super) fn is_overruled(&self, change: &Proposal) -> bool {
        self.anchor.overruled().contains(&change.digest())
            && change.serial <= self.anchor.saved().latest().serial
    }

    /// Whether `chain` parts from the saved anchor, and has only changes that the anchor has dropped.
    pub(super) fn is_overruled_chain(&self, chain: &Membership) -> bool {
        let overruled = self.anchor.overruled();
        !overruled.is_empty() && {
            let lacked = lacked_by(&self.anchor.saved(), chain);
            lacked.first().is_some_and(|it| self.is_overruled(it))
                && lacked.iter().all(|it| overruled.contains(&it.digest()))
        }
    }
}
