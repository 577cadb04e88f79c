//! Proof of a later era stops a node.
//!
//! A machine that is restored from a backup gets its old anchor back, and cannot tell that the
//! members have changed since. So a node takes a [`Promotion`] from anybody at any time, saves it,
//! and relays it to the members of its anchor. It keeps the first that counts, and beside it the latest:
//! a peer that is restored too may have the first change, and lack the latest.
//! Until the node has applied that change it answers and confirms nothing, and until its log holds the
//! change it does not campaign. It still votes and takes entries, from the change's newcomers too.
//! If its log has diverged, consensus refuses their entries, and the node reports a fork.
//!
//! A promotion counts only while it outdates the *saved* anchor, and is judged again whenever that
//! is renewed. So removed keys cannot stop a node unless they are a majority of that anchor.
//! Its serial does not matter, since the restored members may have made a rival change meanwhile.
//!
//! The saved anchor is such a proof too, so a node never serves from a market that lacks its era.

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

/// How many of a chain's last changes are checked. A stranger's chain may be of any length.
const LAST_TRIED: usize = 4;

/// Why a node that lacks the change `serial` does not serve, and how to go on.
pub(super) fn explain_lack(serial: u64) -> String {
    format!(
        "waiting for change {serial} of the members, which this coordinator has missed or forgotten. \
         It catches up once it reaches them. If a restore from backups is meant to undo that \
         change, use `coppice coordinator rollback`; see \"Restore\" in the runbook"
    )
}

impl Reconfigurer {
    /// Gives the others time to show a later era, unless a leader lets this node through its gate sooner.
    pub(super) async fn listen_for_later_era(self: Arc<Self>) {
        let mut status = self.log.status();
        _ = timeout(LISTENING, status.wait_for(|it| it.gate == Gate::Open)).await.is_ok();
        _ = self.peers.has_listened.set(());
    }

    /// Takes from anybody's `chain` the first change that the saved anchor lacks, and the last few. If
    /// the first is a rival to one of the anchor's, it also takes the first with a higher serial.
    pub(super) fn hear_chain(&self, chain: &Membership) {
        let saved = self.anchor.saved();
        if self.is_overruled_chain(chain, &saved) {
            return;
        }
        let first = Promotion::all_in(chain).find(|it| saved.lacks(&it.proposal));
        let later: Vec<_> = Promotion::all_in(chain)
            .filter(|it| it.proposal.serial > saved.latest().serial && Some(it) != first.as_ref())
            .collect();
        let is_tried = |(place, _): &(usize, _)| *place == 0 || place + LAST_TRIED >= later.len();
        let tried = later.iter().enumerate().filter(is_tried).map(|(_, it)| it.clone());
        first.iter().cloned().chain(tried).for_each(|promotion| self.hear_promotion(promotion));
    }

    /// Whether `chain` parts from the `saved` anchor, and only by changes that release 0.3.0 overruled.
    fn is_overruled_chain(&self, chain: &Membership, saved: &Anchor) -> bool {
        let overruled = self.anchor.overruled();
        let changes = Promotion::all_in(chain).map(|it| it.proposal);
        let mut lacked = changes.filter(|it| saved.lacks(it)).peekable();
        !overruled.is_empty()
            && lacked.peek().is_some()
            && lacked.all(|it| overruled.contains(&it.digest()))
    }

    /// The proved change that comes after all that `anchor` has.
    pub(super) fn change_after(&self, anchor: &Anchor) -> Option<Proposal> {
        let kept = self.promotions.lock();
        let heeded = self.heeded(&kept, anchor);
        heeded.filter(|it| it.serial > anchor.latest().serial).cloned()
    }

