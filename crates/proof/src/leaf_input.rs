//! What a leaf is proved from.

use bytes::Bytes;

use crate::{Digest, GuestProgram};

/// What a leaf is proved from, besides its task. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LeafInput {
    /// The leaf's [range](crate::Manifest::input_range) of the batch.
    pub transactions: Bytes,
    /// The witness that the plan names. Empty if there is none.
    pub witness: Bytes,
    /// The budget that the plan states. Zero if there is no plan.
    pub budget: u64,
    /// The program that the task's settings name.
    pub program: Option<GuestProgram>,
}

impl LeafInput {
    /// Commits to a planned leaf's inputs, given the digests of its transactions and its witness. The
    /// hash is keyed, so no bytes can be passed off as a leaf without a plan that has this digest.
    pub fn planned_digest(transactions: Digest, witness: Digest, budget: u64) -> Digest {
        let rest = [&witness.0[..], &budget.to_be_bytes()].concat();
        Digest(blake3::keyed_hash(&transactions.0, &rest).into())
    }
}

/// The input of a leaf that has only transactions.
impl From<Bytes> for LeafInput {
    fn from(transactions: Bytes) -> Self {
        Self { transactions, ..Self::default() }
    }
}
