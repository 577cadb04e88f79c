//! Proof of a later era stops a node.
//!
//! A machine that is restored from a backup gets its old anchor back, and cannot tell that the
//! members have changed since. So a node takes a [`Promotion`] from anybody at any time, saves it,
//! and relays it to the members of its anchor.
//! Until the node has applied that change it answers and confirms nothing, and until its log holds the
//! change it does not campaign. It still votes and takes entries, from the change's newcomers too.
//! If its log has diverged, consensus refuses their entries, and the node reports a fork.
//!
//! A promotion counts only while it outdates the *saved* anchor, and is judged again whenever that
//! is renewed. So removed keys cannot stop a node unless they are a majority of that anchor.
//! Its serial does not matter, since the restored members may have made a rival change meanwhile.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coppice_consensus::{Gate, Status};
use coppice_market::{Membership, Proposal};
use coppice_protocol::log::Record;
use coppice_protocol::{Anchor, Promotion};
use tokio::time::{sleep, timeout};

use super::anchor::ASKING_INTERVAL;
use super::{POLL_INTERVAL, Reconfigurer};

/// How long a node that starts waits before it helps to elect a leader. A member notices its
/// silence within a second, asks it for a second, and then needs a new connection for the introduction.
pub(super) const LISTENING: Duration = Duration::from_secs(3);

/// Why a node that lacks the change `serial` does not serve, and how to go on.
pub(crate) fn explain_lack(serial: u64) -> String {
    format!(
        "waiting for change {serial} of the members, which this coordinator has missed or forgotten. \
         It catches up once it reaches them. If a restore from backups is meant to undo that \
         change, use `coppice coordinator rollback`; see \"A restore loses a change of members\" in \
         the runbook"
    )
}

impl Reconfigurer {
    /// Gives the others time to show a later era, unless a leader lets this node through its gate sooner.
    pub(super) async fn listen_for_later_era(self: Arc<Self>) {
        let mut status = self.log.status();
        _ = timeout(LISTENING, status.wait_for(|it| it.gate == Gate::Open)).await.is_ok();
        _ = self.peers.has_listened.set(());
    }

    /// Takes from anybody's `chain` only the first change that the saved anchor lacks. If that is a
    /// rival to one of the anchor's, it also takes the first with a higher serial.
    pub(super) fn hear_chain(&self, chain: &Membership) {
        // The anchor is read first: it may be renewed meanwhile, and its overruled changes are saved before it.
        let saved = self.anchor.saved();
        if self.is_overruled_chain(chain) {
            return;
        }
        let first = Promotion::all_in(chain).find(|it| saved.lacks(&it.proposal));
        let later =
            Promotion::after(chain, saved.latest().serial).filter(|it| Some(it) != first.as_ref());
        first.into_iter().chain(later).for_each(|promotion| self.hear_promotion(promotion));
    }

    /// The proved change, if it comes after all that `anchor` has.
    pub(super) fn change_after(&self, anchor: &Anchor) -> Option<Proposal> {
        let proved = self.promotion.lock().as_ref().map(|it| it.proposal.clone());
        proved.filter(|it| it.serial > anchor.latest().serial)
    }

    /// Keeps anybody's `promotion` if it counts, and none that counts is kept already.
    pub(crate) fn hear_promotion(&self, promotion: Promotion) {
        if self.counts(&promotion) {
            self.review_promotion(Some(promotion));
        }
    }

    /// A newcomer is never stopped: its word counts for nothing, and it must serve to be promoted.
    fn counts(&self, promotion: &Promotion) -> bool {
        let saved = self.anchor.saved();
        saved.has_vote(self.replica.own)
            && self.anchor.rollback().is_none_or(|it| promotion.proposal.serial >= it.next_serial())
            && promotion.outdates(&saved, self.replica.own)
            && !self.is_overruled(&promotion.proposal)
    }

    /// Stops the node or lets it go on, by the kept promotion, or else by the `offered` one.
    pub(super) fn review_promotion(&self, offered: Option<Promotion>) {
        let mut kept = self.promotion.lock();
        *kept = kept.take().into_iter().chain(offered).find(|it| self.counts(it));
        self.peers.admit_successors(kept.as_ref().map(|it| &it.proposal));
        let lacked = kept.as_ref().filter(|it| self.lacks(it)).map(|it| it.proposal.serial);
        if lacked != self.replica.lacked_change() {
            self.peers.may_lead.store(lacked.is_none(), Ordering::Relaxed);
            self.replica.set_lacked_change(lacked);
            lacked.inspect(|serial| tracing::warn!("{}", explain_lack(*serial)));
        }
    }

    /// Saves the kept promotion, unless it is saved. Says whether that went well.
    async fn save_promotion(&self) -> bool {
        let kept = self.promotion.lock().clone();
        let unsaved = kept.filter(|it| self.anchor.promotion().as_ref() != Some(it));
        let Some(promotion) = unsaved else { return true };
        let saved = self.anchor.save_promotion(&promotion).await;
        saved.inspect_err(|error| tracing::error!(%error, "cannot save a promotion")).is_ok()
    }

    /// While this node lacks a change, finds out whether its log holds it or has gone on without it.
    pub(super) async fn compare_log_with_promotion(self: Arc<Self>) {
        let mut searched = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let kept = self.promotion.lock().clone();
            let Some(promotion) = kept.filter(|it| self.lacks(it)) else { continue };
            let Status { leader, term, .. } = *self.log.status().borrow();
            let search = (promotion.proposal.serial, term, self.log.consensus.synced_in_this_run());
            if searched.as_ref() != Some(&search) && !self.peers.may_lead.load(Ordering::Relaxed) {
                searched = self.search_log(&promotion).await.ok().map(|()| search);
            }
            if leader.is_some() {
                self.detect_fork(&promotion).await;
            }
        }
    }

    fn lacks(&self, promotion: &Promotion) -> bool {
        !promotion.is_applied_in(&self.replica.membership())
    }

    /// After a restart nothing is applied until there is a leader, and every node that could lead
    /// may be waiting for the change. A log holds the change if it has one of its endorsements.
    async fn search_log(&self, promotion: &Promotion) -> io::Result<()> {
        let record = |word| Record::Endorse(promotion.proposal.digest(), word).encode();
        let records: Vec<_> = promotion.endorsements.iter().cloned().map(record).collect();
        if self.log.consensus.holds_unapplied(|command| records.contains(command)).await?
            && let kept = self.promotion.lock()
            && kept.as_ref() == Some(promotion)
        {
            self.peers.may_lead.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// The change was committed before its proof came. So a log that is current after that, and still
    /// lacks the change, is a fork. Consensus cannot see this while no newcomer is able to campaign.
    async fn detect_fork(&self, promotion: &Promotion) {
        // A barrier also passes over the entries that are left to another release.
        if self.log.barrier().await.is_ok()
            && self.replica.switch.is_under_own_rules()
            && self.lacks(promotion)
            && !self.replica.has_forked.swap(true, Ordering::Relaxed)
        {
            tracing::error!(
                change = promotion.proposal.serial,
                "this log is a fork: it has gone on without a change of the members; see \
                 \"A restore loses a change of members\" in the runbook"
            );
        }
    }

    pub(super) async fn mind_promotion(self: Arc<Self>) {
        loop {
            self.review_promotion(None);
            sleep(if self.save_promotion().await { POLL_INTERVAL } else { ASKING_INTERVAL }).await;
        }
    }
}
