//! Those who run the coordinators, agreeing on a change of members.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use coppice_client::{Client, Signer};
use coppice_protocol::{Key, Member};
use tokio::time::sleep;

use super::connect;
use crate::network::Network;
use crate::plot::{Plot, member};

const GLANCE: Duration = Duration::from_millis(300);
const SECOND_THOUGHTS: Duration = Duration::from_secs(2);

pub(crate) struct Change {
    /// The nodes that are to be the members.
    pub(crate) members: BTreeSet<usize>,
    /// They first agree to add a node that never comes, and then think better of it.
    pub(crate) has_false_start: bool,
}

impl Change {
    /// Begins `now`, and ends when the change is complete.
    pub(crate) async fn carry_out(
        self,
        plot: Arc<Plot>,
        network: Network,
        now: Duration,
    ) -> Result<()> {
        let client = connect(&plot, &network, 0);
        let members: Vec<_> = self.members.iter().map(|&it| member(it, &plot.keys[it])).collect();
        if self.has_false_start {
            // The key of an earlier false start is retired.
            let name = format!("ghost {now:?}");
            let ghost = member(plot.keys.len(), &Key::from_seed(name.as_bytes()));
            agree(&plot, &client, members.iter().cloned().chain([ghost]).collect()).await?;
            sleep(SECOND_THOUGHTS).await;
        }
        let serial = agree(&plot, &client, members).await?;
        until_complete(&client, serial).await
    }
}

/// Ends when the change `serial` is complete.
pub(crate) async fn until_complete(client: &Client, serial: u64) -> Result<()> {
    while client.membership().await?.present().serial < serial {
        sleep(GLANCE).await;
    }
    Ok(())
}

/// Has the members consent one by one until that is enough, and gives the proposal's serial.
async fn agree(plot: &Plot, client: &Client, members: Vec<Member>) -> Result<u64> {
    let membership = client.membership().await?;
    let proposal = membership.propose(members);
    for key in plot.keys.iter().filter(|key| membership.present().includes(key.address())).cycle() {
        // A consent that an outage has held up may be refused as stale.
        if let Err(error) = Signer::new(client.clone(), key.clone()).consent(proposal.clone()).await
        {
            tracing::info!(%error, "a consent was refused");
            sleep(GLANCE).await;
        }
        if client.membership().await?.latest().serial >= proposal.serial {
            break;
        }
    }
    Ok(proposal.serial)
}
