//! Keeping a copy of old history outside this node's bucket.
//!
//! **What has left this node's table, a member with another bucket or with none has too.** That member's
//! copy stays outside whatever it evicts itself. Two things could end that, and both ask the same question
//! first: an eviction, and a change of members. A leaver's copy counts for neither. A sole member has
//! nobody to ask, and no other loss that it could survive.

use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::atomic::Ordering::Relaxed, time::Duration};

use coppice_proof::Address;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use super::{Cold, Fault};
use crate::storage::{Storage, lookup::Unknown, peers::Request};

/// How long the peers may take to answer. Nothing is packed meanwhile.
const PATIENCE: Duration = Duration::from_secs(2);

/// The name of a node's bucket, if it has one, and whether it has some pages and all that they call for.
type Answer = (Option<String>, bool);

/// What the members have said of some pages.
#[derive(Default)]
struct Answers {
    /// Whether one that is not leaving has them outside this node's bucket.
    has_copy: bool,
    /// For each that has answered, whether it uses this node's bucket.
    shares: BTreeMap<Address, bool>,
}

impl Storage {
    /// Names the members that the change under way removes.
    pub(crate) fn note_leavers(&self, leavers: BTreeSet<Address>) {
        let Some(cold) = &self.cold else { return };
        let mut noted = cold.leavers.lock();
        if *noted != leavers {
            *noted = leavers;
            cold.holds_up_change.store(false, Relaxed);
        }
    }

    /// Whether these `pages` would outlive this node's bucket. It notes if no member that answers has another.
    pub(super) async fn outlive_bucket(&self, cold: &Cold, pages: Range<u64>) -> bool {
        // A market that is out of date may name fewer members.
        if self.peers.all().is_empty() {
            cold.is_bucket_shared.store(false, Relaxed);
            return self.has_caught_up();
        }
        let answers = self.ask_about(cold, self.peers.all(), pages, |it| it.has_copy).await;
        if !answers.shares.is_empty() {
            cold.is_bucket_shared.store(answers.shares.values().all(|shares| *shares), Relaxed);
        }
        answers.has_copy
    }

    /// Whether the `leavers` would take with them no last copy outside this node's bucket, once its only peers
    /// are the `others`. Those that use the bucket have none, and the copies of the dead have been given up.
    pub(crate) async fn keeps_a_copy_outside(
        &self,
        leavers: BTreeSet<Address>,
        others: BTreeSet<Address>,
    ) -> bool {
        let Some(cold) = &self.cold else { return true };
        self.note_leavers(leavers.clone());
        // An eviction that is under way may rest on a leaver's word.
        drop(cold.evicting.lock().await);
        let Ok(coverage) = self.history.coverage().await else { return false };
        let (evicted, living) = (coverage.gaps.last(), &leavers - &self.dead_leavers());
        let Some(evicted) = evicted.filter(|_| !others.is_empty()) else {
            cold.holds_up_change.store(false, Relaxed);
            return true;
        };
        let is_safe = |answers: &Answers| {
            answers.has_copy || living.iter().all(|it| answers.shares.get(it) == Some(&true))
        };
        let answers = self.ask_about(cold, &others | &living, 0..evicted.end, is_safe).await;
        // One that is still copying needs no operator.
        let is_hopeless = !is_safe(&answers)
            && others.iter().all(|other| answers.shares.get(other) != Some(&false));
        if !cold.holds_up_change.swap(is_hopeless, Relaxed) && is_hopeless {
            tracing::warn!("{}", Fault::LastCopyLeaves);
        }
        is_safe(&answers)
    }

    /// Asks `members` about some `pages`, until their answers are enough.
    async fn ask_about(
        &self,
        cold: &Cold,
        members: impl IntoIterator<Item = Address>,
        pages: Range<u64>,
        are_enough: impl Fn(&Answers) -> bool,
    ) -> Answers {
        let (request, give_up_at) = (Request::Bucket(pages), Instant::now() + PATIENCE);
        let ask = |peer| self.peers.ask::<Answer>(peer, &request).map(move |it| (peer, it));
        let mut asks: FuturesUnordered<_> = members.into_iter().map(ask).collect();
        let mut answers = Answers::default();
        while !are_enough(&answers)
            && let Ok(Some((peer, answer))) = timeout_at(give_up_at, asks.next()).await
        {
            let Some((bucket, has_them)) = answer else { continue };
            let shares = bucket.as_deref() == Some(cold.bucket());
            answers.shares.insert(peer, shares);
            answers.has_copy |= has_them && !shares && !cold.leavers.lock().contains(&peer);
        }
        answers
    }

    /// This node's own answer.
    pub(in crate::storage) async fn answer_bucket(&self, pages: &Range<u64>) -> Answer {
        let bucket = self.cold.as_ref().map(|cold| cold.bucket().into());
        (bucket, self.has_for_good(pages).await == Ok(true))
    }

    /// Whether these `pages`, and the artifacts that they call for, would survive a power cut here. The node
    /// need not be whole: when an outage has filled every disk none is, and only an eviction frees space.
    async fn has_for_good(&self, pages: &Range<u64>) -> Result<bool, Unknown> {
        if !self.reaches(pages).await? || self.history.is_damaged() {
            return Ok(false);
        }
        // A volume has the artifacts of its pages.
        let is_stored = match self.cold.as_ref().filter(|cold| cold.is_sound()) {
            Some(cold) => cold.catalog().await.lacking(pages).is_empty(),
            None => pages.is_empty(),
        };
        Ok(is_stored
            || (self.has_taken_stock().await?
                && self.holds_artifacts_of(pages).await?
                && self.has_synced(pages).await?))
    }
}
