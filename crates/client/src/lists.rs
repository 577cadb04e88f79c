//! Reads for people who are looking around: a short page at a time.

use std::collections::{BTreeMap, BTreeSet};

use coppice_market::{AtRiskPage, BatchView, LeaseId, LeaseRecord, OpenLease, ProverPage};
use coppice_proof::{BatchId, BatchQuery, RollupName};
use coppice_protocol::{
    ApiError, AttemptPage, AttemptsQuery, BatchesQuery, Cluster, EntryPage, ProversQuery,
    RecentQuery, SlashPage, TreeUpdate, Wire,
};
use futures::future::try_join_all;

use crate::read::{ByRecord, read};
use crate::transport::{Stub, call, decode};
use crate::{Client, Error};

/// So many of a batch's leases are found sooner by reading all of them.
const MANY_LEASES: usize = 8;

/// The offers and leases of one batch. A span is named by its top.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BatchLeases {
    /// Those that have not ended.
    pub open: Vec<OpenLease>,
    /// Those that have.
    pub ended: Vec<LeaseRecord>,
}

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

    /// The offers and leases of a batch so far, in the order of their names, as one coordinator has them.
    pub async fn leases(&self, batch: BatchId) -> Result<BatchLeases, Error> {
        self.trusting_one().read(|stub| leases(stub, batch)).await
    }

    /// The records of those of a `batch`'s `wanted` leases that have ended.
    pub async fn lease_records(
        &self,
        batch: BatchId,
        wanted: &BTreeSet<LeaseId>,
    ) -> Result<Vec<LeaseRecord>, Error> {
        let ask = |stub| async move {
            let mut records = match wanted.len() {
                ..MANY_LEASES => one_by_one(stub, wanted).await?,
                _ => leases(stub, batch).await?.ended,
            };
            // Others may be ending while the coordinators are asked.
            records.retain(|it| wanted.contains(&it.lease));
            Ok(records)
        };
        match self.trusts_one {
            true => self.read(ask).await,
            // A record never changes, so the answers need not be of one moment.
            false => self.agreed(0, |stub, _| ask(stub)).await,
        }
    }
}

async fn one_by_one(stub: Stub, leases: &BTreeSet<LeaseId>) -> Result<Vec<LeaseRecord>, ApiError> {
    let pages = leases.iter().map(|lease| {
        let (mut stub, query) =
            (stub.clone(), AttemptsQuery { job: lease.job, from: lease.attempt });
        async move {
            let answer = stub.list_attempts(tonic::Request::new(query.to_wire())).await?;
            let page: AttemptPage = decode(answer.into_inner())?;
            Ok::<_, ApiError>(page.ended.into_iter().find(|it| it.lease == *lease))
        }
    });
    Ok(try_join_all(pages).await?.into_iter().flatten().collect())
}

async fn leases(mut stub: Stub, batch: BatchId) -> Result<BatchLeases, ApiError> {
    let query = tonic::Request::new(BatchQuery::from(batch).to_wire());
    let mut updates = stub.watch_tree(query).await?.into_inner();
    let (mut open, mut ended) = (BTreeMap::new(), BTreeMap::new());
    loop {
        let update = updates.message().await?;
        let update: TreeUpdate =
            decode(update.ok_or_else(|| ApiError::unavailable("the stream ended"))?)?;
        open.extend(update.open.into_iter().map(|it| (it.lease, it)));
        ended.extend(update.ended.into_iter().map(|it| (it.lease, it)));
        if !update.more {
            open.retain(|lease, _| !ended.contains_key(lease));
            let (open, ended) = (open.into_values().collect(), ended.into_values().collect());
            return Ok(BatchLeases { open, ended });
        }
    }
}
