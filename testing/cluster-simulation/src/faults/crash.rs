//! Anything from one node to all of them lose power, and their unsynced writes, or are killed.

use coppice_lab::scenario::FaultKind;
use rand::Rng;

use super::Strike;
use crate::host::Host;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let crash = if strike.draws.random_ratio(2, 3) { Host::cut_power } else { Host::kill };
    strike.each(&nodes, crash);
    strike.keep_down(FaultKind::Kill, &nodes).await;
}
