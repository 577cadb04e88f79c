//! Reads for people who are looking around: a short page at a time.

use coppice_market::{AtRiskPage, BatchView, ProverPage};
use coppice_proof::RollupName;
use coppice_protocol::{
    AttemptPage, AttemptsQuery, BatchesQuery, Cluster, EntryPage, ProversQuery, RecentQuery,
    SlashPage, Wire,
};

use crate::majority::ByRecord;
use crate::read::read;
use crate::transport::{call, decode};
use crate::{Client, Error};

impl Client {
    /// Every member's condition, as one coordinator last heard it.
    pub async fn cluster(&self) -> Result<Cluster, Error> {
        call!(self, get_cluster, ()).await
    }

    /// A page of provers, in order of address.
    pub async fn provers(&self, query: ProversQuery) -> Result<ProverPage, Error> {
        read!(self, list_provers, query).await
    }

    /// A page of a rollup's batches, newest first. Their progress is one coordinator's word.
    pub async fn recent_batches(&self, query: BatchesQuery) -> Result<Vec<BatchView>, Error> {
        let page = self.read(|mut stub| async move {
            let answer = stub.list_batches(tonic::Request::new(query.to_wire())).await?;
            let views: Vec<BatchView> = decode(answer.into_inner())?;
            Ok(Vec::from_iter(views.into_iter().map(ByRecord)))
        });
        Ok(page.await?.into_iter().map(|ByRecord(view)| view).collect())
    }

    /// A page of the batches that are late, or expected to be, in the rollups named `after` this.
    pub async fn batches_at_risk(&self, after: Option<RollupName>) -> Result<AtRiskPage, Error> {
        read!(self, list_batches_at_risk, after).await
    }

    /// A page of the ledger, newest first.
    pub async fn recent_entries(&self, query: RecentQuery) -> Result<EntryPage, Error> {
        read!(self, list_entries, query).await
    }

    /// A page of slashes, newest first.
    pub async fn recent_slashes(&self, query: RecentQuery) -> Result<SlashPage, Error> {
        read!(self, list_slashes, query).await
    }

    /// A page of one job's offers and leases.
    pub async fn attempts(&self, query: AttemptsQuery) -> Result<AttemptPage, Error> {
        read!(self, list_attempts, query).await
    }
}
