//! The seam between the daemon and whatever does its jobs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Client;
use coppice_market::{Assignment, FailureCause, FailureReason, LeaseTime, Objection};
use coppice_proof::{Blob, Capabilities, Digest, GuestProgram, SystemName};
use coppice_protocol::{AttemptsQuery, JobInputs};
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::time::Instant;

use crate::programs::Programs;
use crate::retry::until_answered;
use crate::shelf::Shelf;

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

    /// How many jobs it may be given at once, if the daemon has so many `slots`.
    fn capacity(&self, slots: u32) -> usize {
        slots as usize
    }

    /// Runs a leaf of a rollup's own program without proving it. The claim waits for this.
    async fn execute(&self, _job: &Job) -> Result<(), GaveUp> {
        Ok(())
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
    /// The `reason` goes to the log and, for a leaf of a rollup's own program, to the public.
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
    arrival: watch::Sender<Option<Arrival>>,
    /// The downloads that must end before its own begins.
    ahead: parking_lot::Mutex<Vec<watch::Receiver<Option<Arrival>>>>,
    shelf: Option<Arc<Shelf>>,
    programs: Arc<Programs>,
    /// Its own hold on its program, which the cache may drop.
    program: OnceCell<GuestProgram>,
    /// Whether an earlier run may have left its inputs there. They get one try.
    may_be_shelved: AtomicBool,
    /// Whether the claim still waits for [`Executor::execute`].
    must_execute: watch::Sender<bool>,
    taken_at: Instant,
}

/// Inputs that have come whole, and have the digest that their offer names.
#[derive(Clone, Debug)]
pub(crate) struct Arrival {
    inputs: JobInputs,
    digest: Digest,
    /// When their download ran, if they had one.
    download: Option<Range<Instant>>,
    at: Instant,
}

impl Arrival {
    pub(crate) fn bytes(&self) -> u64 {
        self.inputs.size()
    }
}

impl Job {
    /// A job whose inputs may have come with its offer.
    pub(crate) fn new(assignment: Assignment, client: Client, inputs: Option<JobInputs>) -> Self {
        let arrival = inputs.as_ref().and_then(|inputs| check(&assignment, inputs, None));
        Self {
            shelf: None,
            programs: Arc::default(),
            program: OnceCell::new(),
            must_execute: watch::Sender::new(
                assignment.expires_at.is_none() && program_name(&assignment).is_some(),
            ),
            may_be_shelved: AtomicBool::new(assignment.expires_at.is_some()),
            assignment,
            client,
            inputs: Mutex::new(inputs),
            arrival: watch::Sender::new(arrival),
            ahead: parking_lot::Mutex::default(),
            taken_at: Instant::now(),
        }
    }

    /// Takes over the inputs that came for another offer, if they are its own.
    pub(crate) fn inherit(&mut self, arrival: &Arrival) {
        if self.has(arrival) {
            let own = Arrival { at: Instant::now(), ..arrival.clone() };
            self.arrival.send_replace(Some(own));
            *self.inputs.get_mut() = Some(arrival.inputs.clone());
        }
    }

    /// Whether these inputs are the ones that its offer names.
    pub(crate) fn has(&self, arrival: &Arrival) -> bool {
        Some(arrival.digest) == self.assignment.input_digest
    }

    /// Its inputs then count as having come only once they are on the `shelf`.
    pub(crate) fn keep_inputs_on(&mut self, shelf: Arc<Shelf>) {
        self.shelf = Some(shelf);
    }

    /// Has its download wait until that of `other` has ended.
    pub(crate) fn give_way_to(&self, other: &Job) {
        self.ahead.lock().push(other.arrival.subscribe());
    }

    /// What to prove, and on what terms.
    pub fn assignment(&self) -> &Assignment {
        &self.assignment
    }

    /// Has it take its program from the daemon's cache.
    pub(crate) fn share_programs(&mut self, programs: Arc<Programs>) {
        self.program =
            OnceCell::new_with(program_name(&self.assignment).and_then(|it| programs.cached(it)));
        self.programs = programs;
        if self.lacks_program() {
            // Its inputs have not all come, so they are fetched as if none had.
            self.inputs.get_mut().take();
            self.arrival.send_replace(None);
        }
    }

    /// Whether it is a leaf of its rollup's own program, whose failures the operator can cause.
    pub(crate) fn runs_program(&self) -> bool {
        program_name(&self.assignment).is_some()
    }

    /// The objection to make after this `failure`. Lack of time is no fault of the leaf.
    pub(crate) fn objection(&self, failure: &GaveUp) -> Option<Objection> {
        failure.cause.filter(|&cause| cause != FailureCause::OutOfTime && self.runs_program())?;
        let input_digest = self.arrival.borrow().as_ref()?.digest;
        Some(Objection { input_digest, reason: FailureReason::new(&failure.reason) })
    }

    /// Whether it has yet to fetch a program. The lease has no time for that, so the claim waits.
    pub(crate) fn lacks_program(&self) -> bool {
        program_name(&self.assignment).is_some() && !self.program.initialized()
    }

