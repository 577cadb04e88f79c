//! A *forewarning* is a member's saved note that a growth is about to go joint.
//!
//! A joint change cannot be given up, so it must be able to end without a member that dies. That member
//! never saves the promotion, and could later start the old era with restored machines. So the members that
//! are to be [informed](super::informed) save the growth's proposal first, while it can still be given up.
//!
//! A forewarning proves nothing. It only keeps a start with no leader from going by silence: each
//! proposed member must answer, or else the start needs an [assurance](super::stamp). Its holder shows it
//! with its standing. It lapses once the anchor has that change or a later one, such as a cancellation.

use std::sync::Arc;

use coppice_market::{Proposal, Stage};
use tokio::time::sleep;

use super::anchor::ASKING_INTERVAL;
use super::{POLL_INTERVAL, Reconfigurer};

impl Reconfigurer {
    /// This node's forewarning, unless that has lapsed.
    pub(super) fn forewarning(&self) -> Option<Proposal> {
        self.anchor.forewarning().filter(|growth| {
            growth.serial > self.anchor.saved().latest().serial
                && self.anchor.rollback().is_none_or(|it| growth.serial >= it.next_serial())
        })
    }

    pub(super) fn heed_own_forewarning(&self) {
        let anchored_at = self.anchor.saved().latest().serial;
        self.peers.note_standing(self.replica.own, anchored_at, self.forewarning());
    }

    /// Saves one at the last moment, so that a newcomer that never comes holds up no start.
    pub(super) async fn save_forewarnings(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            // An anchor that an operator puts in this one's place may have a lower serial.
            if self
                .anchor
                .forewarning()
                .is_some_and(|it| it.serial <= self.anchor.saved().present().serial)
            {
                _ = self.anchor.save_forewarning(None).await;
            }
            let known = self.replica.membership();
            if known.stage() == Some(Stage::Learning)
                && self.anchor.forewarning().as_ref() != Some(known.latest())
                && self.is_about_to_grow(&known).await
                && let Err(error) = self.anchor.save_forewarning(Some(known.latest())).await
            {
                tracing::error!(%error, "cannot save the forewarning of a growth; trying again");
                sleep(ASKING_INTERVAL).await;
            }
        }
    }
}
