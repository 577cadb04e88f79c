//! A coordinator reads its clock. This is the only way in which time passes.

use coppice_scheduler::{Ending, LeaseEvent, Now};

use crate::lease::Timeout;
use crate::{BatchChange, LeaseId, LeaseOutcome, Market, Reading, Receipt, Refusal};

impl Market {
    pub(crate) fn reading(&mut self, reading: Reading) -> Result<Receipt, Refusal> {
        let expected = self.check_enrolled(reading.coordinator)?.next_serial;
        if reading.serial != expected {
            return Err(Refusal::StaleReading { expected });
        }
        let (before, lease_time) = (self.now(), self.lease_time());
        self.clock.advance(reading, &self.rules);
        if self.now() < before {
            self.membership.time_stepped_back();
        }
        let elapsed = self.lease_time() - lease_time;
        self.backpressure.note_reading(reading.coordinator, elapsed, &self.clock, &self.rules);
        self.mark_late();
        let (time, lease) = (self.clock.now(), self.clock.lease_time());
        self.scheduler.tick(Now { time, lease, queue_delay: self.backpressure.queue_delay() });
        self.ring_alarms();
        for (id, failing) in self.panels.advance(&reading, &self.rollups, &self.provers) {
            self.rollups.batch_mut(id).record.failing = Some(failing);
            self.tell_readers(id, BatchChange::Failing);
        }
        Ok(Receipt::Applied)
    }

    fn ring_alarms(&mut self) {
        while let Some(job) = self.rollups.due_alarm(self.clock.lease_time()) {
            let leases = &self.rollups.contest_mut(job).leases;
            for attempt in leases.iter().map(|lease| lease.attempt).collect::<Vec<_>>() {
                self.time_out(LeaseId { job, attempt });
            }
            self.job_changed(job);
        }
    }

    fn time_out(&mut self, id: LeaseId) {
        // One lapse can push an older lapsed offer out of the list.
        let Ok((batch, lease)) = self.rollups.find_lease(id) else { return };
        let (prover, system) = (lease.prover, batch.profile.system);
        let checks = self.backpressure.check_progress(system);
        let strikes = self.provers.get(prover).career(system).strikes;
        let Some(timeout) = lease.timeout(&self.clock, &self.rules, checks, strikes) else {
            return;
        };
        match timeout {
            Timeout::Lapse => self.lapse(id),
            Timeout::Release(phase) => {
                self.enter_phase(id, phase);
                self.scheduler.lease_changed(id, LeaseEvent::Expired);
            }
            Timeout::Postpone(until) => {
                let lease = self.rollups.lease_mut(id);
                lease.postponed_until = until;
                if lease.phase.is_stuck() {
                    // It may have been overtaken since, which takes its prover off the panels.
                    self.update_prover(prover, |_, _| None);
                }
            }
            Timeout::Slash(term) => self.settle_expiry(id, term),
            Timeout::Excuse { is_strike } => {
                if is_strike {
                    self.update_prover(prover, |it, _| it.add_strike(system));
                    self.scheduler.lease_changed(id, LeaseEvent::Ended(Ending::Forged));
                }
                self.end_lease(id, LeaseOutcome::Excused, None);
            }
            Timeout::ReturnBond => self.void_waiting_slash(id),
        }
    }
}
