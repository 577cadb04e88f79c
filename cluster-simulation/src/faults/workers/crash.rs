//! Workers of any number of coordinators stop, and keep their disks.

use super::{DISTURBANCE, Strike};
use crate::worker_host::WorkerHost;

pub(in crate::faults) async fn kill_worker(strike: Strike<'_>) {
    crash(strike, WorkerHost::kill).await;
}

/// They lose their unsynced writes.
pub(in crate::faults) async fn cut_worker_power(strike: Strike<'_>) {
    crash(strike, WorkerHost::cut_power).await;
}

/// They wake to stale orders and sweeps, on links that their coordinators may have dropped.
pub(in crate::faults) async fn pause_worker(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let seats = strike.workers_of(&nodes);
    strike.each_worker(&seats, |worker| worker.pauses += 1);
    strike.last_on(&seats, DISTURBANCE, &nodes).await;
    strike.each_worker(&seats, |worker| worker.pauses -= 1);
}

async fn crash(mut strike: Strike<'_>, stop: fn(&mut WorkerHost)) {
    let nodes = strike.victims();
    let seats = strike.workers_of(&nodes);
    strike.each_worker(&seats, stop);
    strike.keep_workers_down(&seats, &nodes).await;
}
