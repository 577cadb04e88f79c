//! Running a leaf of a rollup's own program before its claim.
//!
//! The operator chooses the program, so no failure here starts a self-test.

use std::sync::Arc;
use std::time::Duration;

use coppice_market::FailureCause;
use coppice_proof::{Cancelled, LeafInput, ProofSystem, ProveError};
use tokio::time::timeout;

use super::attempt::{Setback, blame, cause_in};
use super::{HonestExecutor, TRIES};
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
        let patience = LEAST_TIMEOUT.max(job.assignment().time_allowed.into());
        let ticket = self.ticket(system, job, true);
        loop {
            let turn = self.device.turn(&ticket).await;
            let (system, task, input) = (turn.system(), job.task().clone(), input.clone());
            let work = move |stop: Cancelled<'_>| {
                system.execute_leaf(&task, &input, stop).map_err(blame(Setback::BadInputs))
            };
            let endless = |_| {
                GaveUp::failed(
                    FailureCause::Other,
                    format!("the program was still running after {patience:.0?}"),
                )
            };
            match timeout(patience, self.work(&turn, work)).await.map_err(endless)?? {
                Err(Setback::Interrupted(_)) if turn.failed() => {}
                outcome => return outcome.map_err(in_backends_words),
            }
        }
    }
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
