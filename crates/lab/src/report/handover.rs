//! How long a merge waits between the sending of its second child and its offer reaching a prover.
//! A crown waits once, from the last child of its row.
//!
//! A batch's critical path has one such wait for each level. It takes in the child's whole way
//! through vetting and the log, and any time for which no prover was free.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_proof::{JobId, JobSpan};

use super::Latency;
use crate::history::story::{JobStory, LeaseStory, Story};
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
            Step::Offered { extent, .. } => {
                let span = JobSpan { top: position, height: extent.height };
                let sent = span.row(story.tree(batch)).filter_map(|job| {
                    let merge = self.merges.get_mut(&batch.job(job))?;
                    let sent = merge.children[0]?.max(merge.children[1]?);
                    (!std::mem::replace(&mut merge.was_offered, true)).then_some(sent)
                });
                self.waits.extend(sent.max().map(|sent| at.saturating_sub(sent)));
            }
            _ => {}
        }
    }

    /// Forgets the jobs that will not be offered again.
    pub(super) fn settle(&mut self, job: &JobStory, story: &Story) {
        let JobId { batch, position } = job.id;
        let span = job.rewarded().map_or(JobSpan::single(position), LeaseStory::span);
        span.jobs(story.tree(batch)).for_each(|it| _ = self.merges.remove(&batch.job(it)));
    }

    /// In real milliseconds.
    pub(super) fn finish(self, speedup: u32) -> Latency {
        Latency::in_milliseconds(self.waits.into_iter().map(|wait| wait / speedup))
    }
}
