//! A worker with no link asks the network whether its coordinator has moved.
//!
//! A coordinator redirect only the workers on its roll. That lacks any that have drained, and a new
//! machine may have no roll.

use std::convert::Infallible;
use std::time::Duration;

use coppice_client::{Client, Error};
use coppice_proof::Address;
use coppice_protocol::GenesisFile;
use tokio::time::sleep;

use crate::Process;
use crate::link::{Home, places_since_a_move};

/// The pause between two rounds. Each costs every founder a handshake.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);

pub(super) async fn look_for_a_move(
    process: &Process,
    coordinator: Address,
    home: &Home,
) -> Infallible {
    loop {
        sleep(SEARCH_INTERVAL).await;
        if process.uplink.outage().is_some()
            && let Err(error) = Box::pin(ask_founders(&process.genesis, coordinator, home)).await
        {
            tracing::debug!(%error, "no founder says where the coordinator is");
        }
    }
}

/// The client checks each answer's signatures against the `genesis` file.
async fn ask_founders(
    genesis: &GenesisFile,
    coordinator: Address,
    home: &Home,
) -> Result<(), Error> {
    let client =
        Client::builder(genesis.urls()).network(genesis.id()).patience(SEARCH_INTERVAL).build()?;
    for chain in client.local_memberships().await?.into_iter().flat_map(|(_, answer)| answer) {
        home.take_hint(places_since_a_move(&chain, coordinator).unwrap_or_default());
    }
    Ok(())
}
