//! One run of a backend program: its greeting, its calls and its death.

mod deadlines;
mod group;
mod line;
mod output;

use std::time::{Duration, Instant};

use coppice_proof::{Cancelled, CheckError, ProveError};

pub use self::deadlines::Deadlines;
pub use self::group::kill_all;
use self::line::Line;
pub(crate) use self::line::Remains;
pub use self::output::OUTPUT_TARGET;
use crate::wire::{self, call, reply};
use crate::{Greeting, Program, Purpose};

/// How often deadlines and cancellations are looked at.
pub(crate) const TICK: Duration = Duration::from_millis(25);

/// A running backend. Dropping it kills the program, and whatever that has started.
#[derive(Debug)]
pub struct Process {
    line: Line,
    greeting: Greeting,
    deadlines: Deadlines,
    purpose: Purpose,
}

impl Process {
    /// Starts `program` and waits for its greeting, unless it is `cancelled` first.
    pub fn start(
        program: &Program,
        purpose: Purpose,
        mut deadlines: Deadlines,
        cancelled: Cancelled<'_>,
    ) -> Result<Self, String> {
        let started = Instant::now();
        let line = Line::open(program).map_err(|error| format!("cannot run {program}: {error}"))?;
        let hello = wire::Hello { protocol: wire::VERSION, proves: purpose == Purpose::Prove };
        let greeting = match line.call(call::Kind::Hello(hello), &deadlines, cancelled) {
            Ok(reply::Kind::Greeting(greeting)) => greeting.try_into(),
            Ok(reply::Kind::Failed(reason)) => Err(wire::printable(&reason)),
            Ok(_) => Err("its first reply is not a greeting".into()),
            Err(death) => Err(death),
        };
        let greeting = greeting.map_err(|reason| {
            line.kill(&reason);
            line.wait_for_output();
            format!("{program} did not start: {reason}")
        })?;
        // A wrapper may have started the real program before its own score was raised.
        group::raise_oom_score(line.process_id);
        deadlines.cancel = deadlines.cancel.max(started.elapsed());
        Ok(Self { line, greeting, deadlines, purpose })
    }

    /// What the program said of itself.
    pub fn greeting(&self) -> &Greeting {
        &self.greeting
    }

    /// Makes one call, and gives its reply unless that is `rejected`, `failed` or `cancelled`.
    ///
    /// A guest program is sent only if the backend asks for it. A call that the backend does not
    /// know is answered here, as [`ProofSystem`](coppice_proof::ProofSystem) answers by default.
    pub fn call(
        &self,
        call: call::Kind,
        cancelled: Cancelled<'_>,
    ) -> Result<reply::Kind, ProveError> {
        self.greeting().check_tree(&call)?;
        use call::Kind::{Describe, ExecuteLeaf, ProgramKey, ProveLeaf, Sample};

        let (is_first_revision, mut first_try) = (self.greeting.revision == 0, call.clone());
        match &mut first_try {
            Describe(batch) if !batch.plan.is_empty() && !self.greeting.takes_plans => {
                return Err(CheckError::takes_no_plans().into());
            }
            ProgramKey(_) if is_first_revision => {
                return Err(CheckError::takes_no_programs().into());
            }
            ExecuteLeaf(_) | Sample(_) if is_first_revision => {
                return Ok(reply::Kind::Done(wire::Empty {}));
            }
            ProveLeaf(leaf) | ExecuteLeaf(leaf) => leaf.program = None,
            _ => {}
        }
        match self.exchange(first_try, cancelled)? {
            reply::Kind::NeedsProgram(_) => self.exchange(call, cancelled),
            reply => Ok(reply),
        }
    }

    fn exchange(
        &self,
        call: call::Kind,
        cancelled: Cancelled<'_>,
    ) -> Result<reply::Kind, ProveError> {
        let unavailable = |reason| Err(CheckError::Unavailable(reason).into());
        let is_job = call.is_job();
        match self.line.call(call, &self.deadlines, cancelled) {
            Ok(reply::Kind::Cancelled(_)) if cancelled() => Err(ProveError::Cancelled),
            Ok(reply::Kind::Cancelled(_)) => unavailable("it dropped a call unasked".into()),
            Ok(reply::Kind::Rejected(reason)) => {
                Err(CheckError::Rejected(wire::printable(&reason)).into())
            }
            Ok(reply::Kind::Failed(reason)) if is_job => {
                Err(ProveError::Unable(wire::printable(&reason)))
            }
            Ok(reply::Kind::Failed(reason)) => unavailable(wire::printable(&reason)),
            Ok(reply) => Ok(reply),
            Err(death) => unavailable(death),
        }
    }

    /// The operating system's id for it.
    pub fn id(&self) -> u32 {
        self.line.process_id
    }

    /// Why the program has ended, if it has.
    pub fn death(&self) -> Option<String> {
        self.line.death()
    }

    /// Whether it owes no reply, not even for a call that was cancelled.
    pub fn is_idle(&self) -> bool {
        self.line.is_idle()
    }

    pub(crate) fn purpose(&self) -> Purpose {
        self.purpose
    }

    /// Whether it crashed during a job, or was killed during one that had not been cancelled.
    pub(crate) fn died_during_a_job(&self) -> bool {
        self.line.died_during_a_job()
    }

    pub(crate) fn remains(&self) -> Remains {
        self.line.remains.clone()
    }

    /// Ends the program, for `reason`.
    pub(crate) fn kill(&self, reason: &str) {
        self.line.kill(reason);
    }
}

#[cfg(test)]
mod tests;
