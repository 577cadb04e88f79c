//! One try at a job, as its blocking thread makes it.

use bytes::Bytes;
use coppice_market::FailureCause;
use coppice_proof::{
    Cancelled, CheckError, GuestProgram, Proof, ProofId, ProofSystem, ProveError, Task,
};
use coppice_protocol::JobInputs;
use tokio_util::sync::CancellationToken;

use crate::GaveUp;

/// Why one try at a job gave no proof.
#[derive(Debug, thiserror::Error)]
pub(super) enum Setback {
    #[error("the inputs are bad: {0}")]
    BadInputs(String),
    /// A forgery costs far more than an expiry, so such a proof is never sent.
    #[error("our own proof failed its check: {0}")]
    BadProof(String),
    #[error("the proof has {size} bytes, and the network takes {limit}")]
    TooLarge { size: u64, limit: u64 },
    #[error(transparent)]
    Interrupted(ProveError),
}

impl From<Setback> for GaveUp {
    fn from(setback: Setback) -> Self {
        let reason = setback.to_string();
        let cause = match setback {
            Setback::BadInputs(_) => FailureCause::InvalidInput,
            _ => cause_in(&reason),
        };
        Self::failed(cause, reason)
    }
}

/// A backend names lack of memory in the text of its failure.
pub(super) fn cause_in(reason: &str) -> FailureCause {
    let is_memory = reason.to_lowercase().contains("out of memory");
    if is_memory { FailureCause::OutOfMemory } else { FailureCause::Other }
}

pub(super) fn deliverable(proof: Bytes, limit: u64) -> Result<Bytes, Setback> {
    let size = proof.len() as u64;
    if size > limit { Err(Setback::TooLarge { size, limit }) } else { Ok(proof) }
}

/// Runs `work` on a blocking thread, and tells it to stop if this future is dropped.
pub(super) async fn blocking<T: Send + 'static>(
    work: impl FnOnce(Cancelled<'_>) -> T + Send + 'static,
) -> Result<T, GaveUp> {
    let dropped = CancellationToken::new();
    let _guard = dropped.clone().drop_guard();
    let thread = tokio::task::spawn_blocking(move || work(&|| dropped.is_cancelled()));
    thread.await.map_err(GaveUp::because)
}

/// Proves a job from inputs that the network has sent.
pub(super) fn attempt(
    system: &dyn ProofSystem,
    task: &Task,
    inputs: &JobInputs,
    program: Option<GuestProgram>,
    cancelled: Cancelled<'_>,
) -> Result<(Bytes, ProofId), Setback> {
    let proof =
        prove(system, task, inputs, program, cancelled).map_err(blame(Setback::BadInputs))?;
    checked(system, task, proof)
}

/// Merges two of a span's own proofs. Each has passed its check, so a rejection is this machine's fault.
pub(super) fn attempt_over(
    system: &dyn ProofSystem,
    task: &Task,
    children: &[Proof; 2],
    cancelled: Cancelled<'_>,
) -> Result<(Bytes, ProofId), Setback> {
    checked(
        system,
        task,
        system.merge(task, children, cancelled).map_err(blame(Setback::BadProof))?,
    )
}

fn checked(
    system: &dyn ProofSystem,
    task: &Task,
    proof: Bytes,
) -> Result<(Bytes, ProofId), Setback> {
    let id =
        system.check(task, &proof).map_err(ProveError::from).map_err(blame(Setback::BadProof))?;
    // The market would refuse a proof that is far longer than declared, and then slash its lease.
    let declaration = system.declare(&task.profile).ok().flatten();
    Ok((deliverable(proof, declaration.map_or(u64::MAX, |it| it.max_proof_bytes))?, id))
}

/// Reads a rejection as `culprit`. Any other failure says nothing about the job.
pub(super) fn blame(culprit: fn(String) -> Setback) -> impl Fn(ProveError) -> Setback {
    move |error| match error {
        ProveError::Failed(CheckError::Rejected(reason)) => culprit(reason),
        other => Setback::Interrupted(other),
    }
}

fn prove(
    system: &dyn ProofSystem,
    task: &Task,
    inputs: &JobInputs,
    program: Option<GuestProgram>,
    cancelled: Cancelled<'_>,
) -> Result<Bytes, ProveError> {
    match (inputs.leaf_input(program), inputs, task.children) {
        (Some(input), _, None) => system.prove_leaf(task, &input, cancelled),
        (_, JobInputs::Merge(children), Some(accepted)) => {
            for (Proof { task: child, bytes }, accepted) in children.iter().zip(accepted) {
                if !child.profile.shares_batch_with(&task.profile)
                    || system.check(child, bytes)? != accepted
                {
                    return Err(CheckError::rejected("a child is not the accepted proof").into());
                }
            }
            system.merge(task, children, cancelled)
        }
        _ => Err(CheckError::rejected("they are for another kind of job").into()),
    }
}
