//! Why a job has no proof.

use coppice_market::FailureCause;

/// No proof will come.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct GaveUp {
    pub(super) reason: String,
    pub(crate) cause: Option<FailureCause>,
    pub(super) may_be_the_jobs_fault: bool,
}

impl GaveUp {
    /// The job cannot be proved here. The daemon gives it back, and tells the market the `cause`.
    /// The `reason` goes to the log and, for a leaf of a rollup's own program, to the public.
    pub fn failed(cause: FailureCause, reason: impl ToString) -> Self {
        Self { reason: reason.to_string(), cause: Some(cause), may_be_the_jobs_fault: true }
    }

    /// The job is given back with no objection, since this machine does not run its proof system.
    pub(crate) fn unsupported(reason: impl ToString) -> Self {
        Self { cause: Some(FailureCause::Other), ..Self::because(reason) }
    }

    /// Gives up for a `reason` that says nothing about the job. The daemon only leaves the lease
    /// out of its heartbeats, so that the market races it.
    pub fn because(reason: impl ToString) -> Self {
        Self { reason: reason.to_string(), cause: None, may_be_the_jobs_fault: false }
    }
}
