//! The questions that history answers.
//!
//! Each answer reflects everything recorded before it was asked. "None" and a short page mean that
//! there is no more, never that this node does not know.

use coppice_market::{
    BatchRecord, Entry, LeaseId, LeaseRecord, OrderRecord, ProvedBatch, RollupEvent,
};
use coppice_proof::{Address, BatchId, RollupName};

use super::{SlashRecord, chapter::Record, keys::Topic, search::Search};
use crate::storage::{Storage, Unavailable};

impl Storage {
    /// The ledger's first `limit` entries from the serial `from`: all of them, or one account's.
    pub async fn ledger(
        &self,
        from: u64,
        account: Option<Address>,
        limit: usize,
    ) -> Result<Vec<Entry>, Unavailable> {
        self.entries(account.map_or(Topic::Ledger, Topic::Account), from, limit).await
    }

    pub(super) async fn entries(
        &self,
        topic: Topic,
        from: u64,
        limit: usize,
    ) -> Result<Vec<Entry>, Unavailable> {
        let pick = |record| match record {
            Record::Entry(entry) => Some((entry.serial, entry)),
            _ => None,
        };
        self.series(topic, from, limit, pick).await
    }

    /// A rollup's first `limit` events from the cursor `from`.
    pub async fn rollup_events(
        &self,
        rollup: RollupName,
        from: u64,
        limit: usize,
    ) -> Result<Vec<RollupEvent>, Unavailable> {
        let pick = |record| match record {
            Record::Rollup(event) => Some((event.cursor, *event)),
            _ => None,
        };
        self.series(Topic::Rollup(rollup), from, limit, pick).await
    }

    /// The order that an account gave under `nonce`.
    pub async fn order(
        &self,
        account: Address,
        nonce: u64,
    ) -> Result<Option<OrderRecord>, Unavailable> {
        match self.about(Topic::Order(account, nonce)).await?.pop() {
            Some(Record::Order(order)) => Ok(Some(order)),
            _ => Ok(None),
        }
    }

    /// How an offer or lease ended, if it has.
    pub async fn lease(&self, lease: LeaseId) -> Result<Option<LeaseRecord>, Unavailable> {
        match self.about(Topic::Lease(lease)).await?.pop() {
            Some(Record::Lease(record)) => Ok(Some(record)),
            _ => Ok(None),
        }
    }

    /// The slash that a lease earned, if it earned one.
    pub async fn slash(&self, lease: LeaseId) -> Result<Option<SlashRecord>, Unavailable> {
        match self.about(Topic::Slash(lease)).await?.pop() {
            Some(Record::Slash(record)) => Ok(Some(*record)),
            _ => Ok(None),
        }
    }

    /// A batch's record, if it is final. Until then the market has it.
    pub async fn batch(&self, batch: BatchId) -> Result<Option<BatchRecord>, Unavailable> {
        Ok(self.finality(batch).await?.map(|(_, record)| record))
    }

    pub(in crate::storage) async fn finality(
        &self,
        batch: BatchId,
    ) -> Result<Option<(ProvedBatch, BatchRecord)>, Unavailable> {
        match <[Record; 2]>::try_from(self.about(Topic::Finality(batch)).await?) {
            Ok([Record::Proved(proved), Record::Rollup(event)]) => Ok(Some((*proved, event.batch))),
            _ => Ok(None),
        }
    }

    async fn about(&self, topic: Topic) -> Result<Vec<Record>, Unavailable> {
        self.search(Search { topic, from: 0, chapters: 1 }).await
    }

    async fn series<T>(
        &self,
        topic: Topic,
        mut from: u64,
        limit: usize,
        pick: impl Fn(Record) -> Option<(u64, T)>,
    ) -> Result<Vec<T>, Unavailable> {
        let mut page = Vec::new();
        while page.len() < limit {
            let (before, room) = (page.len(), limit - page.len());
            let records = self.search(Search { topic, from, chapters: room }).await?;
            for (position, item) in records.into_iter().filter_map(&pick).take(room) {
                page.push(item);
                from = position.saturating_add(1);
            }
            if page.len() == before {
                break;
            }
        }
        Ok(page)
    }
}
