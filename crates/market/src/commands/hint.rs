//! A coordinator has stopped hearing about some leases.
//!
//! One coordinator's word is enough only because so little follows from it: the job may be raced
//! sooner. The lease keeps its times, and its prover keeps its record and its chance to win.

use crate::{Hint, Market, Receipt, Refusal};

impl Market {
    pub(crate) fn hint(&mut self, hint: Hint) -> Result<Receipt, Refusal> {
        self.check_enrolled(hint.coordinator)?;
        for id in hint.leases {
            // A lease may well have ended while the hint was on its way.
            if let Ok((_, lease)) = self.find_lease(id)
                && lease.phase.takes_a_slot()
                && !lease.silent
                && self.fleet.get(lease.prover).record.silence_counts()
            {
                self.lease_mut(id).silent = true;
                self.review(id.job);
            }
        }
        Ok(Receipt::Applied)
    }
}
