//! Why a daemon stops.

/// Why a daemon cannot go on. An outage is never a reason: it waits those out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DaemonError {
    /// The network turned the prover down, say for too little stake or a revoked key.
    #[error(transparent)]
    Refused(#[from] coppice_client::Error),
    /// A stake target needs the owner's key.
    #[error(
        "a hot key cannot stake; run without a stake target, and use `coppice stake refill` with the owner's key"
    )]
    HotKeyCannotStake,
    /// A process that started later has announced itself under the same machine name.
    #[error("another daemon has started on this account under the same machine name")]
    NameTaken,
    /// It was told not to finish its leases: see [`Daemon::interrupted_by`].
    #[error(
        "stopped before its leases were finished: {given_back} given back at no cost, {left_open} left open"
    )]
    Interrupted {
        /// The jobs that the market took back.
        given_back: usize,
        /// The leases that may still bind the prover.
        left_open: usize,
    },
    /// It was told to stop, and no coordinator has said which leases it holds.
    #[error(
        "stopped before the network said whether an earlier run has left leases; start again before any expire"
    )]
    Unanswered,
}
