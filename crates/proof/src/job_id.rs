//! How a job is named.

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{BatchId, Position};

/// One leaf or merge of one batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
#[display("{batch}/{position}")]
pub struct JobId {
    /// The batch that it helps to prove.
    pub batch: BatchId,
    /// Its place in that batch's tree.
    pub position: Position,
}

impl BatchId {
    /// The job at `position` in this batch's tree.
    pub const fn job(self, position: Position) -> JobId {
        JobId { batch: self, position }
    }
}
