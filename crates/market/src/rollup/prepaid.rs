//! What a rollup has burnt for proofs that were never stored.
//!
//! Nobody knows at a batch's admission how many proofs it will store, so its handling fee pays for one for each job.
//! A span stores one for many. The rest of the fee is then *prepaid*, and comes off the rollup's next handling fees.
//! So every stored byte has been paid for beforehand, and a rollup burns in the long run only for what it stores.

use coppice_proof::{BatchId, Position, Profile, RollupName, Tree, Work};

use super::{Rollup, Rollups};
use crate::{Amount, BatchFees, Rules};

impl Rollup {
    /// What its next batch costs. See [`Rules::fees`].
    pub(crate) fn next_fees(
        &self,
        rules: &Rules,
        profile: &Profile,
        tree: Tree,
        work: impl Fn(Position) -> Work,
        data_bytes: u64,
    ) -> BatchFees {
        let fees = rules.fees(profile, tree, self.next_declaration(), work, data_bytes);
        BatchFees { handling_fee: fees.handling_fee.saturating_sub(self.prepaid), ..fees }
    }
}

impl Rollups {
    pub(crate) fn spend_prepaid(&mut self, name: RollupName, amount: Amount) {
        self.get_mut(name).prepaid -= amount;
    }

    /// A span has just covered so many of the batch's `jobs`.
    pub(crate) fn note_covered(&mut self, id: BatchId, jobs: u64, rules: &Rules) {
        if jobs > 0 {
            let batch = self.batch(id);
            let rules = rules.at(batch.tariff);
            let unused = rules.unused_handling_fee(batch.proof_costs(&rules), jobs);
            self.get_mut(id.rollup).prepaid += unused;
        }
    }
}
