//! The name of a lease, and how it is written.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{JobId, Position};

/// Names an offer, and the lease that it becomes. It reads `kestrel/12/3.4/0`: the rollup, the
/// batch, the level and index, and the attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId {
    /// The job.
    pub job: JobId,
    /// Counts the job's offers from 0.
    pub attempt: u32,
}

impl fmt::Display for LeaseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let JobId { batch, position: Position { level, index } } = self.job;
        write!(formatter, "{batch}/{level}.{index}/{}", self.attempt)
    }
}

/// Text that is not a [`LeaseId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a lease reads ROLLUP/BATCH/LEVEL.INDEX/ATTEMPT, such as kestrel/12/3.4/0")]
pub struct InvalidLeaseId;

impl FromStr for LeaseId {
    type Err = InvalidLeaseId;

    fn from_str(text: &str) -> Result<LeaseId, InvalidLeaseId> {
        let parse = || {
            let [attempt, position, batch] =
                text.rsplitn(3, '/').collect::<Vec<_>>().try_into().ok()?;
            let (level, index) = position.split_once('.')?;
            let batch = batch.parse().ok()?;
            let position = Position { level: level.parse().ok()?, index: index.parse().ok()? };
            Some(LeaseId { job: JobId { batch, position }, attempt: attempt.parse().ok()? })
        };
        parse().ok_or(InvalidLeaseId)
    }
}
