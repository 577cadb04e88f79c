//! Admission control for the coordinators' disks.
//!
//! Each coordinator reserves space for all that the open batches have yet to store, and reports its
//! [`Space`] with its readings. The market goes by the best state that a majority is in.

use coppice_proof::{Blob, Declaration, Manifest, scale};
use coppice_scheduler::Offerable;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::rollup::Rollup;
use crate::{Refusal, SHORT_BLOB_BYTES, Span};

/// The history that is reserved for one job, in bytes. A job leaves about 630, its part of a
/// final proof of seals included. The rest is for repeated leases, and for compaction.
const HISTORY_BYTES_PER_JOB: u64 = 2 << 10;

/// How much disk space a coordinator has, from the worst to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Space {
    /// It cannot store one more proof than those that are leased.
    Full,
    /// It can store only a few more proofs. A merge frees two for its one, so merges go on.
    Scarce,
    /// What it has is reserved for the open batches.
    Short,
    /// It has some to spare for new batches and orders.
    #[default]
    Ample,
}

impl Space {
    pub(super) fn offerable(self) -> Offerable {
        match self {
            Space::Full => Offerable::Nothing,
            Space::Scarce => Offerable::Merges,
            Space::Short | Space::Ample => Offerable::All,
        }
    }
}

/// The space that batches need on one coordinator, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reserved {
    /// On its own disk: data, history, short proofs, and each batch's root and final proof.
    pub own: u64,
    /// On its workers: its share of the long proofs, and of the witnesses.
    pub on_workers: u64,
    /// Its share of the long proofs that are leased now.
    pub leased: u64,
}

impl Reserved {
    /// What open batches have yet to store.
    pub(crate) fn for_batches<'a>(batches: impl Iterator<Item = &'a Batch>) -> Reserved {
        let left = |batch: &Batch| {
            // An abandoned batch still takes the proofs of the leases that are held.
            let (jobs, leases) = (u64::from(batch.jobs_left), u64::from(batch.open_leases));
            match batch.record.is_open() {
                true => Reserved::for_jobs(&batch.declaration, jobs, leases)
                    .plus(Reserved { on_workers: batch.awaited_bytes, ..Reserved::default() }),
                false => Reserved::for_jobs(&batch.declaration, leases, leases),
            }
        };
        let unfinished = batches.filter(|batch| batch.record.finality.is_none());
        unfinished.map(left).fold(Reserved::default(), Reserved::plus)
    }

    /// What a whole batch needs.
    pub(crate) fn for_batch(
        declaration: &Declaration,
        manifest: &Manifest,
        data: Blob,
    ) -> Reserved {
        let jobs = (2 * manifest.leaves.len()).saturating_sub(1) as u64;
        let inputs = Reserved { own: data.size, on_workers: manifest.witness_bytes(), leased: 0 };
        Reserved::for_jobs(declaration, jobs, 0).plus(inputs)
    }

    /// The last `jobs` of a tree, of which so many are leased. The final proof counts as one more.
    ///
    /// Long proofs need space only for the widest level, `(jobs + 1) / 2`, because each merge above it
    /// frees two proofs for its one. That takes a few seconds. A node that runs out meanwhile reports
    /// [`Space::Full`], and the merges wait.
    fn for_jobs(declaration: &Declaration, jobs: u64, leases: u64) -> Reserved {
        let Declaration { proof_bytes, max_proof_bytes, .. } = *declaration;
        let long = if proof_bytes > SHORT_BLOB_BYTES { max_proof_bytes } else { 0 };
        let leased = jobs.min(leases);
        let each = (max_proof_bytes - long).saturating_add(HISTORY_BYTES_PER_JOB);
        Reserved {
            own: (jobs + 1).saturating_mul(each).saturating_add(long),
            on_workers: jobs.div_ceil(2).max(leased).saturating_mul(long),
            leased: leased.saturating_mul(long),
        }
    }

    /// The part of one of `members`, if each long blob has so many `copies` among them.
    pub(crate) fn shared(self, copies: u64, members: u64) -> Reserved {
        let share = |bytes| scale(bytes, copies, members.max(copies).max(1));
        Reserved { own: self.own, on_workers: share(self.on_workers), leased: share(self.leased) }
    }

    pub(crate) fn plus(self, other: Reserved) -> Reserved {
        Reserved {
            own: self.own.saturating_add(other.own),
            on_workers: self.on_workers.saturating_add(other.on_workers),
            leased: self.leased.saturating_add(other.leased),
        }
    }

    /// What a coordinator needs if it has only its built-in worker.
    pub fn total(self) -> u64 {
        self.own.saturating_add(self.on_workers)
    }
}

impl Rollup {
    /// What its batches have stored, or have yet to.
    pub(crate) fn space_taken(&self) -> Reserved {
        let open = self.batches.range(self.next_final..);
        let open =
            open.map(|(_, it)| Reserved::for_batch(&it.declaration, &it.manifest, it.record.data));
        let kept = self.abandoned.values().flat_map(|batch| batch.needed_blobs());
        let kept = kept.map(|blob| Reserved { own: blob.size, ..Reserved::default() });
        open.chain(kept).fold(Reserved::default(), Reserved::plus)
    }
}

impl Refusal {
    /// The wait is the default retention, after which a batch that is final gives its space back.
    pub const OUT_OF_SPACE: Refusal = Refusal::OutOfSpace { retry_after: Span::seconds(30) };
}
