//! Where an audit gets its answers.

use std::ops::Range;

use bytes::Bytes;
use coppice_client::{Client, Error};
use coppice_market::{
    AccountView, AgreedAmendment, BatchRecord, Entry, LeaseId, Membership, Slash, Supply,
};
use coppice_proof::{Address, BatchId, Profile};
use coppice_protocol::{GenesisFile, RecentQuery, SlashReport};

type Answer<T> = Result<T, Error>;

/// The reads that an audit makes. The totals, the accounts and a single slash may be one coordinator's
/// word, since the audit checks those. A client takes all the rest from a majority.
pub trait Source {
    /// The genesis file, checked against the network's id.
    fn genesis(&self) -> impl Future<Output = Answer<GenesisFile>>;

    /// The coordinators past and present, checked back to the genesis file.
    fn membership(&self) -> impl Future<Output = Answer<Membership>>;

    /// Every amendment of the rules, as a majority has them.
    fn amendments(&self) -> impl Future<Output = Answer<Vec<AgreedAmendment>>>;

    /// The ledger's totals.
    fn supply(&self) -> impl Future<Output = Answer<Supply>>;

    /// The entries with these `serials`, a page at most. Nothing if a majority has other entries.
    fn ledger(&self, serials: Range<u64>) -> impl Future<Output = Answer<Option<Vec<Entry>>>>;

    /// How many entries a majority of the coordinators has. A source that has no majority to ask
    /// gives zero.
    fn agreed_length(&self) -> impl Future<Output = Answer<u64>> {
        async { Ok(0) }
    }

    /// An account's money.
    fn account(&self, address: Address) -> impl Future<Output = Answer<AccountView>>;

    /// An account's present hot keys.
    fn hot_keys(&self, address: Address) -> impl Future<Output = Answer<Vec<Address>>>;

    /// A page of the latest slashes among the entries before this `serial`.
    fn slashes_before(&self, serial: u64) -> impl Future<Output = Answer<Vec<Slash>>>;

    /// A batch that was accepted.
    fn batch(&self, batch: BatchId) -> impl Future<Output = Answer<BatchRecord>>;

    /// How a final batch was proved.
    fn profile(&self, batch: BatchId) -> impl Future<Output = Answer<Profile>>;

    /// A final batch's proof.
    fn final_proof(&self, batch: BatchId) -> impl Future<Output = Answer<Bytes>>;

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
        Ok(self.trusting_one().market().await?.supply)
    }

    async fn ledger(&self, serials: Range<u64>) -> Answer<Option<Vec<Entry>>> {
        self.entries_if_agreed(serials).await
    }

    async fn agreed_length(&self) -> Answer<u64> {
        self.agreed_ledger_length().await
    }

    async fn account(&self, address: Address) -> Answer<AccountView> {
        self.trusting_one().account(address).await
    }

    async fn hot_keys(&self, address: Address) -> Answer<Vec<Address>> {
        self.agreed_account(address, |it| it.hot_keys()).await
    }

    async fn slashes_before(&self, serial: u64) -> Answer<Vec<Slash>> {
        self.agreed_slashes(RecentQuery { before: Some(serial), ..RecentQuery::default() }).await
    }

    async fn batch(&self, batch: BatchId) -> Answer<BatchRecord> {
        self.agreed_batch(batch).await
    }

    async fn profile(&self, batch: BatchId) -> Answer<Profile> {
        self.agreed_profile(batch.rollup, batch.sequence).await
    }

    async fn final_proof(&self, batch: BatchId) -> Answer<Bytes> {
        self.agreed_final_proof(batch).await
    }

    async fn slash(&self, lease: LeaseId) -> Answer<SlashReport> {
        self.trusting_one().slash(lease).await
    }
}
