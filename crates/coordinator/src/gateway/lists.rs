//! Short pages for people who are looking around.

use coppice_market::{
    AtRiskPage, BatchView, Entry, Market, ProverPage, Reason, Refusal, Timestamp,
};
use coppice_proof::{Address, BatchQuery, RollupName, Sequence};
use coppice_protocol::{ApiError, BatchesQuery, EntryPage, ProversQuery, RecentQuery, SlashPage};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::MutexGuard;

use super::Reads;
use crate::storage::{UnindexedSlashes, missing_from_history};

/// Each item of a page may take a few requests to a history store, in turn.
const READS_AT_ONCE: usize = 16;
/// The version of the rules from which on every slash is in the index.
const FULLY_INDEXED: u32 = 7;

impl Reads {
    /// A page of provers, in order of address.
    pub async fn provers(&self, query: ProversQuery) -> Result<ProverPage, ApiError> {
        let from = query.from.unwrap_or(Address::ZERO);
        self.log.consult(|market| market.provers(from, query.page_size())).await
    }

    /// A page of a rollup's batches, newest first, as they all were at one moment.
    pub async fn recent_batches(&self, query: BatchesQuery) -> Result<Vec<BatchView>, ApiError> {
        let name = query.rollup;
        let look = |market: &Market| {
            let next = market.rollup(name).ok_or(Refusal::UnknownRollup(name))?.next_sequence;
            let numbers = (0..query.before.unwrap_or(next).min(next).0).rev().map(Sequence);
            let view = |number| market.batch(market.batch_id(name, number)?);
            Ok(Vec::from_iter(numbers.take(query.page_size()).map(|it| (it, view(it)))))
        };
        let seen = self.log.read_rollup(name, self.replica.look(look)).await?;
        // What the market has forgotten is final, so it is the same whenever it is read.
        let complete = |(number, view)| async move {
            match view {
                Some(view) => Ok(view),
                None => self.accepted_batch(BatchQuery::latest(name, number)).await,
            }
        };
        let page = stream::iter(seen).map(complete).buffered(READS_AT_ONCE).try_collect();
        self.replica.answer(page).await
    }

    /// A page of the batches that are late, or expected to be.
    pub async fn batches_at_risk(&self, after: Option<RollupName>) -> Result<AtRiskPage, ApiError> {
        self.log.consult(|market| market.batches_at_risk(after)).await
    }

    /// A page of the ledger, newest first.
    pub async fn recent_entries(&self, query: RecentQuery) -> Result<EntryPage, ApiError> {
        let (before, size) = (self.end_of(query).await?, query.page_size());
        let mut entries = self.storage.recent_entries(query.account, before, size + 1).await?;
        let next = cut(&mut entries, size);
        Ok(EntryPage { entries, next })
    }

    /// A page of slashes, newest first.
    pub async fn recent_slashes(&self, query: RecentQuery) -> Result<SlashPage, ApiError> {
        let (before, size) = (self.end_of(query).await?, query.page_size());
        let mut entries = self.storage.recent_slashes(query.account, before, size + 1).await?;
        if let Some(upgrade) = self.fully_indexed_since()
            && entries.get(size).is_none_or(|oldest| oldest.time <= upgrade)
            && let Some(unindexed) = self.find_unindexed_slashes(query.account, upgrade).await?
        {
            unindexed.add_to(&mut entries, query.account, before, size + 1);
        }
        let next = cut(&mut entries, size);
        let read = |entry: Entry| async move {
            let Reason::Slash(lease) = entry.reason else { return Err(missing_from_history()) };
            self.storage.bare_slash(lease).await?.ok_or_else(missing_from_history)
        };
        let slashes = stream::iter(entries).map(read).buffered(READS_AT_ONCE).try_collect().await?;
        Ok(SlashPage { slashes, next })
    }

    /// The era of an upgrade begins some time after its rules do.
    fn fully_indexed_since(&self) -> Option<Timestamp> {
        let market = self.replica.market();
        let mut eras = market.membership().eras.iter();
        let era = eras.find(|era| era.agreement.proposal.version >= FULLY_INDEXED);
        let is_upgraded = market.membership().latest().version >= FULLY_INDEXED;
        is_upgraded.then(|| era.map_or(Timestamp(u64::MAX), |era| era.since))
    }

    /// Searches one `account` or all, each once in the life of the process. An account that can have no
    /// such slash gets nothing, and waits for no other's search.
    async fn find_unindexed_slashes(
        &self,
        account: Option<Address>,
        upgrade: Timestamp,
    ) -> Result<Option<MutexGuard<'_, UnindexedSlashes>>, ApiError> {
        let Some(account) = account else {
            return self.search_all_provers(upgrade).await.map(Some);
        };
        let read = |market: &Market| {
            (market.prover(account).map(|it| it.tally), market.supply().next_serial)
        };
        let (tally, length) = read(&self.replica.market());
        let Some(tally) = tally.filter(|&it| UnindexedSlashes::are_possible(it)) else {
            return Ok(None);
        };
        let mut slashes = self.unindexed_slashes.lock().await;
        if !slashes.is_complete {
            slashes.search(&self.storage, (account, tally), length, upgrade).await?;
        }
        Ok(Some(slashes))
    }

    async fn search_all_provers(
        &self,
        upgrade: Timestamp,
    ) -> Result<MutexGuard<'_, UnindexedSlashes>, ApiError> {
        let mut slashes = self.unindexed_slashes.lock().await;
        let (mut from, size) = (Address::ZERO, ProversQuery::default().page_size());
        while !slashes.is_complete {
            let read = |market: &Market| (market.provers(from, size), market.supply().next_serial);
            let (page, length) = read(&self.replica.market());
            for prover in page.provers {
                slashes
                    .search(&self.storage, (prover.address, prover.tally), length, upgrade)
                    .await?;
            }
            (slashes.is_complete, from) = (page.next.is_none(), page.next.unwrap_or(from));
        }
        Ok(slashes)
    }

    async fn end_of(&self, query: RecentQuery) -> Result<u64, ApiError> {
        let end = self.log.consult(|market| market.supply().next_serial).await?;
        Ok(end.min(query.before.unwrap_or(end)))
    }
}

/// Cuts `entries` down to a page, and says where the next one starts if any were left over.
fn cut(entries: &mut Vec<Entry>, size: usize) -> Option<u64> {
    let next = entries.get(size).map(|entry| entry.serial + 1);
    entries.truncate(size);
    next
}
