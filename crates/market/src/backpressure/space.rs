//! Admission control for the coordinators' disks.
//!
//! Each coordinator reserves space for all that the open batches have yet to store, and reports its
//! [`Space`] with its readings. The market goes by the best state that a majority is in.

use coppice_proof::{BatchId, Tree};
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::proof_costs::ProofCosts;
use crate::rollup::Rollup;
use crate::{BatchFinding, Copies, Footprint, Market, Refusal, Rules, Span, Submission};

/// The history that is reserved for one job, in bytes. A job leaves about 630, its part of the
/// stand-in's final proof included. The rest is for repeated leases, and for compaction.
const HISTORY_BYTES_PER_JOB: u64 = 2 << 10;

/// How much disk space a coordinator has, from the worst to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Space {
    /// It cannot store a proof.
    Full,
    /// What it has is reserved for the open batches.
    Short,
    /// It has some to spare for new batches and orders.
    #[default]
    Ample,
}

impl Rules {
    /// The most that a coordinator writes to remember which requests of one lease came in time, in
    /// bytes. It holds the longest request, or six of the usual length. Each job reserves it once.
    pub const MEMO_BYTES_PER_LEASE: u64 = 3 << 10;
}

impl ProofCosts {
    /// The bytes to reserve for so many `jobs`: their proofs, memos and history. The final proof
    /// counts as one more. Neither it nor the last job's proof is left to a worker.
    fn space_for(self, jobs: u64) -> Footprint {
        let may_be_placed = self.reserved_bytes <= Rules::MOST_PLACED_BYTES;
        let inner = if may_be_placed { jobs.saturating_sub(1) } else { 0 };
        let whole = jobs + 1 - inner;
        let records = jobs * Rules::MEMO_BYTES_PER_LEASE + (jobs + 1) * HISTORY_BYTES_PER_JOB;
        Footprint::of_blobs(inner, inner.saturating_mul(self.reserved_bytes))
            + Footprint::on_own_disk(whole.saturating_mul(self.reserved_bytes))
            + Footprint::on_own_disk(records + self.space_for_seals(jobs))
    }

    /// All that a batch ever stores, if its data and its witnesses have so many bytes, and spans have `covered` so many jobs.
    fn space_for_whole(
        self,
        tree: Tree,
        covered: u32,
        data_bytes: u64,
        witness_bytes: u64,
    ) -> Footprint {
        self.space_for(tree.jobs() as u64 - u64::from(covered))
            + Footprint::on_own_disk(data_bytes)
            + Footprint::of_blobs(tree.leaves().into(), witness_bytes)
    }
}

impl Market {
    /// The bytes to reserve for a new batch, given what was found in its data.
    pub fn space_for_batch(&self, submission: &Submission, finding: &BatchFinding) -> Footprint {
        let BatchFinding { profile, plans, .. } = finding;
        let rollup = self.rollups.find(submission.batch.rollup).ok();
        let costs = self.rules.proof_costs(profile, rollup.and_then(Rollup::next_declaration));
        let tree = submission.tree.unwrap_or(profile.depth.tree());
        costs.space_for_whole(tree, 0, submission.data.size, plans.witness_bytes())
    }

    /// Brings a batch's part of [`Market::space_reserved`] up to date.
    pub(crate) fn recount_space(&mut self, id: BatchId) {
        let batch = self.rollups.batch(id);
        let (before, after) = (batch.space_reserved, batch.space_needed(&self.rules));
        if before != after {
            self.rollups.batch_mut(id).space_reserved = after;
            let total = &mut self.backpressure.space_reserved;
            *total = total.changed(before, after);
        }
    }

    /// The same for every batch. It is for new rules, and for a state that comes from the previous release.
    pub fn recount_all_space(&mut self) {
        for id in Vec::from_iter(self.rollups.batches().map(Batch::id)) {
            self.recount_space(id);
        }
    }
}

impl Batch {
    /// The bytes that it has yet to store. An abandoned batch still takes the proofs of the leases
    /// that are held.
    pub(crate) fn space_needed(&self, rules: &Rules) -> Footprint {
        let space_for = |jobs: u32| self.proof_costs(rules).space_for(jobs.into());
        if self.record.is_open() {
            let awaited = self.plan.awaiting().len() as u64;
            space_for(self.jobs_left) + Footprint::of_blobs(awaited, self.plan.awaited_bytes)
        } else if self.abandoned_at.is_some() && self.open_leases > 0 {
            space_for(self.open_leases)
        } else {
            Footprint::default()
        }
    }
}

impl Rollup {
    /// The bytes that its batches have stored, or have yet to.
    pub(crate) fn space_taken(&self, rules: &Rules) -> Footprint {
        let open = self.batches.range(self.next_final..).map(|(_, it)| {
            it.proof_costs(rules).space_for_whole(
                it.tree(),
                it.jobs_covered,
                it.record.data.size,
                it.plan.witness_bytes,
            )
        });
        let kept = self.abandoned.values().flat_map(|batch| batch.needed_blobs());
        let kept = kept.map(|(blob, copies)| match copies {
            Copies::Everywhere => Footprint::on_own_disk(blob.size),
            Copies::Majority(_) => Footprint { all: blob.size, own: 0 },
        });
        open.chain(kept).sum()
    }
}

impl Refusal {
    /// The wait is the default retention, after which a batch that is final gives its space back.
    pub const OUT_OF_SPACE: Refusal = Refusal::OutOfSpace { retry_after: Span::seconds(30) };
}
