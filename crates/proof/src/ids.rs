//! How batches and jobs are named, and how their work is measured.

use derive_more::{Add, AddAssign, Display, FromStr, Sum};
use serde::{Deserialize, Serialize};

use crate::{Position, RollupName};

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

/// One batch of one rollup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{rollup}/{sequence}")]
pub struct BatchId {
    /// Whose batch it is.
    pub rollup: RollupName,
    /// Its number.
    pub sequence: Sequence,
}

impl BatchId {
    /// The job at `position` in this batch's tree.
    pub const fn job(self, position: Position) -> JobId {
        JobId { batch: self, position }
    }
}

/// Text that is not a [`BatchId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a batch reads ROLLUP/NUMBER, such as kestrel/12")]
pub struct InvalidBatchId;

impl std::str::FromStr for BatchId {
    type Err = InvalidBatchId;

    fn from_str(text: &str) -> Result<Self, InvalidBatchId> {
        let parse = || {
            let (rollup, sequence) = text.split_once('/')?;
            Some(Self { rollup: rollup.parse().ok()?, sequence: sequence.parse().ok()? })
        };
        parse().ok_or(InvalidBatchId)
    }
}

/// One leaf or merge of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{batch}/{position}")]
pub struct JobId {
    /// The batch that it helps to prove.
    pub batch: BatchId,
    /// Its place in that batch's tree.
    pub position: Position,
}

/// An amount of proving: milliseconds on the reference prover.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Add, AddAssign, Sum, Display
)]
#[derive(Serialize, Deserialize)]
#[display("{_0} ms")]
pub struct Work(pub u64);
