//! Reads fail for a while, as on a network disk whose path is down. Nothing is damaged, so this may
//! strike every node at once. Half the time the nodes have to start meanwhile.

use rand::Rng;

use super::Strike;
use crate::host::Host;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    if strike.draws.random() {
        strike.each(&nodes, Host::kill);
    }
    strike.fail_stores(&nodes, |ailments| &mut ailments.failing_reads).await;
}
