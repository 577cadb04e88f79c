//! The ledger from its end backwards.
//!
//! This node's pointers only suggest where a page starts. The page itself is then read forwards,
//! by the one search that knows about gaps, so it never leaves out an entry.

use coppice_market::Entry;
use coppice_proof::Address;

use super::keys::{Key, Topic};
use super::{View, lineage::Doubt};
use crate::storage::{Storage, Unavailable};

/// How far a page may turn out to be from its suggested start. Only a gap puts it further.
const MOST_ENTRIES_READ: usize = 10_000;

impl Storage {
    /// The ledger's last `limit` entries before the serial `before`, newest first: all of them, or
    /// one account's.
    pub async fn recent_entries(
        &self,
        account: Option<Address>,
        before: u64,
        limit: usize,
    ) -> Result<Vec<Entry>, Unavailable> {
        match account {
            Some(account) => self.recent(Topic::Account(account), before, limit).await,
            None => {
                let from = before.saturating_sub(limit as u64);
                self.read_back(Topic::Ledger, from, before, limit).await
            }
        }
    }

    /// The same for the first entry of each slash.
    pub async fn recent_slashes(
        &self,
        prover: Option<Address>,
        before: u64,
        limit: usize,
    ) -> Result<Vec<Entry>, Unavailable> {
        self.recent(Topic::Slashes(prover), before, limit).await
    }

    async fn recent(
        &self,
        topic: Topic,
        before: u64,
        limit: usize,
    ) -> Result<Vec<Entry>, Unavailable> {
        let from = self.step_back(topic, before, limit).await?;
        self.read_back(topic, from, before, limit).await
    }

    /// A position from which there are at least `steps` records until `before`, or else zero.
    pub(super) async fn step_back(
        &self,
        topic: Topic,
        before: u64,
        steps: usize,
    ) -> Result<u64, Unavailable> {
        let (doubt, view) = (self.doubt().await?, self.history.view().await?);
        let (own, gaps) =
            (view.step_back(topic, before, steps, doubt).await, view.coverage.gaps.clone());
        drop(view);
        let Some(cold) = self.cold.as_ref().filter(|_| doubt.spares_store_from(0)) else {
            return Ok(own);
        };
        Ok(cold.step_back(topic, own..before, &gaps, steps).await.unwrap_or(own))
    }

    async fn read_back(
        &self,
        topic: Topic,
        mut from: u64,
        before: u64,
        limit: usize,
    ) -> Result<Vec<Entry>, Unavailable> {
        let mut entries = Vec::new();
        while entries.len() < MOST_ENTRIES_READ {
            // One more than a page, so that the usual read shows at once that it has reached the end.
            let found = self.entries(topic, from, limit + 1).await?;
            let is_last = found.len() <= limit || found[limit].serial >= before;
            from = found.last().map_or(from, |last| last.serial + 1);
            entries.extend(found.into_iter().filter(|entry| entry.serial < before));
            if is_last {
                return Ok(entries.into_iter().rev().take(limit).collect());
            }
        }
        Err(Unavailable::History)
    }
}

impl View<'_> {
    /// As [`Storage::step_back`], by the table alone.
    async fn step_back(&self, topic: Topic, before: u64, steps: usize, doubt: Doubt) -> u64 {
        let key = |position| Key::Pointer(topic, position).encode();
        // The record at a pointer's own position counts at once, and its others from the next step.
        let (mut position, mut passed, mut beside) = (before, 0, 0);
        while passed < steps {
            let row = self.read(|table| table.last(key(0)..key(position))).await;
            // Zero is always far enough back.
            let Ok(Some(row)) = row else { return 0 };
            let earlier = self.follow(row).await.filter(|it| it.pointer.page >= doubt.end);
            let Some(earlier) = earlier else { return 0 };
            (position, passed) = (earlier.position, passed + beside + 1);
            beside = earlier.pointer.records - 1;
        }
        position
    }
}
