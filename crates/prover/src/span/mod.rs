//! The jobs of one offer or lease. A single job is a span of one.
//!
//! The jobs of the row get their inputs from the network, each as soon as it can. Every other job merges two
//! of the span's own proofs. `shape` checks how they hang together, `progress` says which goes next, and
//! `run` keeps the span's slots busy with them.

mod progress;
mod run;
pub(crate) mod shape;

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coppice_client::SpanProof;
use coppice_market::{Assignment, Objection, SpanJob};
use coppice_proof::{JobId, MAX_WITNESS_BYTES};
use coppice_protocol::JobInputs;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

pub(crate) use self::progress::Progress;
use self::run::{Run, Timing};
use self::shape::{Malformed, Node};
use crate::job::{GaveUp, Job, Terms};

/// How much the rows in hand may have on a device of this `capacity`: two leaves for each slot, each with the
/// longest witness and as much again in transactions.
pub(crate) fn most_input_bytes(capacity: usize) -> u64 {
    (4 * u64::from(MAX_WITNESS_BYTES)).saturating_mul(capacity as u64)
}

/// The span of an offer or lease in hand.
#[derive(Debug)]
pub struct HeldSpan {
    pub(crate) terms: Arc<Terms>,
    /// How many of its jobs run at once.
    slots: usize,
    /// Beyond so many, no inputs are fetched ahead.
    most_input_bytes: u64,
    nodes: Result<Vec<Node>, Malformed>,
    /// From the left. Empty if the span is malformed.
    row: Vec<Arc<Job>>,
    /// Whether the claim still waits for its leaves' executions.
    must_execute: watch::Sender<bool>,
    /// Whether its gateway has treated its batch as tight.
    pub(crate) is_urgent: bool,
    progress: Mutex<Progress>,
    timing: Mutex<Timing>,
    /// The job at which it was given up.
    failed: Mutex<Option<Arc<Job>>>,
}

impl HeldSpan {
    /// It runs no more jobs at once than the device has `capacity`. Some inputs may be `at_hand`.
    pub(crate) fn new(
        terms: Terms,
        capacity: usize,
        mut at_hand: impl FnMut(JobId, &SpanJob) -> Option<JobInputs>,
    ) -> Self {
        let terms = Arc::new(terms);
        let assignment = terms.assignment();
        let mut job = |id, spec: SpanJob| {
            let inputs = at_hand(id, &spec);
            Arc::new(Job::new(Arc::clone(&terms), id, spec, inputs))
        };
        let nodes = shape::nodes(assignment);
        let row = match &assignment.span {
            _ if nodes.is_err() => Vec::new(),
            Some(span) => span.row().map(|it| job(it.task.statement.job, it.clone())).collect(),
            None => vec![job(assignment.lease.job, shape::only_job(assignment))],
        };
        let must_execute =
            assignment.expires_at.is_none() && row.iter().any(|it| it.runs_program());
        Self {
            slots: (assignment.slots() as usize).min(capacity).max(1),
            most_input_bytes: most_input_bytes(capacity),
            must_execute: watch::Sender::new(must_execute),
            is_urgent: terms.began_on_notice(),
            progress: Progress::new(nodes.as_deref().unwrap_or_default()).into(),
            timing: Mutex::default(),
            failed: Mutex::default(),
            nodes,
            row,
            terms,
        }
    }

    /// What to prove, and on what terms.
    pub fn assignment(&self) -> &Assignment {
        self.terms.assignment()
    }

    /// The jobs whose inputs come from the network, from the left.
    pub fn row(&self) -> impl Iterator<Item = &Job> + Clone {
        self.row.iter().map(|job| &**job)
    }

    /// The same, before any has begun.
    pub(crate) fn row_mut(&mut self) -> impl Iterator<Item = &mut Job> {
        self.row.iter_mut().map(|job| Arc::get_mut(job).expect("the span has not begun"))
    }

    pub(crate) fn slots(&self) -> usize {
        self.slots
    }

    /// Has `prove` make the proof of each job that has none yet, and gives the top's. A job that takes far
    /// longer than the others is given to it a second time. Dropping the future stops every job.
    pub async fn prove_with<Proving>(
        &self,
        prove: impl Fn(Arc<Job>) -> Proving,
    ) -> Result<SpanProof, GaveUp>
    where
        Proving: Future<Output = Result<Bytes, GaveUp>>,
    {
        // The market refuses a give-back on false terms, and the daemon then leaves that gateway.
        let nodes = self.nodes.as_deref().map_err(GaveUp::unsupported)?;
        let Self { terms, row, progress, timing, .. } = self;
        let run = Run { terms, slots: self.slots, nodes, row, progress, timing };
        run.finish(prove).await.map_err(|(job, reason)| self.fail_at(&job, reason))
    }

