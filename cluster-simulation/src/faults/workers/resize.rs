//! Workers are drained and added. Neither is a failure, so every coordinator may do so at once.

use super::{DISTURBANCE, Strike};

pub(in crate::faults) async fn drain_worker(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let seats = strike.workers_of(&nodes);
    strike.each_worker(&seats, |worker| worker.ask_to_drain());
    strike.last_on(&seats, DISTURBANCE, &nodes).await;
}

pub(in crate::faults) async fn add_worker(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    for &node in &nodes {
        if let Some(mut spare) = strike.world.workers_of(node).find(|it| !it.is_enlisted) {
            spare.is_enlisted = true;
        }
    }
    strike.last(DISTURBANCE, &nodes).await;
}
