//! Where an audit gets its answers.

use coppice_client::{Client, Error};
use coppice_market::{
    AccountView, AgreedAmendment, BatchRecord, Entry, LeaseId, Membership, Supply,
};
use coppice_proof::{Address, BatchId};
use coppice_protocol::{GenesisFile, LedgerQuery, SlashReport};

type Answer<T> = Result<T, Error>;

/// The reads that an audit makes. One coordinator may give all but the agreed ones. Those and the
/// first three are taken on trust.
pub trait Source {
    /// The genesis file, checked against the network's id.
    fn genesis(&self) -> impl Future<Output = Answer<GenesisFile>>;

    /// The coordinators past and present, checked back to the genesis file.
    fn membership(&self) -> impl Future<Output = Answer<Membership>>;

    /// Every amendment of the rules, as a majority has them.
    fn amendments(&self) -> impl Future<Output = Answer<Vec<AgreedAmendment>>>;

    /// The ledger's totals.
    fn supply(&self) -> impl Future<Output = Answer<Supply>>;

    /// A page of entries, starting at the serial `from`.
    fn ledger(&self, from: u64) -> impl Future<Output = Answer<Vec<Entry>>>;

    /// How many entries a majority of the coordinators has. A source that has no majority to ask
    /// gives zero.
    fn agreed_length(&self) -> impl Future<Output = Answer<u64>> {
        async { Ok(0) }
    }

    /// Whether a majority has this very page of entries, if the source has one to ask.
    fn is_agreed(&self, _page: &[Entry]) -> impl Future<Output = Answer<bool>> {
        async { Ok(true) }
    }

    /// An account's money.
    fn account(&self, address: Address) -> impl Future<Output = Answer<AccountView>>;

    /// A batch that was accepted.
    fn batch(&self, batch: BatchId) -> impl Future<Output = Answer<BatchRecord>>;

    /// Why a lease was slashed.
    fn slash(&self, lease: LeaseId) -> impl Future<Output = Answer<SlashReport>>;
}

impl Source for Client {
    async fn genesis(&self) -> Answer<GenesisFile> {
        Ok(GenesisFile::clone(&*self.genesis().await?))
    }

    async fn membership(&self) -> Answer<Membership> {
        self.agreed_membership().await
    }

    async fn amendments(&self) -> Answer<Vec<AgreedAmendment>> {
        Ok(self.agreed_rulebook().await?.amendments)
    }

    async fn supply(&self) -> Answer<Supply> {
        Ok(self.market().await?.supply)
    }

    async fn ledger(&self, from: u64) -> Answer<Vec<Entry>> {
        Ok(self.ledger(LedgerQuery { from, ..LedgerQuery::default() }).await?.entries)
    }

    async fn agreed_length(&self) -> Answer<u64> {
        self.agreed_ledger_length().await
    }

    async fn is_agreed(&self, page: &[Entry]) -> Answer<bool> {
        let from = page.first().map_or(0, |entry| entry.serial);
        let query = LedgerQuery { from, ..LedgerQuery::default() };
        Ok(self.agreed_entries(query, from + page.len() as u64).await? == page)
    }

    async fn account(&self, address: Address) -> Answer<AccountView> {
        self.account(address).await
    }

    async fn batch(&self, batch: BatchId) -> Answer<BatchRecord> {
        Ok(self.batch(batch).await?.record)
    }

    async fn slash(&self, lease: LeaseId) -> Answer<SlashReport> {
        self.slash(lease).await
    }
}
