//! How a node that was restored stops trusting a change that the restore has lost.
//!
//! If every disk and anchor is restored from before a change, a newcomer that still runs has true
//! proof of it. A node that reaches too few of its members must believe that, as one that had missed
//! the change would. It goes back when it has all of these:
//!
//! - **Most of the change's own members know nothing of it.** Keys that the change removed cannot
//!   say this. But a minority that was restored can, together with members that were away.
//! - **One of those has committed another history.** Until then they can all catch up, and lose
//!   nothing. A node that the change removed cannot ask, but none who knows of that listens to it.
//! - **Its members confirm the earlier anchor,** as they would have if it had asked them first.

use std::sync::Arc;

use coppice_market::Member;
use coppice_protocol::Anchor;
use futures::future::join_all;
use tokio::time::sleep;

use super::Steward;
use super::anchor::{ASKING_INTERVAL, Standing, Standings, tally};
use crate::peers::{Confirmation, contacts, node_id};

impl Standing {
    fn lacks_last_change_of(&self, anchor: &Anchor) -> bool {
        let mut known = self.anchored.agreements().chain(self.latest.agreements());
        known.all(|it| it.proposal != *anchor.latest())
    }
}

impl Steward {
    /// A node that is ready no longer confirms its anchor, and may have shut a true member out.
    pub(super) async fn watch_for_lost_change(self: Arc<Self>) {
        loop {
            sleep(ASKING_INTERVAL).await;
            if self.replica.is_ready() && self.may_have_lost(&self.peers.trusted()) {
                let (trusted, standings) = self.survey_members().await;
                self.undo_lost_change(&trusted, &standings).await;
            }
        }
    }

    /// Goes back from the `trusted` anchor if its last change is lost. Gives the anchor that it
    /// trusts then, and its voters' answers.
    pub(super) async fn undo_lost_change(
        &self,
        trusted: &Anchor,
        standings: &Standings,
    ) -> Option<(Anchor, Standings)> {
        let (own, saved, change) = (self.replica.own, self.anchor.saved(), trusted.latest());
        let is_unaware = |member: &&Member| match standings.get(&member.address) {
            Some(Some(standing)) => standing.lacks_last_change_of(trusted),
            _ => member.address == own,
        };
        let (unaware, rest): (Vec<_>, Vec<_>) = change.members.iter().partition(is_unaware);
        if unaware.len() <= rest.len() || !self.may_have_lost(trusted) {
            return None;
        }
        let (unaware, rest) = (contacts(unaware), contacts(rest));
        if change.includes(own) && !self.log.consensus.have_forked(&unaware, &rest).await {
            return None;
        }

        let others = saved.voters().map(|it| it.address).filter(|it| *it != own);
        let asks = others.map(async |peer| {
            let answer = self.peers.ask_even_if_removed(peer, self.question(), ASKING_INTERVAL);
            (peer, answer.await.filter(Standing::is_well_formed))
        });
        let standings: Standings = join_all(asks).await.into_iter().collect();
        let earlier = standings.values().flatten().fold(saved, |anchor, standing| {
            anchor.advanced_to(&standing.anchored).unwrap_or(anchor)
        });
        let is_undone = standings.values().flatten().all(|it| it.lacks_last_change_of(trusted))
            && tally(&earlier, earlier.present(), own, &standings) == Confirmation::ByOthers
            && self.may_have_lost(trusted)
            && self.peers.go_back(trusted, &earlier);
        if is_undone {
            tracing::warn!(change = change.serial, "ignoring a change that a restore has lost");
        }
        is_undone.then_some((earlier, standings))
    }

    /// Whether nothing on this node shows the last change of the `trusted` anchor. An empty disk has
    /// no other history to go back to.
    fn may_have_lost(&self, trusted: &Anchor) -> bool {
        let (saved, status) = (self.anchor.saved(), self.log.status().borrow().clone());
        let mut newcomers = trusted.voters().filter(|it| !saved.has_vote(it.address));
        self.standing().lacks_last_change_of(trusted)
            && !status.voters.is_empty()
            && !newcomers.any(|it| status.includes(node_id(it.address)))
    }
}