    /// The kept change whose members are waited for: the first, until the `trusted` anchor has that.
    /// Keys that the first has removed may have forged the latest, so it must outdate that anchor too.
    fn heeded<'a>(&self, kept: &'a [Promotion], trusted: &Anchor) -> Option<&'a Proposal> {
        let (first, latest) = kept.split_first()?;
        let is_due = |latest: &&Promotion| {
            first.proposal.serial <= trusted.latest().serial
                && latest.outdates(trusted, self.replica.own)
        };
        Some(&latest.iter().find(is_due).unwrap_or(first).proposal)
    }

    /// Keeps anybody's `promotion` if it counts, and is the first or the latest to do so.
    ///
    /// A newcomer that is past its gate is being promoted, and must serve for that. One that is not
    /// may be on a backup from its time as a learner, and have voted since.
    pub(crate) fn hear_promotion(&self, promotion: Promotion) {
        let is_news = || {
            let kept = self.promotions.lock();
            kept.iter().all(|it| it.proposal.serial < promotion.proposal.serial)
        };
        let may_have_voted = self.anchor.saved().has_vote(self.replica.own) || !self.is_past_gate();
        if may_have_voted && is_news() && self.counts(&promotion) {
            self.review_promotions(vec![promotion]);
        }
    }

    fn counts(&self, promotion: &Promotion) -> bool {
        let (saved, own) = (self.anchor.saved(), self.replica.own);
        (saved.has_vote(own) || promotion.proposal.includes(own))
            && self.anchor.rollback().is_none_or(|it| promotion.proposal.serial >= it.next_serial())
            && promotion.outdates(&saved, own)
            && !self.anchor.overruled().contains(&promotion.proposal.digest())
    }

    /// Stops the node or lets it go on, by the kept promotions and the `offered` ones.
    pub(super) fn review_promotions(&self, offered: Vec<Promotion>) {
        let mut kept = self.promotions.lock();
        let mut counting = kept.drain(..).chain(offered).filter(|it| self.counts(it));
        let first = counting.next();
        let is_later = |it: &Promotion| {
            first.as_ref().is_some_and(|first| first.proposal.serial < it.proposal.serial)
        };
        let latest = counting.filter(is_later).max_by_key(|it| it.proposal.serial);
        kept.extend(first.into_iter().chain(latest));
        self.peers.admit_successors(self.heeded(&kept, &self.peers.trusted()));
        let proved = self.last_lacked(&kept).map(|it| it.proposal.serial);
        if proved != std::mem::replace(&mut *self.proved_lack.lock(), proved) {
            self.peers.may_lead.store(proved.is_none(), Ordering::Relaxed);
            proved.inspect(|serial| tracing::warn!("{}", explain_lack(*serial)));
        }
        let lacked = proved.or_else(|| self.lacked_era());
        if lacked != self.replica.lacked_change() {
            self.replica.set_lacked_change(lacked);
        }
    }

    /// The saved anchor's era, while the market lacks it. After a restart or a lost disk the log brings
    /// it. If every disk was restored none does, and only a rollback gives that era up.
    fn lacked_era(&self) -> Option<u64> {
        let proposal = self.anchor.saved().present().clone();
        let era = Promotion { proposal, endorsements: Vec::new() };
        self.lacks(&era).then_some(era.proposal.serial)
    }

    fn last_lacked<'a>(&self, kept: &'a [Promotion]) -> Option<&'a Promotion> {
        kept.iter().rfind(|it| self.lacks(it))
    }

    /// Saves the kept promotions, unless they are saved. Says whether that went well.
    async fn save_promotions(&self) -> bool {
        let kept = self.promotions.lock().clone();
        self.anchor.promotions().starts_with(&kept) || {
            let saved = self.anchor.save_promotions(&kept).await;
            saved.inspect_err(|error| tracing::error!(%error, "cannot save a promotion")).is_ok()
        }
    }

    /// While this node lacks a change, finds out whether its log holds it or has gone on without it.
    pub(super) async fn compare_log_with_promotion(self: Arc<Self>) {
        let mut searched = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let Status { leader, term, .. } = *self.log.status().borrow();
            let proved = self.last_lacked(&self.promotions.lock()).cloned();
            if let Some(promotion) = proved {
                let synced = self.log.consensus.synced_in_this_run();
                let search = (promotion.proposal.serial, term, synced);
                if searched.as_ref() != Some(&search)
                    && !self.peers.may_lead.load(Ordering::Relaxed)
                {
                    searched = self.search_log(&promotion).await.ok().map(|()| search);
                }
            }
            if let Some(serial) = self.replica.lacked_change().filter(|_| leader.is_some()) {
                self.detect_fork(serial).await;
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
            && let kept = self.promotions.lock()
            && self.last_lacked(&kept) == Some(promotion)
        {
            self.peers.may_lead.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// The change was committed before its proof came. So a log that is current after that, and still
    /// lacks the change, is a fork. Consensus cannot see this while no newcomer is able to campaign.
    async fn detect_fork(&self, serial: u64) {
        // A barrier also passes over the entries that are left to another release.
        if self.log.barrier().await.is_err() || !self.replica.switch.is_under_own_rules() {
            return;
        }
        self.review_promotions(Vec::new());
        if self.replica.lacked_change() == Some(serial)
            && !self.replica.has_forked.swap(true, Ordering::Relaxed)
        {
            tracing::error!(
                change = serial,
                "this log is a fork: it has gone on without a change of the members; see \
                 \"A fork is reported\" in the runbook"
            );
        }
    }

    pub(super) async fn mind_promotion(self: Arc<Self>) {
        loop {
            self.review_promotions(Vec::new());
            sleep(if self.save_promotions().await { POLL_INTERVAL } else { ASKING_INTERVAL }).await;
        }
    }
}
