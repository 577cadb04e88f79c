//! The seam between the daemon and whatever does its jobs.

mod gave_up;
mod lease_times;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_client::Client;
use coppice_market::{Assignment, FailureCause, FailureReason, Objection};
use coppice_proof::{Blob, Capabilities, Digest, GuestProgram, SystemName};
use coppice_protocol::JobInputs;
use tokio::sync::{Mutex, OnceCell, SetOnce, watch};
use tokio::time::Instant;

pub use self::gave_up::GaveUp;
pub use self::lease_times::LeaseTimes;
use crate::input_cache::InputCache;
use crate::programs::Programs;
use crate::pushed::Expected;
use crate::retry::until_answered;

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
    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp>;
}

/// One offer or lease, and the way to its inputs.
#[derive(Debug)]
pub struct Job {
    /// Its offer or lease, or else its notice.
    assignment: Assignment,
    /// If it began on a notice, the offer that followed.
    later_offer: Option<Box<SetOnce<Assignment>>>,
    /// Set if its inputs are said to be pushed.
    push: Option<Expected>,
    /// Pushed inputs get one try.
    may_be_pushed: AtomicBool,
    client: Client,
    inputs: Mutex<Option<JobInputs>>,
    arrival: watch::Sender<Option<Arrival>>,
    /// The downloads that must end before its own begins.
    ahead: parking_lot::Mutex<Vec<watch::Receiver<Option<Arrival>>>>,
    input_cache: Option<Arc<InputCache>>,
    programs: Arc<Programs>,
    /// Its own hold on its program, which the cache may drop.
    program: OnceCell<GuestProgram>,
    /// Whether an earlier run may have left its inputs there. They get one try.
    may_be_cached: AtomicBool,
    /// Whether the claim still waits for [`Executor::execute`].
    must_execute: watch::Sender<bool>,
    taken_at: Instant,
    /// Whether its time is its own, and not that of the jobs beside it.
    is_timed: AtomicBool,
    /// Set if its lease has been given back, and is now to be made good.
    pub(crate) retry: Option<Retry>,
    /// How many retries under its lease have run out of time.
    pub(crate) overruns: u32,
}

