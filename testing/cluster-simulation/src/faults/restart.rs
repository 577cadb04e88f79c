//! Nodes are asked to stop, and hand over the lead as they go. Their supervisors start them again.

use super::Strike;
use super::strike::DISTURBANCE;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    strike.each(&nodes, |host| host.ask_to_stop());
    strike.last(DISTURBANCE, &nodes).await;
}
