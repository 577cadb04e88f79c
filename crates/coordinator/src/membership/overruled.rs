//! A change that this node's own anchor has given up is no news to the node.
//!
//! When every disk is restored and the anchors are kept, the anchors prove changes that no log has.
//! The members may then make a rival change, and each anchor gives way to it, one after another. A member
//! that is late still shows the lost changes. So each node saves their digests before its anchor drops them.
//!
//! Some changes must not follow such a restore: see [`obstacle_to`]. No gateway takes the consent that
//! would start one, and no node gets ready for one.
//!
//! A newcomer, or a member on a new machine, never had those changes, and takes a majority's word for them.
//! Unlike a [rollback](super::rollback), this voids no change of which the members never knew.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{Membership, Proposal, Quorum, Stage};
use coppice_proof::{Address, Digest};
use coppice_protocol::{Anchor, Promotion, codec};
use tokio::time::sleep;

use super::Reconfigurer;
use super::anchor::ASKING_INTERVAL;
use crate::peers::Topic;

/// The present era of a member's saved anchor, and the changes that it has given up.
type Overrulings = (Digest, BTreeSet<Digest>);

/// The promoted changes in `chain` that `anchor` lacks, oldest first.
fn lacked_by(anchor: &Anchor, chain: &Membership) -> Vec<Proposal> {
    Promotion::all_in(chain).map(|it| it.proposal).filter(|it| anchor.lacks(it)).collect()
}

/// Why `change` must not be made by a node with this `anchor`, which has given up the `overruled` changes.
///
/// - A lost change whose serial is still unused would have the same proof again, which restored nodes
///   ignore. That is harmless for a cancellation, since the members before it are those after it.
/// - An anchor that could not follow would make each later start wait for the lost change's members.
pub(crate) fn obstacle_to(
    change: &Proposal,
    known: &Membership,
    anchor: &Anchor,
    overruled: &BTreeSet<Digest>,
) -> Option<&'static str> {
    let terms = |it: &Proposal| (it.version, BTreeSet::from_iter(it.members.clone()));
    if overruled.contains(&change.digest()) && terms(change) != terms(known.present()) {
        return Some(
            "a restore lost this very change, whose proof is now ignored. Make another change first, or \
             roll back; see \"A restore loses a change of members\" in the runbook",
        );
    }
    (known.latest() == change && !anchor.can_follow(known)).then_some(
        "the trust anchor has a change that a restore lost, and too few of that change's members have \
         consented to replace it. Give it up with `coppice coordinator rollback --to` first; see \"A \
         restore loses a change of members\" in the runbook",
    )
}

impl Reconfigurer {
    /// What keeps this node from getting ready for the change under way, while that can still be given up.
    pub(super) fn obstacle(&self, known: &Membership) -> Option<&'static str> {
        known.stage().filter(|stage| *stage == Stage::Learning)?;
        obstacle_to(known.latest(), known, &self.anchor.saved(), &self.anchor.overruled())
    }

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

    pub(crate) fn answer_overruled(&self) -> Bytes {
        let own: Overrulings = (self.anchor.saved().present().digest(), self.anchor.overruled());
        codec::encode(&own)
    }

    /// Asks in each era but the first, until a majority has answered from that era.
    pub(super) async fn learn_overruled(self: Arc<Self>) {
        let mut learnt_in = None;
        loop {
            let saved = self.anchor.saved();
            let era = Some(saved.present().digest());
            if saved.present().serial > 0 && learnt_in != era && self.adopt_overruled(&saved).await
            {
                learnt_in = era;
            }
            sleep(ASKING_INTERVAL).await;
        }
    }

    /// Saves the changes that most members have given up: most of the present ones, or of those who let them
    /// in. Says whether a majority has answered from the era of the `saved` anchor.
    async fn adopt_overruled(&self, saved: &Anchor) -> bool {
        let (own, era) = (self.replica.own, saved.present().digest());
        let others = saved.present().addresses().into_iter().filter(|it| *it != own);
        let question = self.peers.message(Topic::Overruled, &());
        let answers = self.peers.ask_each(Vec::from_iter(others), question, ASKING_INTERVAL).await;
        let _saving = self.saving_anchor.lock().await;
        let known = self.anchor.overruled();
        let answers: BTreeMap<Address, Overrulings> =
            answers.into_iter().chain([(own, (era, known.clone()))]).collect();
        let most_of = |members: &Proposal, says: &dyn Fn(&Overrulings) -> bool| {
            Quorum::of([members.addresses()]).is_met(|it| answers.get(&it).is_some_and(says))
        };
        let (chain, mut overruled) = (saved.membership(), known.clone());
        for change in answers.values().flat_map(|(_, changes)| changes) {
            let mut last_two = chain.eras.iter().rev().take(2);
            if last_two.any(|era| most_of(&era.agreement.proposal, &|it| it.1.contains(change))) {
                overruled.insert(*change);
            }
        }
        let is_answered = most_of(saved.present(), &|it| it.0 == era);
        (overruled == known || self.anchor.save_overruled(&overruled).await.is_ok()) && is_answered
    }

    /// Such a change is made again only to keep the members as they are, so its proof need stop nobody.
    pub(super) fn is_overruled(&self, change: &Proposal) -> bool {
        self.anchor.overruled().contains(&change.digest())
    }

    /// Whether `chain` parts from the saved anchor, and has only changes that the anchor has dropped.
    pub(super) fn is_overruled_chain(&self, chain: &Membership) -> bool {
        let overruled = self.anchor.overruled();
        !overruled.is_empty() && {
            let lacked = lacked_by(&self.anchor.saved(), chain);
            !lacked.is_empty() && lacked.iter().all(|it| overruled.contains(&it.digest()))
        }
    }
}