    /// The program that it runs, if it is a leaf of a rollup with a program. A daemon fetches each
    /// program once.
    pub async fn program(&self) -> Result<Option<GuestProgram>, GaveUp> {
        let Some(name) = program_name(&self.assignment) else { return Ok(None) };
        let program = self.program.get_or_try_init(|| async {
            // The wait comes before the lock on the download, which a job that is ahead may need.
            let ahead = self.ahead.lock().clone();
            for mut other in ahead {
                _ = other.wait_for(Option::is_some).await;
            }
            self.programs.get_or_fetch(name, self.load_or_download_program(name)).await
        });
        Ok(Some(program.await?.clone()))
    }

    async fn load_or_download_program(&self, name: Blob) -> Result<GuestProgram, GaveUp> {
        if let Some(shelf) = &self.shelf
            && let Some(program) = shelf.get_program(name).await
        {
            return Ok(program);
        }
        let rollup = self.assignment.lease.job.batch.rollup;
        let program = self.fetch(|| self.client.program(rollup, name)).await?;
        if let Some(shelf) = &self.shelf {
            shelf.put_program(program.clone()).await;
        }
        Ok(program)
    }

    /// Giving up costs the bond, so one coordinator's "no" is not enough.
    async fn fetch<T, Answer: Future<Output = Result<T, coppice_client::Error>>>(
        &self,
        ask: impl Fn() -> Answer,
    ) -> Result<T, GaveUp> {
        if let Ok(fetched) = until_answered(&ask).await {
            return Ok(fetched);
        }
        self.client.move_on();
        until_answered(&ask).await.map_err(GaveUp::because)
    }

    /// What to prove it from, on one coordinator's word. They are fetched only once.
    pub async fn inputs(&self) -> Result<JobInputs, GaveUp> {
        let mut inputs = self.inputs.lock().await;
        if let Some(fetched) = &*inputs {
            return Ok(fetched.clone());
        }
        if self.lacks_program() {
            Box::pin(self.program()).await?;
        }
        let Assignment { lease, input_digest, .. } = self.assignment;
        if let Some(shelf) = &self.shelf
            && self.may_be_shelved.swap(false, Ordering::Relaxed)
            && let Some(shelved) = shelf.get(lease.job, input_digest).await
        {
            self.arrival.send_replace(check(&self.assignment, &shelved, None));
            return Ok(inputs.insert(shelved).clone());
        }
        let ahead = std::mem::take(&mut *self.ahead.lock());
        for mut other in ahead {
            // The wait also ends when that job is dropped.
            let arrival = other.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            if let Some(arrival) = arrival.filter(|it| Some(it.digest) == input_digest) {
                self.shelve(&arrival).await;
                self.arrival.send_replace(Some(arrival.clone()));
                return Ok(inputs.insert(arrival.inputs).clone());
            }
        }
        let began = Instant::now();
        let fetched = self.fetch(|| self.client.inputs(lease.job)).await?;
        // The digest may be the lie, so inputs that do not have it are tried all the same.
        if let Some(arrival) = check(&self.assignment, &fetched, Some(began..Instant::now())) {
            self.shelve(&arrival).await;
            self.arrival.send_replace(Some(arrival));
        }
        Ok(inputs.insert(fetched).clone())
    }

    async fn shelve(&self, arrival: &Arrival) {
        if let Some(shelf) = &self.shelf {
            shelf.put(self.assignment.lease.job, arrival.digest, arrival.inputs.clone()).await;
        }
    }

    /// Its inputs, if they have come and have passed their check.
    pub(crate) fn arrival(&self) -> Option<Arrival> {
        self.arrival.borrow().clone()
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.arrival.borrow().is_none()
    }

    pub(crate) fn must_execute(&self) -> bool {
        *self.must_execute.borrow()
    }

    /// Has the `executor` make its proof, after any execution for which the claim waits.
    pub(crate) async fn run(&self, executor: &dyn Executor) -> Result<Bytes, GaveUp> {
        if self.must_execute() {
            executor.execute(self).await?;
            self.must_execute.send_replace(false);
        }
        executor.prove(self).await
    }

    /// Whether its inputs have come, and any program has accepted them.
    pub(crate) fn is_claimable(&self) -> bool {
        !self.is_fetching() && !self.must_execute()
    }

    /// Waits until it is claimable, or is dropped.
    pub(crate) fn until_claimable(&self) -> impl Future<Output = ()> + use<> {
        let (mut arrival, mut must_execute) =
            (self.arrival.subscribe(), self.must_execute.subscribe());
        async move {
            _ = arrival.wait_for(Option::is_some).await;
            _ = must_execute.wait_for(|must| !must).await;
        }
    }

    /// How long the executor has had the inputs, if they have come.
    pub(crate) fn proving_time(&self) -> Option<Duration> {
        self.arrival.borrow().as_ref().map(|arrival| arrival.at.elapsed())
    }

    /// When its inputs were downloaded, for this offer or an earlier one.
    pub(crate) fn download(&self) -> Option<Range<Instant>> {
        self.arrival.borrow().as_ref()?.download.clone()
    }

