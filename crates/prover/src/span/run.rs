//! Keeping a span's slots busy until its top is proved.
//!
//! One stuck job would hold up all the others' bonds. So a job that has taken twice as long as the span's
//! slowest pace explains gets a *twin* on the next free slot, and the first of their proofs counts. If stuck
//! jobs fill every slot, the oldest is stopped once it has had its share of the lease. Each further try at a
//! job has twice the time, so a job that is only slow still ends.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_client::SpanProof;
use coppice_proof::{Proof, Work};
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::progress::{Progress, Queue};
use super::shape::Node;
use crate::job::{GaveUp, Job, Terms};

/// A busy machine can hold any job up for this long.
const LEAST_PATIENCE: Duration = Duration::from_millis(200);
/// Time is counted in ticks, so that a pause of the whole machine is no part of it. A span has about so many.
const TICKS: u64 = 32;
const SHORTEST_TICK: Duration = Duration::from_millis(50);

/// The times of the jobs that have ended.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Timing {
    took: Duration,
    work: u64,
    /// The most seconds for a unit of work.
    slowest_pace: Option<f64>,
}

impl Timing {
    pub(super) fn add(&mut self, job: &Job) {
        let Some(took) = job.proving_time() else { return };
        let work = job.work().0.max(1);
        (self.took, self.work) = (self.took + took, self.work.saturating_add(work));
        self.slowest_pace =
            Some(self.slowest_pace.unwrap_or(0.0).max(took.as_secs_f64() / work as f64));
    }

    pub(super) fn time_for(&self, Work(work): Work) -> Option<Duration> {
        Duration::try_from_secs_f64(
            self.took.as_secs_f64() * (work.max(1) as f64 / self.work as f64),
        )
        .ok()
    }

    /// After how long the `job` seems to be stuck.
    fn patience(&self, job: &Job) -> Duration {
        let twice = |pace| Duration::try_from_secs_f64(2.0 * pace * job.work().0 as f64).ok();
        self.slowest_pace.and_then(twice).unwrap_or(Duration::MAX).min(job.time_allowed())
    }
}

/// One job on one slot.
struct Try {
    /// The job's number in its span.
    at: usize,
    job: Arc<Job>,
    stop: AbortHandle,
    /// For how long it has been at work.
    age: Duration,
    is_stuck: bool,
}

pub(super) struct Run<'a> {
    pub(super) terms: &'a Arc<Terms>,
    pub(super) slots: usize,
    pub(super) nodes: &'a [Node],
    pub(super) row: &'a [Arc<Job>],
    pub(super) progress: &'a Mutex<Progress>,
    pub(super) timing: &'a Mutex<Timing>,
}

impl Run<'_> {
    /// Gives the top's proof, or else the job that has failed.
    pub(super) async fn finish<Proving>(
        self,
        prove: impl Fn(Arc<Job>) -> Proving,
    ) -> Result<SpanProof, (Arc<Job>, GaveUp)>
    where
        Proving: Future<Output = Result<Bytes, GaveUp>>,
    {
        let offer = self.terms.assignment();
        // Declared work can be thousands of times the true one. The lease's length has been scaled.
        let time = offer.work.0.min(offer.time_allowed.0 / 3);
        let tick = SHORTEST_TICK.max(Duration::from_millis(time / TICKS));
        let (mut queue, mut begun) =
            (self.progress.lock().queue(self.nodes), vec![0; self.nodes.len()]);
        let (mut tries, mut proofs) = (Vec::<Try>::new(), FuturesUnordered::new());
        let mut next_tick = std::pin::pin!(sleep(tick));
        loop {
            while tries.len() < self.slots
                && let Some(at) = queue.pop()
            {
                let Some(job) = self.job(at, begun[at]) else { continue };
                job.begin_try();
                let (proof, stop) = abortable(prove(Arc::clone(&job)));
                tries.push(Try {
                    at,
                    job: Arc::clone(&job),
                    stop,
                    age: Duration::ZERO,
                    is_stuck: false,
                });
                proofs.push(proof.map(move |proof| (at, job, proof)));
                begun[at] += 1;
            }
            let (at, job, proof) = tokio::select! {
                biased;
                ended = proofs.next() => ended.expect("an unproved span has a job that is ready"),
                () = &mut next_tick, if self.nodes.len() > 1 => {
                    self.find_stuck(&mut tries, &mut queue, &begun, tick);
                    next_tick.set(sleep(tick));
                    continue;
                }
            };
            let Ok(proof) = proof else { continue };
            tries.retain(|it| !Arc::ptr_eq(&it.job, &job));
            let bytes = match proof {
                Ok(bytes) => bytes,
                Err(_) if tries.iter().any(|it| it.at == at && !it.is_stuck) => continue,
                Err(reason) => {
                    self.timing.lock().add(&job);
                    return Err((job, reason));
                }
            };
            self.timing.lock().add(&job);
            tries.extract_if(.., |it| it.at == at).for_each(|twin| twin.stop.abort());
            let Some(parent) = self.nodes[at].parent else {
                let children = job.task().children.filter(|_| job.has_own_children());
                return Ok(SpanProof { bytes, children });
            };
            let Some(id) = job.proof_id() else {
                return Err((job, GaveUp::unsupported("the executor does not name its proofs")));
            };
            let mut progress = self.progress.lock();
            progress.proved(self.nodes, at, Proof { task: job.task().clone(), bytes }, id);
            if progress.is_ready(self.nodes, parent) {
                queue.push(self.nodes, parent);
            }
        }
    }

    /// The job for a try that follows so many `earlier` ones, unless one of those has proved it.
    fn job(&self, at: usize, earlier: u32) -> Option<Arc<Job>> {
        let progress = self.progress.lock();
        progress.is_open(at).then(|| {
            match (self.nodes[at].children, &self.terms.assignment().span) {
                (Some(children), Some(span)) => {
                    let children = children.map(|child| progress.proof(child));
                    Arc::new(Job::over(Arc::clone(self.terms), span.jobs[at].clone(), children))
                }
                _ if earlier == 0 => Arc::clone(&self.row[at]),
                _ => Arc::new(self.row[at].twin()),
            }
        })
    }

    fn find_stuck(&self, tries: &mut Vec<Try>, queue: &mut Queue, begun: &[u32], tick: Duration) {
        let is_past = |it: &Try, time: Duration| {
            it.age
                > time
                    .max(LEAST_PATIENCE)
                    .saturating_mul(1 << (begun[it.at] - 1).min(16))
                    .saturating_add(tick)
        };
        let timing = *self.timing.lock();
        for it in tries.iter_mut().filter(|it| it.job.is_at_work()) {
            it.age += tick;
            if !it.is_stuck && is_past(it, timing.patience(&it.job)) {
                let lease = self.terms.assignment().lease;
                tracing::info!(%lease, job = %it.job.id(), "a job of a span seems stuck, and is tried again");
                it.is_stuck = true;
                queue.push(self.nodes, it.at);
            }
        }
        let is_jammed = tries.len() == self.slots && tries.iter().all(|it| it.is_stuck);
        if is_jammed && is_past(&tries[0], tries[0].job.time_allowed()) {
            tries.remove(0).stop.abort();
        }
    }
}
