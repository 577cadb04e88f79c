//! Reads for people who are looking around: a short page at a time.

use coppice_market::{AtRiskPage, BatchView, ProverPage};
use coppice_proof::RollupName;
use coppice_protocol::{
    AttemptPage, AttemptsQuery, BatchesQuery, Cluster, EntryPage, ProversQuery, RecentQuery,
    SlashPage,
};

use crate::{Client, Error, transport::call};

impl Client {
    /// Every member's condition, as one coordinator last heard it.
    pub async fn cluster(&self) -> Result<Cluster, Error> {
        call!(self, get_cluster, ()).await
    }

    /// A page of provers, in order of address.
    pub async fn provers(&self, query: ProversQuery) -> Result<ProverPage, Error> {
        call!(self, list_provers, query).await
    }

    /// A page of a rollup's batches, newest first.
    pub async fn recent_batches(&self, query: BatchesQuery) -> Result<Vec<BatchView>, Error> {
        call!(self, list_batches, query).await
    }

    /// A page of the batches that are late, or expected to be, in the rollups named `after` this.
    pub async fn batches_at_risk(&self, after: Option<RollupName>) -> Result<AtRiskPage, Error> {
        call!(self, list_batches_at_risk, after).await
    }

    /// A page of the ledger, newest first.
    pub async fn recent_entries(&self, query: RecentQuery) -> Result<EntryPage, Error> {
        call!(self, list_entries, query).await
    }

    /// A page of slashes, newest first.
    pub async fn recent_slashes(&self, query: RecentQuery) -> Result<SlashPage, Error> {
        call!(self, list_slashes, query).await
    }

    /// A page of one job's offers and leases.
    pub async fn attempts(&self, query: AttemptsQuery) -> Result<AttemptPage, Error> {
        call!(self, list_attempts, query).await
    }
}
