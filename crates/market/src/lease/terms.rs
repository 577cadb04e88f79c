//! A lease as its prover sees it.

use std::fmt;
use std::str::FromStr;

use coppice_proof::{Address, BatchId, Digest, JobId, Position, Sequence, Task, Work};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Amount, LeaseTime, Span};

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
        write!(formatter, "{}/{}/{level}.{index}/{}", batch.rollup, batch.sequence.0, self.attempt)
    }
}

/// Text that is not a [`LeaseId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a lease reads ROLLUP/BATCH/LEVEL.INDEX/ATTEMPT, such as kestrel/12/3.4/0")]
pub struct ParseLeaseIdError;

impl FromStr for LeaseId {
    type Err = ParseLeaseIdError;

    fn from_str(text: &str) -> Result<LeaseId, ParseLeaseIdError> {
        let parse = || {
            let [rollup, sequence, position, attempt] =
                text.split('/').collect::<Vec<_>>().try_into().ok()?;
            let (level, index) = position.split_once('.')?;
            let batch = BatchId {
                rollup: rollup.parse().ok()?,
                sequence: Sequence(sequence.parse().ok()?),
            };
            let position = Position { level: level.parse().ok()?, index: index.parse().ok()? };
            Some(LeaseId { job: JobId { batch, position }, attempt: attempt.parse().ok()? })
        };
        parse().ok_or(ParseLeaseIdError)
    }
}

/// An offer or a lease, with everything that its prover needs in order to start.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Its name.
    pub lease: LeaseId,
    /// What to prove. It names the prover.
    pub task: Task,
    /// How long the reference prover would take.
    pub work: Work,
    /// What winning pays.
    pub reward: Amount,
    /// What expiry costs.
    pub bond: Amount,
    /// When it was offered.
    pub offered_at: LeaseTime,
    /// From the claim to expiry.
    pub time_allowed: Span,
    /// Set once it has been claimed.
    pub expires_at: Option<LeaseTime>,
}

impl Assignment {
    /// Whom it was offered to.
    pub fn prover(&self) -> Address {
        self.task.prover
    }

    /// Commits to everything but the expiry, which the claim sets.
    pub fn terms(&self) -> Digest {
        Digest::of_value("terms", &Assignment { expires_at: None, ..self.clone() })
    }
}

/// How an offer or lease ended.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaseOutcome {
    /// Its proof was the first accepted.
    #[display("won {reward}")]
    Won {
        /// What it earned.
        reward: Amount,
    },
    /// It was overdue and another had won, but its proof was valid and came before expiry.
    #[display("discharged")]
    Discharged,
    /// Another prover won before it was due. Nobody is to blame.
    #[display("cancelled")]
    Cancelled,
    /// The offer was never claimed.
    #[display("lapsed")]
    Lapsed,
    /// No valid proof came before expiry.
    #[display("expired, and lost {slashed}")]
    Expired {
        /// What it cost.
        slashed: Amount,
    },
    /// Its proof was bad.
    #[display("forged, and lost {slashed}")]
    Forged {
        /// What it cost.
        slashed: Amount,
    },
    /// Its proof came in time, and the coordinators could not check it. Nothing is paid or lost.
    #[display("excused, since its proof could not be checked")]
    Excused,
}
