//! Which chain of changes a node follows beyond its saved anchor.
//!
//! The saved anchor proves only the first change after it. Each further change rests on the majority
//! of an era that the node does not remember, and those keys may have been removed since. The node
//! must follow such a *branch* to find the present members. So a branch is provisional:
//!
//! - Every branch is judged against the saved anchor, whichever came first. One that
//!   [ranks higher](coppice_protocol::Anchor::compare_branches) replaces the trusted one.
//! - The node listens for [`LISTENING`] before the members of any branch can let it through its boot
//!   gate, or dismiss it. A true member that is in reach has called by then.
//! - A rival of equal rank starts that time again, since a stop is better than a fork.

use std::cmp::Ordering;

use coppice_market::Membership;
use coppice_proof::Address;
use tokio::time::Instant;

use super::Reconfigurer;
use super::later_era::LISTENING;

impl Reconfigurer {
    /// Goes by the chain that `peer` has `shown`, if that proves more than the trusted anchor.
    ///
    /// Only a voter is listened to, by either anchor. An era has its proof a moment before consensus
    /// drops those who left, and the boot gate must not do without them until then.
    pub(super) fn follow_branch(&self, peer: Address, shown: &Membership) {
        let (saved, trusted) = (self.anchor.saved(), self.peers.trusted());
        // These tests spare any check of signatures for a stranger's replay of the public chain, and for
        // a branch from before the saved anchor, which removed keys can make as long as they like.
        let names_peer = shown.agreements().any(|it| it.proposal.includes(peer));
        if (trusted.has_vote(peer) || trusted.is_start_of(shown) && names_peer)
            && let Some(later) = trusted.advanced_to(shown)
        {
            if later != trusted && (trusted.has_vote(peer) || later.has_vote(peer)) {
                self.peers.replace_trusted(&trusted, later);
            }
        } else if saved.is_start_of(shown)
            && names_peer
            && !(trusted.covers(shown) || trusted.is_start_of(shown))
            && let Some(rival) = saved.advanced_to(shown).filter(|it| it.has_vote(peer))
        {
            match saved.compare_branches(self.replica.own, &rival, &trusted) {
                Ordering::Greater => {
                    tracing::warn!(%peer, "giving up a chain of members for a better proved one");
                    self.peers.replace_trusted(&trusted, rival);
                }
                Ordering::Equal => {
                    tracing::warn!(
                        %peer,
                        "two chains of members contradict each other, so removed keys are in use. Stop \
                         this node, and fetch the present anchor from members that you trust, with \
                         `coppice coordinator anchor`; see \"Restore\" in the runbook"
                    );
                    self.listening_since.lock().iter_mut().for_each(|it| *it = Instant::now());
                }
                Ordering::Less => {}
            }
        }
    }

    /// Whether the saved anchor is outdated, and a true member may not yet have had time to call.
    pub(super) fn awaits_rival_branch(&self) -> bool {
        let since = *self.listening_since.lock();
        !self.promotions.lock().is_empty() && since.is_none_or(|it| it.elapsed() < LISTENING)
    }
}
