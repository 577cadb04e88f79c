//! What can go wrong for a client.

use std::time::Duration;

use coppice_market::{Rewind, Span};
use coppice_proof::{BatchId, BatchQuery, CheckError, Profile};
use coppice_protocol::{ApiError, ErrorCode, InvalidUrl, Malformed};

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The network answered, and turned the request down.
    #[error(transparent)]
    Api(#[from] ApiError),
    /// The request was refused for a reason that can pass, and it has been signed. So a copy that
    /// is still on its way may yet take effect, until it expires in about a minute. That of a witness
    /// lasts while its batch is open.
    #[error(transparent)]
    Unsettled(ApiError),
    /// The client's patience ran out. A write may or may not have taken effect.
    #[error(
        "the network gave no answer in {waited:.0?}; check the URLs, and that a majority is running \
         ({last_failure})"
    )]
    Unreachable {
        /// How long it tried.
        waited: Duration,
        /// The last coordinator that failed, and how.
        last_failure: String,
    },
    /// A coordinator's URL cannot be used, or none was given.
    #[error("\"{0}\" is not a coordinator's URL; {1}")]
    BadUrl(String, InvalidUrl),
    /// A final proof did not pass the caller's own check.
    #[error("the proof of {batch} fails: {reason}; check the transactions and the starting state")]
    BadProof {
        /// The batch that it was meant to prove.
        batch: BatchId,
        /// What the proof system said.
        reason: CheckError,
    },
    /// The caller's own checker gave no verdict on a final proof, which may well be good.
    #[error("the proof of {batch} cannot be checked here: {reason}")]
    BadBackend {
        /// The batch that it was meant to prove.
        batch: BatchId,
        /// What is wrong with the checker.
        reason: String,
    },
    /// An abandon has undone a rewind, and the next batch names no start. Nothing was signed.
    #[error(
        "an abandon has undone the rewind to the state {}, so the rollup is back on the fork that it \
         had left; rewind again, or name the start that you expect",
        rewind.state
    )]
    StartNeeded {
        /// The rewind that was undone.
        rewind: Rewind,
    },
    /// The rollup's owner has changed how its batches are proved, and the caller has not accepted that
    /// with [`Operator::pin_profile`](crate::Operator::pin_profile).
    #[error(
        "{batch} is proved with {} and the settings {:?}, which is not what you accepted; accept \
         it only if the rollup's owner meant that",
        profile.system,
        profile.settings
    )]
    ProfileChanged {
        /// The batch whose proof was not checked.
        batch: BatchQuery,
        /// Its profile, on a majority's word.
        profile: Box<Profile>,
    },
}

impl Error {
    /// The caller's own arguments have this `problem`.
    pub(crate) fn malformed(problem: impl ToString) -> Self {
        Self::Api(Malformed::new(problem).into())
    }

    pub(crate) fn of_check(batch: BatchId, error: CheckError) -> Self {
        match error {
            CheckError::Rejected(_) => Self::BadProof { batch, reason: error },
            CheckError::Unavailable(reason) => Self::BadBackend { batch, reason },
        }
    }

    /// Whether the network answered with `code`: an [`ErrorCode`] or a refusal's.
    pub fn is(&self, code: impl Into<ErrorCode>) -> bool {
        let code = code.into();
        matches!(self, Self::Api(error) | Self::Unsettled(error) if error.is(code))
    }

    /// A name for the kind of error that never changes.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Api(error) | Self::Unsettled(error) => error.code.as_str(),
            Self::Unreachable { .. } => "unreachable",
            Self::BadUrl(..) => "bad_url",
            Self::BadProof { .. } => "bad_proof",
            Self::BadBackend { .. } => "bad_backend",
            Self::StartNeeded { .. } => "start_needed",
            Self::ProfileChanged { .. } => "profile_changed",
        }
    }

    /// How long until the same request is likely to succeed, if the network said.
    pub fn retry_after(&self) -> Option<Span> {
        if let Self::Api(error) | Self::Unsettled(error) = self { error.retry_after } else { None }
    }
}
