//! Proof systems that the coordinators have agreed to add, and whose notice period has not ended.

use std::future::pending;
use std::time::Duration;

use coppice_client::{Client, Error};
use coppice_market::{AmendmentStatus, Change};
use coppice_proof::SystemName;
use coppice_protocol::Catalog;
use tokio::time::sleep;

/// The time between two looks. Each asks a majority, and a notice period may last for days.
const PAUSE: Duration = Duration::from_secs(5);

/// Those of the `wanted` that the `catalog` lacks, and that an amendment adds.
pub(super) async fn among(
    wanted: impl Iterator<Item = &SystemName>,
    catalog: &Catalog,
    client: &Client,
) -> Result<Vec<SystemName>, Error> {
    let mut lacking = Vec::from_iter(wanted.copied().filter(|&name| !catalog.has(name)));
    if !lacking.is_empty() {
        let mut agreed = client.agreed_rulebook().await?.amendments;
        // One may have come into force since the catalog was made.
        agreed.retain(|it| it.status == AmendmentStatus::Pending || it.first_entry().is_some());
        lacking.retain(|&name| {
            let mut changes = agreed.iter().flat_map(|it| &it.amendment.changes);
            changes.any(|it| matches!(it, Change::AddSystem(new) if new.name == name))
        });
    }
    Ok(lacking)
}

/// Ends once the network has one of the `awaited`.
pub(super) async fn until_one_is_added(awaited: &[SystemName], client: &Client) {
    if awaited.is_empty() {
        return pending().await;
    }
    for system in awaited {
        tracing::info!(%system, "waiting for the amendment that adds a proof system");
    }
    while !client.catalog(awaited).await.is_ok_and(|it| awaited.iter().any(|&name| it.has(name))) {
        sleep(PAUSE).await;
    }
}
