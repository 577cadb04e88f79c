//! Admission control for the coordinators' disks.
//!
//! Each coordinator reserves space for all that the open batches have yet to store, and reports its
//! [`Space`] with its readings. The market goes by the best state that a majority is in.

use coppice_proof::{Address, Profile, StandInSettings};
use serde::{Deserialize, Serialize};

use crate::rollup::Rollup;
use crate::{Market, Refusal, Rules, Span};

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
    /// The bytes to reserve for a new batch: its data, its proofs and its history.
    pub fn space_for_batch(&self, profile: &Profile, data_bytes: u64) -> u64 {
        self.space_for_jobs(profile, profile.depth.jobs() as u64).saturating_add(data_bytes)
    }

    /// The bytes to reserve for a batch with so many `jobs` to prove. Its final proof counts as
    /// one more. A backend does not say how long its proofs are, so each counts as the longest.
    fn space_for_jobs(&self, profile: &Profile, jobs: u64) -> u64 {
        let settings = StandInSettings::of(profile);
        let proof_bytes = settings.map_or(self.max_proof_bytes, |it| it.proof_length() as u64);
        (jobs + 1).saturating_mul(proof_bytes.saturating_add(HISTORY_BYTES_PER_JOB))
    }
}

impl Market {
    /// The best state that a majority of the coordinators is in. An absent one has no space.
    pub fn space(&self) -> Space {
        self.pacer.majority.space
    }

    /// The bytes that the open batches have yet to store on each coordinator.
    pub fn space_reserved(&self) -> u64 {
        self.rollups.iter().map(|rollup| self.reserved_for(rollup)).fold(0, u64::saturating_add)
    }

    /// The bytes that the open batches of one operator have stored, or have yet to. An abandoned
    /// batch counts for as long as a held lease keeps its data on the disk.
    pub fn space_taken_by(&self, operator: Address) -> u64 {
        let rollups = self.rollups.iter().filter(|rollup| rollup.operator == operator);
        let open = rollups.clone().flat_map(|rollup| rollup.batches.range(rollup.next_final..));
        let open = open.map(|(_, it)| self.rules.space_for_batch(&it.profile, it.record.data.size));
        let abandoned = rollups.flat_map(|rollup| rollup.abandoned.values());
        let kept = abandoned.flat_map(|batch| batch.needed_blobs()).map(|blob| blob.size);
        open.chain(kept).fold(0, u64::saturating_add)
    }

    /// An abandoned batch still takes the proofs of the leases that are held.
    fn reserved_for(&self, rollup: &Rollup) -> u64 {
        let open = rollup.batches.range(rollup.next_final..).map(|(_, batch)| batch.jobs_left);
        open.chain(rollup.abandoned.values().map(|batch| batch.open_leases))
            .map(|jobs| self.rules.space_for_jobs(&rollup.registration.profile, jobs.into()))
            .fold(0, u64::saturating_add)
    }

    /// Refuses unless a majority has at least this much space.
    pub(crate) fn check_space(&self, needed: Space) -> Result<(), Refusal> {
        if self.space() >= needed { Ok(()) } else { Err(Refusal::OUT_OF_SPACE) }
    }
}

impl Refusal {
    /// The wait is the default retention, after which a batch that is final gives its space back.
    pub const OUT_OF_SPACE: Refusal = Refusal::OutOfSpace { retry_after: Span::seconds(30) };
}
