//! A coordinator reads its clock. This is the only way in which time passes.

use coppice_scheduler::Now;

use crate::{BatchChange, Market, Reading, Receipt, Refusal};

impl Market {
    pub(crate) fn reading(&mut self, reading: Reading) -> Result<Receipt, Refusal> {
        let expected = self.check_enrolled(reading.coordinator)?.next_serial;
        if reading.serial != expected {
            return Err(Refusal::StaleReading { expected });
        }
        let (before, lease_before) = (self.now(), self.lease_time());
        let (was_in_doubt, generation) = (self.clock.is_in_doubt(), self.clock.generation());
        if self.clock.advance(reading, &self.rules) {
            self.scheduler.spare_leases(self.clock.returned_by());
        }
        if self.now() < before {
            self.membership.time_stepped_back();
        }
        self.backpressure.note_reading(reading.coordinator, &self.clock, &self.rules);
        self.mark_late();
        let (time, lease) = (self.clock.now(), self.clock.lease_time());
        self.scheduler.tick(Now { time, lease, queue_delay: self.backpressure.queue_delay() });
        if was_in_doubt && !self.clock.is_in_doubt() {
            self.recount_custody();
        }
        if self.clock.generation() > generation.max(self.membership.latest().serial) {
            self.excuse_for_rollback();
        }
        self.ring_alarms();
        self.end_rests();
        self.enact_due_amendments();
        self.follow_load(lease_before);
        self.hash_some_holdings();
        let Market { panels, rollups, provers, rules, clock, .. } = self;
        for (id, failing) in panels.advance(&reading, clock, rollups, provers, rules) {
            self.rollups.batch_mut(id).record.failing = Some(failing);
            self.tell_readers(id, BatchChange::Failing);
        }
        Ok(Receipt::Applied)
    }
}
