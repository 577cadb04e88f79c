//! What an operator asks about its batches.

use coppice_proof::{BatchId, Digest, Epoch, Label, RollupName, Sequence, State, Tree};
use serde::{Deserialize, Serialize};

use crate::{Amount, Blob, Timestamp};

/// Bytes that a rollup's settings or a batch's plan have named.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Upload {
    /// What names them.
    pub target: UploadTarget,
    /// The bytes.
    pub blob: Blob,
}

/// What an [`Upload`] brings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadTarget {
    /// A program of this rollup.
    Program(RollupName),
    /// A witness of this batch.
    Witness(BatchId),
}

impl UploadTarget {
    /// Whose bytes they are.
    pub fn rollup(self) -> RollupName {
        let (Self::Program(rollup) | Self::Witness(BatchId { rollup, .. })) = self;
        rollup
    }
}

/// A sealed batch. Its identity is all but `sealed_at` and `max_fee`, which a resend may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission {
    /// The rollup, its next sequence number and its present epoch.
    pub batch: BatchId,
    /// The encoded transactions.
    pub data: Blob,
    /// When the window started, by the operator's clock.
    pub sealed_at: Timestamp,
    /// Where it starts, unless that is where the batch before it ends.
    pub rewind: Option<Rewind>,
    /// The state from which the operator expects the batch to start. Any other start is refused.
    pub start: Option<State>,
    /// Its tree. If absent it is the full tree of the rollup's depth.
    pub tree: Option<Tree>,
    /// The most that the operator will pay: the escrow and the handling fee together.
    pub max_fee: Option<Amount>,
    /// What the operator calls it.
    pub label: Option<Label>,
}

/// An earlier final state of a rollup, from which a batch starts. The batches that came after that
/// state stay final, and keep their numbers.
///
/// The market keeps no final batches, so each coordinator compares `state` with its history before
/// it signs a verdict on the submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewind {
    /// The final batch that ended in this state, or nothing for the state at registration.
    pub after: Option<Sequence>,
    /// The state.
    pub state: State,
}

impl Submission {
    /// Its `rewind`, unless that names the batch just before it, and so skips no batch.
    pub(crate) fn effective_rewind(&self) -> Option<Rewind> {
        let resumes_at = |rewind: &Rewind| rewind.after.map_or(Sequence(0), Sequence::next);
        self.rewind.filter(|rewind| resumes_at(rewind) != self.batch.sequence)
    }
}

/// An operator gives up a batch that is not final, and every batch after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Abandon {
    /// Whose batches.
    pub rollup: RollupName,
    /// The number of the first, which the rollup's next batch takes again.
    pub from: Sequence,
    /// The rollup's present epoch. Abandoning ends it, so the request applies only once.
    pub epoch: Epoch,
    /// The digest of the first batch's data. If it is stated, no other batch can be meant.
    pub data: Option<Digest>,
}
