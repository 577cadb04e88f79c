//! Why a check did not pass, and why no proof was made.

/// Why a check did not pass.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckError {
    /// The input is bad, and every checker will say so.
    #[error("{0}")]
    Rejected(String),
    /// This checker cannot tell just now. That is never grounds for a slash.
    #[error("the proof system is unavailable: {0}")]
    Unavailable(String),
}

impl CheckError {
    /// A rejection for `reason`.
    pub fn rejected(reason: impl ToString) -> Self {
        Self::Rejected(reason.to_string())
    }

    /// The rejection of a batch with a plan, by a system that knows nothing of plans.
    pub fn takes_no_plans() -> Self {
        Self::rejected("this proof system takes no plan and no witnesses")
    }

    /// The rejection of a guest program, by a system that is no zkVM.
    pub fn takes_no_programs() -> Self {
        Self::rejected("this proof system takes no program")
    }
}

/// Why no proof was made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProveError {
    /// The caller no longer wanted it.
    #[error("the proving was cancelled")]
    Cancelled,
    /// The proof system tried this job and failed, for lack of memory, say. It is still running.
    #[error("the proof system failed the job: {0}")]
    Unable(String),
    /// The inputs do not fit the task, or the proof system is unavailable.
    #[error(transparent)]
    Failed(#[from] CheckError),
}

/// Asked now and then during proving. Once it says yes, the proving stops.
pub type Cancelled<'a> = &'a (dyn Fn() -> bool + Sync);
