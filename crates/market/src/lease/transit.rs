//! When a job is late because of its bytes, so that a race would only make every job later.
//!
//! A copy's proof must cross the same links, disks and checkers as the proof that it races, and behind it.
//! Idle provers cost nothing, but those are shared. So each race lengthens the queue that caused it.

use coppice_scheduler::LeaseEvent;

use crate::{LeaseId, Market};

/// What a healthy link carries at the least: 20 MB a second.
const BYTES_PER_MILLISECOND: u64 = 20_000;
/// Stalls on every level of a tree may go unraced for one part in this many of the batch's time left.
const SLACK_DIVISOR: u64 = 4;

impl Market {
    /// Spares a new lease while its batch has time to spare, if the lines are busy, or its proof takes longer to move than to make.
    pub(super) fn spare_if_mostly_bytes(&mut self, id: LeaseId) {
        let Ok((batch, lease)) = self.rollups.find_lease(id) else { return };
        let to_move = batch.proof_costs(&self.rules).billed_bytes / BYTES_PER_MILLISECOND;
        let work = batch.work_on(lease.terms.span(id.job.position), lease.terms.slots);
        if self.backpressure.are_lines_busy() || to_move > batch.tariff.billed(work).0 {
            let levels = u64::from(batch.tree().depth().get()) + 1;
            let time_left = batch.record.admission.deadline - self.clock.now();
            let wait = time_left.scaled(1, SLACK_DIVISOR * levels).min(lease.terms.time_allowed);
            self.scheduler.lease_changed(id, LeaseEvent::InTransit(lease.terms.offered_at + wait));
        }
    }
}
