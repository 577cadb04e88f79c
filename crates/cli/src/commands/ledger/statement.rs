//! An account's entries, each with the lease that it paid or slashed.

use std::collections::{BTreeMap, BTreeSet};

use coppice_client::{Client, Error};
use coppice_market::{Entry, LeaseId, LeaseRecord, Reason, Timestamp};
use coppice_proof::{Address, BatchId};
use futures::{StreamExt, TryStreamExt, stream};

use super::scan::Scan;
use super::search::first_serial_since;
use crate::failure::Outcome;

const BATCHES_AT_ONCE: usize = 16;

/// Shows each entry of `account` that was made `since` then.
pub(crate) async fn read_statement(
    client: &Client,
    account: Address,
    since: Timestamp,
    mut see: impl FnMut(&Entry, Option<&LeaseRecord>),
) -> Outcome {
    let end = client.market().await?.supply.next_serial;
    let mut scan = Scan::new(client, account, first_serial_since(client, since, end).await?, end);
    while let Some(mut entries) = scan.next_page().await? {
        entries.retain(|entry| entry.made_at() >= since);
        let records = records_of(client, entries.iter().filter_map(lease_of)).await?;
        entries.iter().for_each(|it| see(it, lease_of(it).and_then(|id| records.get(&id))));
    }
    Ok(())
}

pub(super) fn lease_of(entry: &Entry) -> Option<LeaseId> {
    match entry.reason {
        Reason::Reward(lease) | Reason::Slash(lease) => Some(lease),
        _ => None,
    }
}

/// The records of those `leases` that have ended.
pub(super) async fn records_of(
    client: &Client,
    leases: impl Iterator<Item = LeaseId>,
) -> Result<BTreeMap<LeaseId, LeaseRecord>, Error> {
    let mut batches = BTreeMap::<BatchId, BTreeSet<_>>::new();
    for lease in leases {
        batches.entry(lease.job.batch).or_default().insert(lease);
    }
    let read = async |(batch, leases)| client.lease_records(batch, &leases).await;
    let records: Vec<_> =
        stream::iter(batches).map(read).buffer_unordered(BATCHES_AT_ONCE).try_concat().await?;
    Ok(records.into_iter().map(|record| (record.lease, record)).collect())
}
