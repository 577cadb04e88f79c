//! How long a merge waits between the sending of its second child and its offer reaching a prover.
//!
//! A batch's critical path has one such wait for each level. It takes in the child's whole way
//! through vetting and the log, and any time for which no prover was free.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_proof::JobId;

use super::Latency;
use crate::history::story::Story;
use crate::history::{Fact, Observation, Step};

#[derive(Default)]
pub(super) struct Handovers {
    merges: BTreeMap<JobId, Merge>,
    waits: Vec<Duration>,
}

#[derive(Default)]
struct Merge {
    /// When a valid proof of each child was first sent.
    children: [Option<Duration>; 2],
    was_offered: bool,
}

impl Handovers {
    pub(super) fn observe(&mut self, &Observation { at, ref fact }: &Observation, story: &Story) {
        let Fact::Lease { lease, step, .. } = fact else { return };
        let JobId { batch, position } = lease.job;
        match step {
            Step::Delivering { valid: true } | Step::DeliveringAhead { valid: true } => {
                let tree = story.rollups.get(&batch.rollup).map(|it| it.tree(batch.sequence));
                let Some(parent) = tree.and_then(|tree| tree.parent(position)) else { return };
                let merge = self.merges.entry(batch.job(parent)).or_default();
                merge.children[usize::from(parent.left_child() != Some(position))]
                    .get_or_insert(at);
            }
            Step::Offered { .. } => {
                if let Some(merge) = self.merges.get_mut(&lease.job)
                    && let Merge { children: [Some(left), Some(right)], was_offered: false } =
                        *merge
                {
                    merge.was_offered = true;
                    self.waits.push(at.saturating_sub(left.max(right)));
                }
            }
            _ => {}
        }
    }

    /// Forgets a job that will not be offered again.
    pub(super) fn settle(&mut self, job: JobId) {
        self.merges.remove(&job);
    }

    /// In real milliseconds.
    pub(super) fn finish(self, speedup: u32) -> Latency {
        Latency::in_milliseconds(self.waits.into_iter().map(|wait| wait / speedup))
    }
}
