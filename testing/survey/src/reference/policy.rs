//! The reference scheduler's two decisions: where a job goes, and when a lease is late. Neither
//! reads the [`World`](super::world::World).

use super::batch::Batch;
use super::{Lease, Run};
use crate::scenario::{LEAVES, Seconds};

/// A machine with this share of the typical speed may take any job.
const FAST_ENOUGH: f64 = 0.6;
/// A job is long if it takes this share of the shortest window.
const LONG_JOB: f64 = 0.2;
/// Long jobs that can wait leave this share of the slots idle, for batches with short windows.
const RESERVE: f64 = 0.4;
/// A job can wait if its slack is this share of its window.
const AMPLE_SLACK: f64 = 0.3;

impl Run<'_> {
    /// The machine for `job`, or none if it should wait. `work_ahead` waits in earlier batches.
    pub(super) fn choose(&self, batch: &Batch, job: usize, work_ahead: Seconds) -> Option<usize> {
        let fastest = self.fleet.fastest_idle()?;
        let Some(typical) = self.fleet.typical_speed else { return Some(fastest) };
        let (usual, slack) = (batch.work[job] / typical, self.slack(batch, job, typical));
        let can_wait = slack > AMPLE_SLACK * batch.window;

        let is_long = usual > LONG_JOB * self.shortest_window;
        let is_patient = batch.window > 2.0 * self.shortest_window;
        let is_short_of_slots =
            f64::from(self.fleet.idle_slots) < RESERVE * f64::from(self.fleet.slots);
        if is_long && is_patient && can_wait && is_short_of_slots {
            return None;
        }
        // A leaf with the time for a second attempt measures a new machine.
        let may_measure = job >= LEAVES && !batch.raced[job] && slack > 3.0 * usual;
        if may_measure && self.fleet.unmeasured_idle().is_some() {
            return self.fleet.unmeasured_idle();
        }
        let Some(speed) = self.fleet.speed(fastest) else {
            // A job that was late once waits for a measured machine, if any is online.
            return (!batch.raced[job] || self.fleet.capacity == 0.0).then_some(fastest);
        };
        // A slow machine may lose as much time as the queue would, or a part of the slack.
        let queue = (work_ahead + batch.ready_work) / self.fleet.capacity;
        let allowed = queue.min(slack / 2.0).max(slack / f64::from(2 * job.ilog2() + 2));
        let lost = batch.work[job] / speed - usual;
        (speed >= FAST_ENOUGH * typical || lost <= allowed).then_some(fastest)
    }

    pub(super) fn is_late(&self, lease: &Lease) -> bool {
        let Some(typical) = self.fleet.typical_speed else { return false };
        let batch = &self.batches[lease.batch];
        let can_wait = self.slack(batch, lease.job, typical) > AMPLE_SLACK * batch.window;
        let spread = self.fleet.spread();
        let margin = match (can_wait, batch.hurries) {
            (false, _) => 1.1 + 2.0 * spread,
            (true, true) => 1.3 + 3.0 * spread,
            (true, false) => 2.0 + 6.0 * spread,
        };
        let speed = self.fleet.speed(lease.machine).unwrap_or(typical);
        self.now > lease.started + self.overhead + margin * batch.work[lease.job] / speed
    }

    /// The time to spare, if `job` started now and its whole path ran at `speed`.
    fn slack(&self, batch: &Batch, job: usize, speed: f64) -> Seconds {
        let path = batch.path(job) / speed + f64::from(job.ilog2() + 1) * self.overhead;
        batch.target() - self.now - path
    }
}
