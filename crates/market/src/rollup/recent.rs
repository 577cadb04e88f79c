//! What a quote goes by, where its query leaves the work open.

use coppice_proof::Work;
use serde::{Deserialize, Serialize};

use crate::Amount;
use crate::batch::PagedManifest;

/// What a rollup's latest final batches were like.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecentBatches {
    /// The last one's mean leaf, and its merge.
    pub work: Option<(Work, Work)>,
    /// Exponentially weighted sums of their escrows, and of what provers earned.
    pub escrowed: Amount,
    pub earned: Amount,
}

/// How many batches those sums remember. One batch has too few races to go by.
const COST_MEMORY: u64 = 8;

impl RecentBatches {
    /// Its mean leaf, and its merge.
    pub(crate) fn work_of(manifest: &PagedManifest) -> (Work, Work) {
        let leaves = manifest.leaves.iter().map(|leaf| leaf.work.0);
        let mean_leaf = leaves.fold(0, u64::saturating_add) / manifest.leaves.len() as u64;
        (Work(mean_leaf), manifest.merge_work)
    }

    pub(crate) fn add(&mut self, manifest: &PagedManifest, fee: Amount, refund: Amount) {
        self.work = Some(Self::work_of(manifest));
        for (sum, sample) in [(&mut self.escrowed, fee.0), (&mut self.earned, fee.0 - refund.0)] {
            sum.0 = (sum.0 - sum.0 / COST_MEMORY).saturating_add(sample);
        }
    }
}
