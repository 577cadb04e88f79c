//! Whatever answers the calls of the backend protocol.

use coppice_proof::{Cancelled, CheckError, ProveError, SystemName};

use crate::wire::{call, reply};
use crate::{Pin, Process};

/// The end of a line at which a backend answers.
pub(crate) trait Remote {
    fn pinned(&self) -> (SystemName, Pin);

    fn ask(&self, call: call::Kind, cancelled: Cancelled<'_>) -> Result<reply::Kind, ProveError>;

    /// For calls that nobody cancels.
    fn enquire(&self, call: call::Kind) -> Result<reply::Kind, CheckError> {
        self.ask(call, &|| false).map_err(|error| match error {
            ProveError::Failed(error) => error,
            ProveError::Unable(reason) => CheckError::Unavailable(reason),
            ProveError::Cancelled => nonsense("nobody cancelled it"),
        })
    }
}

impl Remote for Process {
    fn pinned(&self) -> (SystemName, Pin) {
        (self.greeting().name, self.greeting().pin)
    }

    fn ask(&self, call: call::Kind, cancelled: Cancelled<'_>) -> Result<reply::Kind, ProveError> {
        self.call(call, cancelled)
    }
}

pub(crate) fn nonsense(reason: impl std::fmt::Display) -> CheckError {
    CheckError::Unavailable(format!("its reply makes no sense: {reason}"))
}
