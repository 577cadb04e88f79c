//! The seam between the daemon and whatever does its jobs.

use std::sync::OnceLock;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::{Client, Error, Signer};
use coppice_market::{Assignment, FailureCause, LeaseTime};
use coppice_proof::{Declaration, GuestProgram, SystemName};
use coppice_protocol::{AttemptsQuery, ErrorCode, JobInputs, Locations};
use tokio::sync::Mutex;
use tokio::time::Instant;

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
    signer: Signer,
    inputs: Mutex<Option<JobInputs>>,
    /// Where its offer said that the inputs are, until that has been tried.
    locations: Mutex<Option<Locations>>,
    started: Instant,
    /// When the inputs first came.
    fetched_at: OnceLock<Instant>,
}

impl Job {
    pub(crate) fn new(
        assignment: Assignment,
        signer: Signer,
        inputs: Option<JobInputs>,
        locations: Option<Locations>,
    ) -> Self {
        let (inputs, locations) = (inputs.into(), locations.into());
        let (started, fetched_at) = (Instant::now(), OnceLock::new());
        Self { assignment, signer, inputs, locations, started, fetched_at }
    }

    fn client(&self) -> &Client {
        self.signer.client()
    }

    /// What to prove, and on what terms.
    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    /// What to prove it from, on one coordinator's word. They are fetched only once.
    pub async fn inputs(&self) -> Result<JobInputs, GaveUp> {
        self.fetch_inputs().await.inspect(|_| _ = self.fetched_at.set(Instant::now()))
    }

    /// For how long it waited for its inputs, or has so far.
    pub(crate) fn wait_for_inputs(&self) -> Duration {
        self.fetched_at.get().copied().unwrap_or_else(Instant::now) - self.started
    }

    /// For how long after a lease's expiry a proof or a give-back still counts.
    pub(crate) async fn slash_delay(&self) -> Duration {
        let genesis = self.client().genesis().await;
        genesis.map_or(Duration::ZERO, |genesis| genesis.rules.slash_delay.into())
    }

    async fn fetch_inputs(&self) -> Result<JobInputs, GaveUp> {
        let mut inputs = self.inputs.lock().await;
        if let Some(fetched) = &*inputs {
            return Ok(fetched.clone());
        }
        if let Some(locations) = self.locations.lock().await.take()
            && let Some(read) = Box::pin(self.signer.inputs_at(locations)).await
        {
            return Ok(inputs.insert(read).clone());
        }
        let fetch = || until_answered(|| self.client().inputs(self.assignment.lease.job));
        let mut fetched = fetch().await;
        // Giving up costs the bond, so one coordinator's "no" is not enough.
        if fetched.is_err() {
            self.client().move_on();
            fetched = fetch().await;
        }
        let give_up = |error: Error| match error.is(ErrorCode::InputsLost) {
            true => GaveUp::failed(FailureCause::InputsLost, error),
            false => GaveUp::because(error),
        };
        Ok(inputs.insert(fetched.map_err(give_up)?).clone())
    }

    /// Its rollup's declaration, from the coordinator that is asked now.
    pub(crate) async fn declaration(&self) -> Declaration {
        let rollup = self.assignment.lease.job.batch.rollup;
        let view = until_answered(|| self.client().rollup(rollup)).await;
        view.map_or(self.assignment.declaration, |view| view.declaration)
    }

    /// Its rollup's guest program, or nothing if the coordinator says that there is none.
    pub async fn download_program(&self) -> Option<GuestProgram> {
        let rollup = self.assignment.lease.job.batch.rollup;
        until_answered(|| self.client().program(rollup)).await.ok().map(GuestProgram::new)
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
        let page = until_answered(|| self.client().attempts(query)).await.ok()?;
        let open = page.open.iter().find(|open| open.lease == lease)?;
        Some(LeaseTimes {
            now: page.lease_time,
            offered_at: open.offered_at,
            due_at: open.due_at,
            expires_at: open.term.map(|term| term.expires_at),
        })
    }

    pub(crate) fn change_gateway(&self) {
        self.client().move_on();
    }
}
