//! The key of every removed node is stolen. For the rest of the run it offers a forged log to all
//! the others, whichever of them are wiped or rolled back meanwhile. So this fault is not drawn.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use coppice_market::Membership;
use coppice_testbed::Thief;
use tokio::runtime::Handle;

use crate::network::{Caller, Network, Place};
use crate::plot::Plot;
use crate::process::Process;

/// Starts a thief on the machine of `node`, which has stopped.
pub(crate) fn start(node: usize, plot: &Plot, network: &Network, now: Duration) -> Process<()> {
    let (place, address) = (Place::Node(node), plot.address(node));
    let directory: Arc<[_]> = plot.keys.iter().map(|key| key.address()).collect();
    let victims: Vec<_> = directory.iter().copied().filter(|other| *other != address).collect();
    let (id, founders) =
        (plot.genesis.id(), Membership::founded_by(plot.genesis.coordinators.clone()));
    let network = network.clone();
    Process::start(now, plot.seed.0, async move {
        let caller = Arc::new(Caller {
            network: network.clone(),
            place,
            address,
            directory,
            transport: None,
        });
        let thief = Arc::new(Thief::start(id, address, &victims, founders, caller).await);
        network.lurk(place, Arc::downgrade(&thief), Handle::current());
        tracing::info!("a removed key is stolen");
        pending().await
    })
}