    /// Has `execute` run each leaf, if the claim waits for that.
    pub(crate) async fn execute_with<'a, Executing>(
        &'a self,
        execute: impl Fn(&'a Job) -> Executing,
    ) -> Result<(), GaveUp>
    where
        Executing: Future<Output = Result<(), GaveUp>>,
    {
        if self.must_execute() {
            let execute = |at: usize| {
                let execution = execute(&self.row[at]);
                async move { execution.await.map_err(|reason| self.fail_at(&self.row[at], reason)) }
            };
            stream::iter(0..self.row.len())
                .map(Ok)
                .try_for_each_concurrent(self.slots, execute)
                .await?;
            self.must_execute.send_replace(false);
        }
        Ok(())
    }

    fn fail_at(&self, job: &Arc<Job>, reason: GaveUp) -> GaveUp {
        *self.failed.lock() = Some(Arc::clone(job));
        reason
    }

    /// Fetches the inputs of the row's jobs that wait for a slot. Each download follows that of a job
    /// which goes earlier, so the first jobs have the line to themselves.
    pub(crate) async fn fetch_ahead(&self) -> Infallible {
        if let Ok(nodes) = &self.nodes
            && self.row.len() > self.slots
            && self.is_fetching()
        {
            let mut queue = self.progress.lock().queue(nodes);
            let order = std::iter::from_fn(|| queue.pop()).filter_map(|at| self.row.get(at));
            let order = Vec::from_iter(order);
            let held = &AtomicU64::new(0);
            let mut downloads = Vec::new();
            for (earlier, job) in order.iter().zip(order.iter().skip(self.slots)) {
                downloads.push(async move {
                    earlier.until_fetched().await;
                    // A gateway can make up any number of jobs, with digests to match.
                    let bytes = earlier.arrival().map_or(0, |it| it.bytes());
                    if held.fetch_add(bytes, Ordering::Relaxed) + bytes > self.most_input_bytes {
                        return;
                    }
                    // The job meets any failure again in its turn.
                    _ = job.inputs().await;
                });
            }
            join_all(downloads).await;
        }
        pending().await
    }

    /// Gives up its finished proofs, for a later try under the same lease.
    pub(crate) fn take_progress(&self) -> Progress {
        std::mem::replace(
            &mut self.progress.lock(),
            Progress::new(self.nodes.as_deref().unwrap_or_default()),
        )
    }

    /// Goes on from the `progress` of an earlier try at the very same jobs.
    pub(crate) fn resume(&mut self, progress: Progress) {
        *self.progress.get_mut() = progress;
    }

    /// The job at which it was given up, if one is to blame.
    pub(crate) fn failed_job(&self) -> Option<Arc<Job>> {
        self.failed.lock().clone().or_else(|| self.row.first().filter(|it| it.is_top()).cloned())
    }

    /// The objection to make after this `failure`. It names the failed leaf by its inputs.
    pub(crate) fn objection(&self, failure: &GaveUp) -> Option<Objection> {
        self.failed_job()?.objection(failure)
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.row().any(Job::is_fetching)
    }

    pub(crate) fn must_execute(&self) -> bool {
        *self.must_execute.borrow()
    }

    /// Whether all its inputs have come, and any program has accepted them.
    pub(crate) fn is_claimable(&self) -> bool {
        !self.is_fetching() && !self.must_execute()
    }

    /// Waits until it is claimable, or is dropped.
    pub(crate) fn until_claimable(&self) -> impl Future<Output = ()> + use<> {
        let downloads = Vec::from_iter(self.row().map(Job::until_fetched));
        let mut must_execute = self.must_execute.subscribe();
        async move {
            for download in downloads {
                download.await;
            }
            _ = must_execute.wait_for(|must| !must).await;
        }
    }

    /// How long it takes on its slots, at the pace of its jobs so far, if that says anything.
    pub(crate) fn proving_time(&self) -> Option<Duration> {
        self.timing.lock().time_for(self.assignment().work)
    }

    /// When its inputs were downloaded, for this offer or an earlier one.
    pub(crate) fn download(&self) -> Option<Range<Instant>> {
        let downloads = self.row().filter_map(Job::download);
        downloads.reduce(|all, one| all.start.min(one.start)..all.end.max(one.end))
    }

    /// How long its inputs took, unless they had come before its offer.
    pub(crate) fn fetching_time(&self) -> Option<Duration> {
        self.download().filter(|it| it.end > self.terms.taken_at).map(|it| it.end - it.start)
    }
}

#[cfg(test)]
pub(crate) mod tests;
