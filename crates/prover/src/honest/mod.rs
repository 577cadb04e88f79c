//! Doing a job properly: trust no input, and deliver nothing unchecked.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::Assignment;
use coppice_proof::{
    Cancelled, CheckError, Proof, ProofSystem, ProveError, SystemName, Systems, Task,
};
use coppice_protocol::JobInputs;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::{GaveUp, Job, Worker};

/// Enough to get past the largest minority of a seven-node network, with one to spare.
const TRIES: usize = 5;

/// How often a backend is looked at, to see whether it has gone or come back.
const RECOVERY_PAUSE: Duration = Duration::from_millis(250);

/// Fetches a job's inputs, checks them, proves on a blocking thread, and checks its own proof.
#[derive(Clone, Debug)]
pub struct HonestWorker {
    systems: Systems,
    is_inline: bool,
}

/// Why one try at a job gave no proof.
#[derive(Debug, thiserror::Error)]
enum Setback {
    #[error("the inputs are bad: {0}")]
    BadInputs(String),
    /// A forgery costs far more than an expiry, so such a proof is never sent.
    #[error("our own proof failed its check: {0}")]
    BadProof(String),
    #[error(transparent)]
    Interrupted(ProveError),
}

impl HonestWorker {
    /// A worker that runs `systems`.
    pub fn new(systems: Systems) -> Self {
        Self { systems, is_inline: false }
    }

    /// Proves on the caller's own thread, so that a simulation stays repeatable.
    #[must_use]
    pub fn inline(self) -> Self {
        Self { is_inline: true, ..self }
    }

    /// A backend that is down has until the lease's `expiry` to come back.
    async fn keep_trying(
        &self,
        system: &Arc<dyn ProofSystem>,
        job: &Job,
        expiry: Instant,
    ) -> Result<Bytes, GaveUp> {
        let mut tries_left = TRIES;
        while tries_left > 0 {
            let inputs = job.inputs().await?;
            let (prover, task) = (Arc::clone(system), job.assignment().task.clone());
            let work = move |cancelled: Cancelled<'_>| attempt(&*prover, &task, &inputs, cancelled);
            let attempt = if self.is_inline { work(&|| false) } else { blocking(work).await? };
            let setback = match attempt {
                Ok(proof) => return Ok(proof),
                Err(setback) => setback,
            };
            tracing::warn!(lease = %job.assignment().lease, %setback, "a try at a job failed");
            system.doubt();
            match setback {
                Setback::BadInputs(_) => job.reject_inputs().await,
                Setback::BadProof(_) => {}
                Setback::Interrupted(_) => {
                    until_fit(&**system, expiry).await?;
                    continue;
                }
            }
            tries_left -= 1;
        }
        Err(GaveUp::because(format!("{TRIES} tries failed")))
    }
}

#[async_trait]
impl Worker for HonestWorker {
    fn systems(&self) -> Vec<SystemName> {
        let fit = self.systems.iter().filter(|system| system.outage().is_none());
        fit.map(|system| system.name()).collect()
    }

    async fn systems_change_from(&self, known: &[SystemName]) {
        if !self.systems.iter().any(|system| system.is_remote()) {
            return pending().await;
        }
        while self.systems() == known {
            sleep(RECOVERY_PAUSE).await;
        }
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        let Assignment { task, time_allowed, .. } = job.assignment();
        let system = self.systems.get(task.profile.system).map_err(GaveUp::because)?;
        let expiry = Instant::now() + (*time_allowed).into();
        let mut proving = pin!(self.keep_trying(system, job, expiry));
        if system.is_remote() {
            // A backend that hangs must be out before the lease's slot is offered another job.
            match timeout_at(expiry, &mut proving).await {
                Ok(proof) => return proof,
                Err(_) => system.doubt(),
            }
        }
        proving.await
    }
}

async fn until_fit(system: &dyn ProofSystem, expiry: Instant) -> Result<(), GaveUp> {
    while Instant::now() < expiry {
        sleep(RECOVERY_PAUSE).await;
        if system.outage().is_none() {
            return Ok(());
        }
    }
    Err(GaveUp::because("the proof system did not come back in time"))
}

/// Runs `work` on a blocking thread, and tells it to stop if this future is dropped.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce(Cancelled<'_>) -> T + Send + 'static,
) -> Result<T, GaveUp> {
    let dropped = CancellationToken::new();
    let _guard = dropped.clone().drop_guard();
    let thread = tokio::task::spawn_blocking(move || work(&|| dropped.is_cancelled()));
    thread.await.map_err(GaveUp::because)
}

fn attempt(
    system: &dyn ProofSystem,
    task: &Task,
    inputs: &JobInputs,
    cancelled: Cancelled<'_>,
) -> Result<Bytes, Setback> {
    let proof = prove(system, task, inputs, cancelled).map_err(blame(Setback::BadInputs))?;
    system.check(task, &proof).map_err(ProveError::from).map_err(blame(Setback::BadProof))?;
    Ok(proof)
}

/// Reads a rejection as `culprit`. Any other failure says nothing about the job.
fn blame(culprit: fn(String) -> Setback) -> impl Fn(ProveError) -> Setback {
    move |error| match error {
        ProveError::Failed(CheckError::Rejected(reason)) => culprit(reason),
        other => Setback::Interrupted(other),
    }
}

fn prove(
    system: &dyn ProofSystem,
    task: &Task,
    inputs: &JobInputs,
    cancelled: Cancelled<'_>,
) -> Result<Bytes, ProveError> {
    match (inputs, task.children) {
        (JobInputs::Leaf(input), None) => system.prove_leaf(task, input, cancelled),
        (JobInputs::Merge(children), Some(accepted)) => {
            for (Proof { task: child, bytes }, accepted) in children.iter().zip(accepted) {
                if child.profile != task.profile || system.check(child, bytes)? != accepted {
                    return Err(CheckError::rejected("a child is not the accepted proof").into());
                }
            }
            system.merge(task, children, cancelled)
        }
        _ => Err(CheckError::rejected("they are for another kind of job").into()),
    }
}

#[cfg(test)]
mod tests;
