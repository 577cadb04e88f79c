//! The seam between the daemon and whatever does its jobs.

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Client;
use coppice_market::{Assignment, FailureCause, LeaseTime};
use coppice_proof::SystemName;
use coppice_protocol::{AttemptsQuery, JobInputs};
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

/// No proof will come.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{reason}")]
pub struct GaveUp {
    reason: String,
    pub(crate) cause: Option<FailureCause>,
}

impl GaveUp {
    /// The job cannot be proved here. The daemon gives it back, and tells the market the `cause`.
    /// The `reason` goes to the log.
    pub fn failed(cause: FailureCause, reason: impl ToString) -> Self {
        Self { reason: reason.to_string(), cause: Some(cause) }
    }

    /// Gives up for a `reason` that says nothing about the job. The daemon only leaves the lease
    /// out of its heartbeats, so that the market races it.
    pub fn because(reason: impl ToString) -> Self {
        Self { reason: reason.to_string(), cause: None }
    }
}

/// An open lease's times, on the lease clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseTimes {
    /// The present lease time.
    pub now: LeaseTime,
    /// When it was offered.
    pub offered_at: LeaseTime,
    /// From when the job may be raced.
    pub due_at: LeaseTime,
    /// When the bond is forfeit, once it has been claimed.
    pub expires_at: Option<LeaseTime>,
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
        self.change_gateway();
    }

    /// The lease's times on one coordinator's word, unless it has ended.
    pub async fn times(&self) -> Option<LeaseTimes> {
        let lease = self.assignment.lease;
        let query = AttemptsQuery { job: lease.job, from: lease.attempt };
        let page = until_answered(|| self.client.attempts(query)).await.ok()?;
        let open = page.open.iter().find(|open| open.lease == lease)?;
        Some(LeaseTimes {
            now: page.lease_time,
            offered_at: open.offered_at,
            due_at: open.due_at,
            expires_at: open.term.map(|term| term.expires_at),
        })
    }

    pub(crate) fn change_gateway(&self) {
        self.client.move_on();
    }
}
