//! How batches are numbered, and how their work is measured.

use derive_more::{Add, AddAssign, Display, FromStr, Sum};
use serde::{Deserialize, Serialize};

/// A batch's number within its rollup. The first is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Display, FromStr)]
#[derive(Serialize, Deserialize)]
pub struct Sequence(pub u64);

impl Sequence {
    /// The number of the batch that follows.
    #[must_use]
    pub const fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// How many times a rollup's operator has abandoned batches. It fences requests, proofs and
/// receipts, as a term does in Raft: what names an earlier epoch cannot touch a later batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Display, FromStr)]
#[derive(Serialize, Deserialize)]
pub struct Epoch(pub u32);

impl Epoch {
    /// The epoch of a rollup that has abandoned nothing.
    pub const FIRST: Self = Self(0);

    /// Whether it is [`Epoch::FIRST`], which is left out wherever a batch is named.
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

/// An amount of proving: milliseconds on the reference prover.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Add, AddAssign, Sum, Display
)]
#[derive(Serialize, Deserialize)]
#[display("{_0} ms")]
pub struct Work(pub u64);
