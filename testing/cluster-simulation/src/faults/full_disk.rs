//! Writes fail with no warning. The node must stop without acknowledging them, however often it is restarted.

use super::Strike;
use super::strike::DISTURBANCE;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    strike.each(&nodes, |host| host.ail(|ailments| ailments.full_disks += 1));
    strike.last(DISTURBANCE, &nodes).await;
    strike.each(&nodes, |host| host.ail(|ailments| ailments.full_disks -= 1));
}
