//! The seam between the daemon and whatever does its jobs.

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Client;
use coppice_market::Assignment;
use coppice_proof::SystemName;
use coppice_protocol::JobInputs;
use tokio::sync::Mutex;

use crate::retry::until_answered;

/// Does jobs, as many at once as the daemon has slots.
#[async_trait]
pub trait Worker: Send + Sync {
    /// The proof systems whose jobs it can do just now, in order.
    fn systems(&self) -> Vec<SystemName>;

    /// Waits until those are other than `known`.
    async fn systems_change_from(&self, _known: &[SystemName]) {
        std::future::pending().await
    }

    /// Makes the proof for `job`. The future is dropped as soon as the proof is no longer wanted.
    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp>;
}

/// No proof will come. The daemon leaves the lease out of its heartbeats, so that the market
/// finds another prover without waiting for it to expire.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct GaveUp(String);

impl GaveUp {
    /// Gives up for `reason`, which goes to the log.
    pub fn because(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }
}

/// One offer or lease, and the way to its inputs.
#[derive(Debug)]
pub struct Job {
    assignment: Assignment,
    client: Client,
    inputs: Mutex<Option<JobInputs>>,
}

impl Job {
    pub(crate) fn new(assignment: Assignment, client: Client, inputs: Option<JobInputs>) -> Self {
        Self { assignment, client, inputs: Mutex::new(inputs) }
    }

    /// What to prove, and on what terms.
    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    /// What to prove it from, on one coordinator's word. They are fetched only once.
    pub async fn inputs(&self) -> Result<JobInputs, GaveUp> {
        let mut inputs = self.inputs.lock().await;
        if let Some(fetched) = &*inputs {
            return Ok(fetched.clone());
        }
        let fetch = || until_answered(|| self.client.inputs(self.assignment.lease.job));
        let mut fetched = fetch().await;
        // Giving up costs the bond, so one coordinator's "no" is not enough.
        if fetched.is_err() {
            self.client.move_on();
            fetched = fetch().await;
        }
        Ok(inputs.insert(fetched.map_err(GaveUp::because)?).clone())
    }

    /// Throws away inputs that failed their check, so that the next come from another coordinator.
    pub async fn reject_inputs(&self) {
        self.inputs.lock().await.take();
        self.client.move_on();
    }
}
