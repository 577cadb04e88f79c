//! Nodes freeze, and wake to overdue timers and a backlog of stale messages.

use coppice_lab::scenario::FaultKind;

use super::Strike;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    strike.each(&nodes, |host| host.ail(|ailments| ailments.pauses += 1));
    strike.last(FaultKind::Pause, &nodes).await;
    strike.each(&nodes, |host| host.ail(|ailments| ailments.pauses -= 1));
}
