//! Proof systems that the coordinators have agreed to add, and that the network does not have yet.

use std::convert::Infallible;
use std::time::Duration;

use coppice_client::{Client, Error};
use coppice_market::{Change, NewSystem};
use coppice_proof::{SystemName, Systems};
use coppice_protocol::Catalog;
use tokio::time::sleep;

use super::settings::Settings;
use crate::failure::Outcome;

/// The time between two looks. Each asks a majority, and a notice period may last for days.
const PAUSE: Duration = Duration::from_secs(5);

/// What the network requires of the proof systems that a prover runs.
pub(super) struct Requirements {
    /// An awaited system is pinned as by its latest amendment.
    pub(super) catalog: Catalog,
    /// One whose amendment was cancelled is awaited too: that must not keep a daemon from its other leases.
    pub(super) awaited: Vec<SystemName>,
}

impl Requirements {
    pub(super) async fn read(settings: &Settings, client: &Client) -> Result<Self, Error> {
        let (mut catalog, wanted) = (client.genesis().await?.catalog(), settings.backends.keys());
        let mut awaited = Vec::from_iter(wanted.copied().filter(|&name| !catalog.has(name)));
        if !awaited.is_empty() {
            let amendments = client.agreed_rulebook().await?.amendments;
            NewSystem::added_by(&amendments).into_iter().for_each(|system| catalog.add(system));
            awaited.retain(|&name| !catalog.has(name));
            for change in amendments.iter().rev().flat_map(|it| &it.amendment.changes) {
                if let Change::AddSystem(system) = *change {
                    catalog.add(system);
                }
            }
            awaited.retain(|&name| catalog.has(name));
        }
        Ok(Self { catalog, awaited })
    }
}

/// Starts each of the `awaited` once the network has it, and hands it to `take_up`.
pub(super) async fn start_when_added(
    mut awaited: Vec<SystemName>,
    settings: &Settings,
    client: &Client,
    take_up: impl Fn(Systems),
) -> Outcome<Infallible> {
    for system in &awaited {
        tracing::info!(%system, "waiting for an amendment to add a proof system");
    }
    while !awaited.is_empty() {
        sleep(PAUSE).await;
        if let Ok(catalog) = client.catalog(&awaited).await {
            take_up(settings.systems(&catalog, |it| awaited.contains(&it) && catalog.has(it))?);
            awaited.retain(|&name| !catalog.has(name));
        }
    }
    std::future::pending().await
}