    /// How long its inputs took, unless they had come before its offer.
    pub(crate) fn fetching_time(&self) -> Option<Duration> {
        self.download().filter(|it| it.end > self.taken_at).map(|it| it.end - it.start)
    }

    /// How long ago the daemon took the job up.
    pub(crate) fn age(&self) -> Duration {
        self.taken_at.elapsed()
    }

    /// The limit by which to judge a proof of this `size`. The limit only rises, so a majority is asked
    /// only about a proof that is over the genesis file's.
    pub(crate) async fn max_proof_bytes(&self, size: usize) -> u64 {
        let limit = || async {
            let first = self.client.genesis().await?.rules.max_proof_bytes;
            if size as u64 <= first {
                return Ok(first);
            }
            Ok(Box::pin(self.client.agreed_rules()).await?.max_proof_bytes)
        };
        until_answered(limit).await.unwrap_or(u64::MAX)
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

fn program_name(assignment: &Assignment) -> Option<Blob> {
    assignment.task.profile.settings.program().filter(|_| assignment.lease.job.position.is_leaf())
}

fn check(
    assignment: &Assignment,
    inputs: &JobInputs,
    download: Option<Range<Instant>>,
) -> Option<Arrival> {
    let digest = assignment.input_digest.filter(|&digest| digest == inputs.digest())?;
    Some(Arrival { inputs: inputs.clone(), digest, download, at: Instant::now() })
}

#[cfg(test)]
mod tests {
    use coppice_market::Span;

    use super::*;
    use crate::prudence::Prudence;
    use crate::{Caution, Qualm};

    /// A job with a lease of 70 s, whose inputs were downloaded in these `seconds` from now.
    fn fetched(is_merge: bool, seconds: Range<u64>) -> Job {
        let mut offer = *crate::book::tests::offer(0);
        (offer.time_allowed, offer.work) = (Span::seconds(70), coppice_proof::Work(1_000));
        offer.task.children = is_merge.then_some([coppice_proof::ProofId(Digest::ZERO); 2]);
        let job = Job::new(offer, Client::builder(["oak.invalid:7400"]).build().unwrap(), None);
        let at = |seconds| Instant::now() + Duration::from_secs(seconds);
        let (inputs, download) =
            (JobInputs::Leaf(Bytes::new()), Some(at(seconds.start)..at(seconds.end)));
        let arrival = Arrival { inputs, digest: Digest::ZERO, download, at: Instant::now() };
        job.arrival.send_replace(Some(arrival));
        job
    }

    fn verdict(is_merge: bool, seconds: u64) -> Result<(), Qualm> {
        Prudence::new(Caution::default()).check_line(&fetched(is_merge, 0..seconds))
    }

    #[tokio::test(start_paused = true)]
    async fn a_lease_needs_time_for_a_second_download_and_for_a_second_proof_if_it_had_any() {
        let is_enough = |proving, fetching| {
            let mut job = fetched(false, 0..fetching);
            job.assignment.input_bytes = Some(1_000_000);
            let paces = [(job.assignment().task.profile.system, proving)].into();
            Prudence::new(Caution { paces, ..Caution::default() }).extra_time(&job) == Span::ZERO
        };
        assert!(is_enough(10.0, 30) && !is_enough(10.0, 31));
        assert!(is_enough(30.0, 10) && !is_enough(30.0, 11));
        assert!(is_enough(50.0, 10) && !is_enough(50.0, 11));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_proof_that_was_ready_with_half_of_its_lease_to_spare_had_enough_time() {
        let cases =
            [(25, 160_000, None, true), (26, 160_000, None, false), (1, 800_000, None, false)];
        let resumed = (1, 1_000, Some(LeaseTime::default()), false);
        for (seconds, bytes, expires_at, had_time) in cases.into_iter().chain([resumed]) {
            let (mut job, mut prudence) = (fetched(false, 0..0), Prudence::new(Caution::default()));
            job.assignment.expires_at = expires_at;
            let lease = job.assignment.lease;
            prudence.follow(lease, crate::Step::Offered(job.assignment()), Instant::now());
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            prudence.has_proof(&job, bytes);
            assert_eq!(prudence.had_enough_time(lease), had_time, "{bytes} bytes at {seconds} s");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn downloads_that_shared_the_line_are_counted_once() {
        let fit = |seconds: &[Range<u64>]| {
            let jobs = Vec::from_iter(seconds.iter().map(|it| fetched(false, it.clone())));
            Prudence::new(Caution::default()).could_fetch_all_again(jobs.iter())
        };
        assert!(fit(&[0..30, 0..30, 5..35]) && fit(&[0..20, 100..115]));
        assert!(!fit(&[0..20, 20..40]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_download_rules_out_only_a_merge_whose_proof_could_not_be_sent_in_time() {
        assert_eq!([verdict(false, 600), verdict(true, 120)], [Ok(()), Ok(())]);
        let (expected, allowed) = (Span::seconds(65), Span::seconds(70));
        assert_eq!(verdict(true, 130), Err(Qualm::TooLargeToSend { expected, allowed }));
    }
}
