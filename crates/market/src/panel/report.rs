//! What a prover says of a job that it gives back.

use serde::{Deserialize, Serialize};

use crate::{FailureCause, Span};

/// Why a prover gave the job back, and how long its lease was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub cause: FailureCause,
    pub time_allowed: Span,
}

impl Report {
    /// No longer lease would help an objector, so its report is no plea for time.
    pub(super) fn objection(cause: FailureCause) -> Report {
        Report { cause, time_allowed: Span(u64::MAX) }
    }

    /// Whether another machine may do better, with more memory or a sounder device.
    pub(super) fn speaks_only_for_its_machine(&self) -> bool {
        !matches!(self.cause, FailureCause::InvalidInput | FailureCause::OutOfTime)
    }

    /// Whether the prover might have proved the job in this `time`.
    pub(super) fn pleads_for(&self, time: Span) -> bool {
        self.cause == FailureCause::OutOfTime && self.time_allowed < time
    }
}
