//! How long each kind of call may take.

use std::time::Duration;

use crate::wire::call::Kind;

/// How long a backend may take before it is killed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadlines {
    /// To greet, which it does once its circuits are built. Also to make a sample or a program's key.
    pub start: Duration,
    /// To check one proof or one profile, or to answer a ping.
    pub check: Duration,
    /// To run a whole batch.
    pub batch: Duration,
    /// To prove one job. Its lease usually ends sooner, and cancels it.
    pub prove: Duration,
    /// To stop a job that is cancelled. A program that was slower than this to start gets that
    /// long instead, since killing it sooner would cost more CPU than it saves.
    pub cancel: Duration,
}

impl Default for Deadlines {
    fn default() -> Self {
        Self {
            start: Duration::from_mins(10),
            check: Duration::from_secs(10),
            batch: Duration::from_mins(1),
            prove: Duration::from_hours(1),
            cancel: Duration::from_secs(5),
        }
    }
}

impl Deadlines {
    pub(super) fn of(&self, call: &Kind) -> Duration {
        match call {
            Kind::Hello(_) | Kind::Sample(_) | Kind::ProgramKey(_) => self.start,
            Kind::Ping(_) | Kind::Validate(_) | Kind::Check(_) | Kind::Cancel(_) => self.check,
            Kind::Describe(_) | Kind::CheckFinal(_) => self.batch,
            Kind::ProveLeaf(_) | Kind::Merge(_) | Kind::ExecuteLeaf(_) => self.prove,
        }
    }
}
