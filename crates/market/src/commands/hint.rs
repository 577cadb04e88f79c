//! A coordinator has stopped hearing about some leases.
//!
//! One coordinator's word is enough only because so little follows from it: the job may be raced
//! sooner. The lease keeps its times, and its prover keeps its record and its chance to win.

use coppice_proof::Address;
use coppice_scheduler::LeaseEvent;

use crate::{Hint, LeaseId, Market, Receipt, Refusal};

impl Market {
    pub(crate) fn hint(&mut self, hint: Hint) -> Result<Receipt, Refusal> {
        self.check_enrolled(hint.coordinator)?;
        for id in hint.leases {
            if self.heeds(hint.coordinator, id) {
                self.rollups.lease_mut(id).hinted_by = Some(hint.coordinator);
                self.scheduler.lease_changed(id, LeaseEvent::Silent);
            }
        }
        Ok(Receipt::Applied)
    }

    /// A coordinator may cast doubt on one lease of a job at a time. Otherwise it could hint at
    /// each rescuer in turn, until the whole fleet was working on that job.
    fn heeds(&self, coordinator: Address, id: LeaseId) -> bool {
        // A lease may well have ended while the hint was on its way.
        let Ok((batch, lease)) = self.rollups.find_lease(id) else { return false };
        let now = self.clock.lease_time();
        let row = lease.terms.span(id.job.position).row(batch.tree());
        let mut rivals = row.flat_map(|job| batch.active_over(job));
        lease.takes_a_slot()
            && lease.hinted_by.is_none()
            && !rivals.any(|rival| rival.hinted_by == Some(coordinator) && !rival.is_overdue(now))
    }
}
