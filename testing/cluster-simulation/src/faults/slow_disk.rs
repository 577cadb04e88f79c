//! Syncs take far longer than a round trip, which leaves much unsynced for a crash to take.

use std::time::Duration;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::plot::pick;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let delay = Duration::from_millis(pick(&mut strike.draws, [100, 500, 3_000]));
    strike.each(&nodes, |host| host.ail(|ailments| ailments.sync_delay += delay));
    strike.last(DISTURBANCE, &nodes).await;
    strike.each(&nodes, |host| host.ail(|ailments| ailments.sync_delay -= delay));
}
