//! Short pages for people who are looking around.

use coppice_market::{
    AtRiskPage, BatchView, Entry, Market, ProverPage, Reason, Refusal, Timestamp,
};
use coppice_proof::{Address, BatchQuery, RollupName, Sequence};
use coppice_protocol::{ApiError, BatchesQuery, EntryPage, ProversQuery, RecentQuery, SlashPage};
use futures::{StreamExt, TryStreamExt, stream};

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
        let look = self.replica.look(|market| Ok(market.batches_at_risk(after)));
        self.log.read_rollup(None, look).await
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
        {
            self.add_unindexed_slashes(&mut entries, query, before, upgrade).await?;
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

    /// Searches one account or all, each once in the life of the process. An account that can have no
    /// such slash gets nothing, and waits for no other's search.
    async fn add_unindexed_slashes(
        &self,
        page: &mut Vec<Entry>,
        query: RecentQuery,
        before: u64,
        upgrade: Timestamp,
    ) -> Result<(), ApiError> {
        let (account, size) = (query.account, query.page_size());
        let tally = |account| self.replica.market().prover(account).map(|it| it.tally);
        if account.is_some_and(|it| !tally(it).is_some_and(UnindexedSlashes::are_possible)) {
            return Ok(());
        }
        let mut all = self.unindexed_slashes.lock().await;
        match self.search_provers(&mut all, account, upgrade).await {
            Ok(()) => all.add_to(page, account, before, size + 1),
            // The oldest history may be in a store that is out, and a full page does not need it.
            Err(error) => {
                let mut recent = UnindexedSlashes::starting_at(page.get(size).ok_or(error)?.serial);
                self.search_provers(&mut recent, account, upgrade).await?;
                recent.add_to(page, account, before, size + 1);
            }
        }
        Ok(())
    }

    async fn search_provers(
        &self,
        slashes: &mut UnindexedSlashes,
        account: Option<Address>,
        upgrade: Timestamp,
    ) -> Result<(), ApiError> {
        if let Some(account) = account.filter(|_| !slashes.is_complete) {
            let read = |market: &Market| {
                (market.prover(account).map(|it| it.tally), market.supply().next_serial)
            };
            let (tally, length) = read(&self.replica.market());
            let prover = (account, tally.unwrap_or_default());
            return Ok(slashes.search(&self.storage, prover, length, upgrade).await?);
        }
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
        Ok(())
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
