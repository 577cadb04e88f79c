//! The seam between the daemon and whatever does its jobs.

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::SpanProof;
use coppice_proof::{Capabilities, SystemName};

use crate::job::{GaveUp, Job};
use crate::span::HeldSpan;

/// Does jobs, as many at once as the daemon has slots.
#[async_trait]
pub trait Executor: Send + Sync {
    /// The proof systems whose jobs it can do just now, in order.
    fn systems(&self) -> Vec<SystemName>;

    /// Waits until those are other than `known`.
    async fn systems_change_from(&self, _known: &[SystemName]) {
        std::future::pending().await
    }

    /// What it can do. This never changes, and it is given no job that needs anything else.
    fn capabilities(&self) -> Capabilities {
        Capabilities::NONE
    }

    /// Tells it how many `slots` its daemon has, before any job.
    fn set_slots(&self, _slots: u32) {}

    /// How many jobs it may be given at once just now. The daemon announces no more than this.
    fn capacity(&self, slots: u32) -> usize {
        slots as usize
    }

    /// Whether it is given a job again that it has failed, while a proof would still save the bond.
    fn makes_good(&self) -> bool {
        true
    }

    /// Runs a leaf of a rollup's own program without proving it. The claim waits for this.
    async fn execute(&self, _job: &Job) -> Result<(), GaveUp> {
        Ok(())
    }

    /// Makes the proof for `job`. The future is dropped as soon as the proof is no longer wanted.
    /// An executor that takes spans also [names](Job::name_proof) each proof.
    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp>;

    /// Makes all the proofs of one lease, and gives the top's.
    async fn prove_span(&self, span: &HeldSpan) -> Result<SpanProof, GaveUp> {
        span.prove_with(|job| async move { self.prove(&job).await }).await
    }
}

/// Has the `executor` prove the `span`, after any executions for which the claim waits.
pub(crate) async fn run(executor: &dyn Executor, span: &HeldSpan) -> Result<SpanProof, GaveUp> {
    let work = async {
        span.execute_with(|job| executor.execute(job)).await?;
        executor.prove_span(span).await
    };
    tokio::select! {
        biased;
        proof = work => proof,
        never = span.fetch_ahead() => match never {},
    }
}
