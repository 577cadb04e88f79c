//! Running a leaf of a rollup's own program before its claim.
//!
//! The operator chooses the program, so its failure starts no self-test. The backend's own sample tells whether
//! the program or the backend is to blame.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::FailureCause;
use coppice_proof::{Cancelled, LeafInput, ProofSystem, ProveError};
use tokio::time::{Instant, timeout};

use super::attempt::{Setback, blame, cause_in};
use super::{HonestExecutor, TRIES};
use crate::device::{Ticket, Turn};
use crate::{GaveUp, Job};

/// An execution has its lease's time, and at least this. A zkVM may need a minute to load a program.
const LEAST_TIMEOUT: Duration = Duration::from_mins(2);

impl HonestExecutor {
    /// A failure that may be the device's gets further tries, since an objection bars this machine.
    pub(super) async fn execute_leaf(
        &self,
        system: &Arc<dyn ProofSystem>,
        job: &Job,
    ) -> Result<(), GaveUp> {
        let input = checked_input(job).await?;
        let ticket = self.ticket(system, job, true);
        loop {
            let turn = self.device.turn(&ticket).await;
            let (system, task, input) = (turn.system(), job.task().clone(), input.clone());
            let work = move |stop: Cancelled<'_>| system.execute_leaf(&task, &input, stop);
            let outcome = self.execute_on(&turn, job, work).await?;
            let failure = match outcome.map(|it| it.map_err(blame(Setback::BadInputs))) {
                Some(Err(Setback::Interrupted(_))) if turn.failed() => continue,
                Some(Err(setback @ Setback::Interrupted(_))) => in_backends_words(setback),
                Some(outcome) => return outcome.map_err(in_backends_words),
                // A sample on the next process would say nothing of this one.
                None if turn.awaits_remedy() => continue,
                None => GaveUp::failed(
                    FailureCause::Other,
                    format!("the program was still running after {:.0?}", patience(job)),
                ),
            };
            drop(turn);
            if self.executes_its_sample(job, &ticket).await? {
                return Err(failure);
            }
        }
    }

    /// A backend that does not is tested, and gets no other job until it has passed.
    async fn executes_its_sample(&self, job: &Job, ticket: &Ticket) -> Result<bool, GaveUp> {
        let turn = self.device.turn(ticket).await;
        let system = turn.system();
        let work = move |stop: Cancelled<'_>| {
            let Some(sample) = system.sample(1)? else { return Ok(()) };
            let (task, input, _) = sample.only_leaf(&*system)?;
            system.execute_leaf(&task, &input, stop)
        };
        let is_sound = matches!(self.execute_on(&turn, job, work).await?, Some(Ok(())));
        if !is_sound {
            turn.doubt();
        }
        Ok(is_sound)
    }

    /// Gives nothing if the `work` outlasts the daemon's patience.
    async fn execute_on(
        &self,
        turn: &Arc<Turn>,
        job: &Job,
        work: impl FnOnce(Cancelled<'_>) -> Result<(), ProveError> + Send + 'static,
    ) -> Result<Option<Result<(), ProveError>>, GaveUp> {
        // An execution takes a small part of a proof's time.
        let long = Duration::from_millis(job.work().0).min(job.time_allowed() / 2);
        let mut watch = Watch { turn, long_at: Instant::now().checked_add(long) };
        let Ok(outcome) = timeout(patience(job), self.work(turn, work)).await else {
            return Ok(None);
        };
        watch.long_at = None;
        turn.executed();
        outcome.map(Some)
    }
}

/// An execution that hangs is cancelled with its offer, so only its drop can tell the device.
struct Watch<'a> {
    turn: &'a Turn,
    /// From when it has run for long, unless it has ended.
    long_at: Option<Instant>,
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        if self.long_at.is_some_and(|at| at <= Instant::now()) {
            self.turn.cut_short();
        }
    }
}

fn patience(job: &Job) -> Duration {
    LEAST_TIMEOUT.max(job.assignment().time_allowed.into())
}

/// The operator gets the backend's reason with nothing before it.
fn in_backends_words(setback: Setback) -> GaveUp {
    match setback {
        Setback::BadInputs(reason) => GaveUp::failed(FailureCause::InvalidInput, reason),
        Setback::Interrupted(ProveError::Unable(reason)) => {
            GaveUp::failed(cause_in(&reason), reason)
        }
        other => other.into(),
    }
}

/// An objection must be about the inputs that the offer names, so no others are run.
async fn checked_input(job: &Job) -> Result<LeafInput, GaveUp> {
    for _ in 0..TRIES {
        let input = job.inputs().await?.leaf_input(job.program().await?);
        if let Some(input) = input.filter(|_| !job.is_fetching()) {
            return Ok(input);
        }
        job.reject_inputs().await;
    }
    Err(GaveUp::because("no coordinator has the inputs that the offer names"))
}
