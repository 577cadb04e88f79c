//! A proposed member is ready. If that completes a change, leases keep what the old members gave them.

use crate::{LeaseId, Market, Readiness, Receipt, Refusal};

impl Market {
    /// A prover whose proof the old majority received has done its part, although the new majority
    /// may never get the bytes.
    pub(crate) fn ready(&mut self, readiness: Readiness) -> Result<Receipt, Refusal> {
        let (quorum, eras) = (self.membership.quorum(), self.membership.eras.len());
        let receipt = self.membership.ready(readiness, &mut self.clock)?;
        if self.membership.eras.len() > eras {
            let protected = self.rollups.batches().flat_map(|batch| {
                let leases = batch.leases().filter(|(_, lease)| lease.is_protected(&quorum));
                leases.map(|(job, it)| LeaseId { job: batch.id().job(job), attempt: it.attempt })
            });
            for id in Vec::from_iter(protected) {
                self.rollups.lease_mut(id).was_protected = true;
            }
        }
        Ok(receipt)
    }
}