/// Why a job that was given back is tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retry {
    /// Another machine has proved it. So the job is sound, and its bond is lost without a proof.
    ProvedElsewhere,
    /// Another machine may yet prove it, too late for a try after that.
    LastChance,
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
            later_offer: None,
            push: None,
            may_be_pushed: AtomicBool::new(true),
            input_cache: None,
            programs: Arc::default(),
            program: OnceCell::new(),
            must_execute: watch::Sender::new(
                assignment.expires_at.is_none() && program_name(&assignment).is_some(),
            ),
            may_be_cached: AtomicBool::new(assignment.expires_at.is_some()),
            assignment,
            client,
            inputs: Mutex::new(inputs),
            arrival: watch::Sender::new(arrival),
            ahead: parking_lot::Mutex::default(),
            taken_at: Instant::now(),
            is_timed: AtomicBool::new(true),
            retry: None,
            overruns: 0,
        }
    }

    /// A merge that begins before its offer.
    pub(crate) fn on_notice(notice: Assignment, client: Client, inputs: JobInputs) -> Self {
        Self { later_offer: Some(Box::default()), ..Self::new(notice, client, Some(inputs)) }
    }

    /// Whether it has only a notice so far. Nothing is at stake, and its task may be a gateway's lie.
    pub fn is_notice(&self) -> bool {
        self.later_offer.as_ref().is_some_and(|offer| !offer.initialized())
    }

    /// Whether `other` asks for the same proof, from the same inputs.
    pub(crate) fn is_for(&self, other: &Assignment) -> bool {
        let own = &self.assignment;
        (&own.task, own.input_digest) == (&other.task, other.input_digest)
    }

    /// Goes on under the `offer` that its notice foretold.
    pub(crate) fn take_offer(&self, offer: Assignment) {
        assert!(self.is_for(&offer), "a proof of another task would be slashed as a forgery");
        _ = self.later_offer.as_ref().expect("it began on a notice").set(offer);
    }

    /// Waits until it is more than a notice.
    pub(crate) async fn until_offered(&self) {
        if let Some(offer) = &self.later_offer {
            offer.wait().await;
        }
    }

    /// Has it wait for pushed inputs before it fetches any.
    pub(crate) fn expect_push(&mut self, push: Expected) {
        self.push = Some(push);
    }

    /// Whether its gateway has treated its batch as tight.
    pub(crate) fn is_urgent(&self) -> bool {
        self.push.is_some() || self.later_offer.is_some()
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

    /// Its inputs then count as having come only once they are in the `input_cache`.
    pub(crate) fn keep_inputs_on(&mut self, input_cache: Arc<InputCache>) {
        self.input_cache = Some(input_cache);
    }

    /// Has its download wait until that of `other` has ended.
    pub(crate) fn give_way_to(&self, other: &Job) {
        self.ahead.lock().push(other.arrival.subscribe());
    }

    /// What to prove, and on what terms.
    pub fn assignment(&self) -> &Assignment {
        self.later_offer.as_ref().and_then(|offer| offer.get()).unwrap_or(&self.assignment)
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
        let may_object = failure.may_be_the_jobs_fault && self.runs_program();
        failure.cause.filter(|&cause| cause != FailureCause::OutOfTime && may_object)?;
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
        if let Some(input_cache) = &self.input_cache
            && let Some(program) = input_cache.get_program(name).await
        {
            return Ok(program);
        }
        let (rollup, began) = (self.assignment.lease.job.batch.rollup, Instant::now());
        let program = self.fetch(|| self.client.program(rollup, name)).await?;
        self.programs.note_download(name, began.elapsed());
        if let Some(input_cache) = &self.input_cache {
            input_cache.put_program(program.clone()).await;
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
        if let Some(input_cache) = &self.input_cache
            && self.may_be_cached.swap(false, Ordering::Relaxed)
            && let Some(cached) = input_cache.get(lease.job, input_digest).await
        {
            self.arrival.send_replace(check(&self.assignment, &cached, None));
            return Ok(inputs.insert(cached).clone());
        }
        let ahead = std::mem::take(&mut *self.ahead.lock());
        for mut other in ahead {
            // The wait also ends when that job is dropped.
            let arrival = other.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
            if let Some(arrival) = arrival.filter(|it| Some(it.digest) == input_digest) {
                self.cache(&arrival).await;
                self.arrival.send_replace(Some(arrival.clone()));
                return Ok(inputs.insert(arrival.inputs).clone());
            }
        }
        let began = Instant::now();
        let push = self.push.as_ref().filter(|_| self.may_be_pushed.swap(false, Ordering::Relaxed));
        let fetched = if let Some(push) = push
            && let Some(pushed) = push.inputs(&self.assignment).await
        {
            pushed
        } else {
            self.fetch(|| self.client.inputs(lease.job)).await?
        };
        // The digest may be the lie, so inputs that do not have it are tried all the same.
        if let Some(arrival) = check(&self.assignment, &fetched, Some(began..Instant::now())) {
            self.cache(&arrival).await;
            self.arrival.send_replace(Some(arrival));
        }
        Ok(inputs.insert(fetched).clone())
    }

    async fn cache(&self, arrival: &Arrival) {
        if let Some(input_cache) = &self.input_cache {
            input_cache
                .put(self.assignment.lease.job, arrival.digest, arrival.inputs.clone())
                .await;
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

    /// Counts its proving time from now. A wait for the device says nothing of the job.
    pub(crate) fn begin_try(&self) {
        self.arrival.send_modify(|it| it.iter_mut().for_each(|it| it.at = Instant::now()));
    }

    /// Says that other jobs have held it up, so that its time is no guide to the next.
    pub(crate) fn discount_time(&self) {
        self.is_timed.store(false, Ordering::Relaxed);
    }

    /// How long the executor has worked on the inputs, if they have come and that says anything.
    pub(crate) fn proving_time(&self) -> Option<Duration> {
        let took = self.arrival.borrow().as_ref().map(|arrival| arrival.at.elapsed());
        took.filter(|_| self.is_timed.load(Ordering::Relaxed))
    }

    /// When its inputs were downloaded, for this offer or an earlier one.
    pub(crate) fn download(&self) -> Option<Range<Instant>> {
        self.arrival.borrow().as_ref()?.download.clone()
    }

    /// The size of its program, if it has one, and the time for a download if that is known.
    pub(crate) fn program_download(&self) -> Option<(u64, Option<Duration>)> {
        program_name(&self.assignment).map(|name| (name.size, self.programs.download_time(name)))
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
        LeaseTimes::of(self.assignment.lease, &self.client).await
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
mod tests;
