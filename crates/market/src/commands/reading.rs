//! A coordinator reads its clock. This is the only way in which time passes.

use coppice_scheduler::Now;

use crate::{Market, Reading, Receipt, Refusal};

impl Market {
    pub(crate) fn reading(&mut self, reading: Reading) -> Result<Receipt, Refusal> {
        let expected = self.check_enrolled(reading.coordinator)?.next_serial;
        if reading.serial != expected {
            return Err(Refusal::StaleReading { expected });
        }
        let before = self.now();
        self.clock.advance(reading, &self.rules);
        if self.now() < before {
            // They are dated by the time, so one that had expired would count again.
            self.membership.pledges.clear();
        }
        self.presence.heard_from(reading.coordinator, self.clock.lease_time(), &self.rules);
        self.note_workloads();
        self.checkers.take_stock(&self.clock, &self.presence);
        self.mark_late();
        let (time, lease) = (self.clock.now(), self.clock.lease_time());
        self.scheduler.tick(Now { time, lease, queue_delay: self.queue_delay() });
        self.ring_alarms();
        self.advance_panels(&reading);
        Ok(Receipt::Applied)
    }
}
