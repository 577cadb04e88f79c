//! One job of a span, and the way to its inputs.

mod gave_up;
mod lease_times;
mod terms;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coppice_market::{Assignment, FailureCause, FailureReason, Objection, SpanJob};
use coppice_proof::{Blob, Digest, GuestProgram, JobId, Proof, ProofId, Task, Work};
use coppice_protocol::JobInputs;
use tokio::sync::{Mutex, OnceCell, watch};
use tokio::time::Instant;

pub use self::gave_up::GaveUp;
pub use self::lease_times::LeaseTimes;
pub(crate) use self::terms::{Retry, Terms};
use crate::input_cache::InputCache;
use crate::programs::Programs;
use crate::pushed::Expected;
use crate::retry::until_answered;

/// One leaf or merge, as one slot proves it.
#[derive(Debug)]
pub struct Job {
    pub(crate) terms: Arc<Terms>,
    id: JobId,
    spec: SpanJob,
    /// Whether its children are proofs of its own span, each checked when it was made.
    has_own_children: bool,
    /// Set if its inputs are said to be pushed.
    push: Option<Expected>,
    /// Pushed inputs get one try.
    may_be_pushed: AtomicBool,
    inputs: Mutex<Option<JobInputs>>,
    arrival: watch::Sender<Option<Arrival>>,
    /// The downloads that must end before its own begins.
    ahead: parking_lot::Mutex<Vec<watch::Receiver<Option<Arrival>>>>,
    input_cache: Option<Arc<InputCache>>,
    /// Set if it runs a program.
    programs: Option<Arc<Programs>>,
    /// Its own hold on its program, which the cache may drop.
    program: OnceCell<GuestProgram>,
    /// Whether an earlier run may have left its inputs there. They get one try.
    may_be_cached: AtomicBool,
    /// Since when a slot has been its own. Unset while it waits for one.
    has_slot_since: parking_lot::Mutex<Option<Instant>>,
    /// Whether its time is its own, and not that of the jobs beside it.
    is_timed: AtomicBool,
    proof_id: parking_lot::Mutex<Option<ProofId>>,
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
    /// A job of the row, whose inputs may have come with its offer.
    pub(crate) fn new(
        terms: Arc<Terms>,
        id: JobId,
        spec: SpanJob,
        inputs: Option<JobInputs>,
    ) -> Self {
        let arrival = inputs.as_ref().and_then(|inputs| check(&spec, inputs, None));
        Self {
            may_be_cached: AtomicBool::new(terms.assignment().expires_at.is_some()),
            terms,
            id,
            spec,
            has_own_children: false,
            push: None,
            may_be_pushed: AtomicBool::new(true),
            inputs: Mutex::new(inputs),
            arrival: watch::Sender::new(arrival),
            ahead: parking_lot::Mutex::default(),
            input_cache: None,
            programs: None,
            program: OnceCell::new(),
            has_slot_since: parking_lot::Mutex::default(),
            is_timed: AtomicBool::new(true),
            proof_id: parking_lot::Mutex::default(),
        }
    }

    /// A merge above the row.
    pub(crate) fn over(
        terms: Arc<Terms>,
        mut spec: SpanJob,
        children: [(Proof, ProofId); 2],
    ) -> Self {
        spec.task.children = Some(children.each_ref().map(|(_, id)| *id));
        let inputs = JobInputs::Merge(Box::new(children.map(|(proof, _)| proof)));
        let arrival = Arrival { inputs, digest: Digest::ZERO, download: None, at: Instant::now() };
        let job = Self::new(terms, spec.task.statement.job, spec, None);
        Self { has_own_children: true, ..job.holding(Some(arrival)) }
    }

    /// The same job, for a second try beside a first that has its inputs.
    pub(crate) fn twin(&self) -> Self {
        let job = Self::new(Arc::clone(&self.terms), self.id, self.spec.clone(), None);
        let (programs, program) = (self.programs.clone(), self.program.clone());
        Self {
            has_own_children: self.has_own_children,
            programs,
            program,
            ..job.holding(self.arrival())
        }
    }

    fn holding(self, arrival: Option<Arrival>) -> Self {
        let inputs = Mutex::new(arrival.as_ref().map(|it| it.inputs.clone()));
        self.arrival.send_replace(arrival);
        Self { inputs, ..self }
    }

    /// Its name.
    pub fn id(&self) -> JobId {
        self.id
    }

    /// What to prove.
    pub fn task(&self) -> &Task {
        &self.spec.task
    }

    /// How long the reference prover would take.
    pub fn work(&self) -> Work {
        self.spec.work
    }

    /// The offer or lease that covers it.
    pub fn assignment(&self) -> &Assignment {
        self.terms.assignment()
    }

    /// Whether it has only a notice so far. Nothing is at stake, and its task may be a gateway's lie.
    pub fn is_notice(&self) -> bool {
        self.terms.is_notice()
    }

    /// Whether its proof is the one that is delivered.
    pub fn is_top(&self) -> bool {
        self.id == self.assignment().lease.job
    }

    /// Its share of its lease's time.
    pub(crate) fn time_allowed(&self) -> Duration {
        let &Assignment { time_allowed, work: Work(all), .. } = self.assignment();
        let own = self.spec.work.0;
        if own < all { time_allowed.scaled(own, all) } else { time_allowed }.into()
    }

    pub(crate) fn has_own_children(&self) -> bool {
        self.has_own_children
    }

    /// Says that its proof has passed its check, which gave this `id`. The merge above it needs that.
    pub fn name_proof(&self, id: ProofId) {
        *self.proof_id.lock() = Some(id);
    }

    pub(crate) fn proof_id(&self) -> Option<ProofId> {
        *self.proof_id.lock()
    }

    /// Has it wait for pushed inputs before it fetches any.
    pub(crate) fn expect_push(&mut self, push: Expected) {
        self.push = Some(push);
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
        Some(arrival.digest) == self.spec.input_digest
    }

    /// Its inputs then count as having come only once they are in the `input_cache`.
    pub(crate) fn keep_inputs_on(&mut self, input_cache: Arc<InputCache>) {
        self.input_cache = Some(input_cache);
    }

    /// Has its download wait until that of `other` has ended.
    pub(crate) fn give_way_to(&self, other: &Job) {
        self.ahead.lock().push(other.arrival.subscribe());
    }

    /// Has it take its program from the daemon's cache.
    pub(crate) fn share_programs(&mut self, programs: &Arc<Programs>) {
        let Some(name) = self.program_name() else { return };
        self.program = OnceCell::new_with(programs.cached(name));
        self.programs = Some(Arc::clone(programs));
        if self.lacks_program() {
            // Its inputs have not all come, so they are fetched as if none had.
            self.inputs.get_mut().take();
            self.arrival.send_replace(None);
        }
    }

    /// Whether it is a leaf of its rollup's own program, whose failures the operator can cause.
    pub(crate) fn runs_program(&self) -> bool {
        self.program_name().is_some()
    }

    /// The objection to make after this `failure`. Lack of time is no fault of the leaf.
    pub(crate) fn objection(&self, failure: &GaveUp) -> Option<Objection> {
        let may_object = failure.may_be_the_jobs_fault && self.runs_program();
        failure.cause.filter(|&cause| cause != FailureCause::OutOfTime && may_object)?;
        let input_digest = self.arrival.borrow().as_ref()?.digest;
        let leaf = self.assignment().span.is_some().then_some(self.id().position.index);
        Some(Objection { input_digest, reason: FailureReason::new(&failure.reason), leaf })
    }

    /// Whether it has yet to fetch a program. The lease has no time for that, so the claim waits.
    pub(crate) fn lacks_program(&self) -> bool {
        self.program_name().is_some() && !self.program.initialized()
    }

    /// The program that it runs, if it is a leaf of a rollup with a program. A daemon fetches each
    /// program once.
    pub async fn program(&self) -> Result<Option<GuestProgram>, GaveUp> {
        let Some(name) = self.program_name() else { return Ok(None) };
        let program = self.program.get_or_try_init(|| async {
            // The wait comes before the lock on the download, which a job that is ahead may need.
            let ahead = self.ahead.lock().clone();
            for mut other in ahead {
                _ = other.wait_for(Option::is_some).await;
            }
            let programs = self.programs.clone().unwrap_or_default();
            programs.get_or_fetch(name, self.load_or_download_program(name)).await
        });
        Ok(Some(program.await?.clone()))
    }

    async fn load_or_download_program(&self, name: Blob) -> Result<GuestProgram, GaveUp> {
        if let Some(input_cache) = &self.input_cache
            && let Some(program) = input_cache.get_program(name).await
        {
            return Ok(program);
        }
        let (rollup, began) = (self.id.batch.rollup, Instant::now());
        let program = self.fetch(|| self.terms.client.program(rollup, name)).await?;
        self.programs.iter().for_each(|it| it.note_download(name, began.elapsed()));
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
        self.terms.client.move_on();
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
        let input_digest = self.spec.input_digest;
        if let Some(input_cache) = &self.input_cache
            && self.may_be_cached.swap(false, Ordering::Relaxed)
            && let Some(cached) = input_cache.get(self.id, input_digest).await
        {
            self.arrival.send_replace(check(&self.spec, &cached, None));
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
            && let Some(pushed) = push.inputs(input_digest, self.assignment()).await
        {
            pushed
        } else {
            self.fetch(|| self.terms.client.inputs(self.id)).await?
        };
        // The digest may be the lie, so inputs that do not have it are tried all the same.
        if let Some(arrival) = check(&self.spec, &fetched, Some(began..Instant::now())) {
            self.cache(&arrival).await;
            self.arrival.send_replace(Some(arrival));
        }
        Ok(inputs.insert(fetched).clone())
    }

    async fn cache(&self, arrival: &Arrival) {
        if let Some(input_cache) = &self.input_cache {
            input_cache.put(self.id, arrival.digest, arrival.inputs.clone()).await;
        }
    }

    /// Its inputs, if they have come and have passed their check.
    pub(crate) fn arrival(&self) -> Option<Arrival> {
        self.arrival.borrow().clone()
    }

    pub(crate) fn is_fetching(&self) -> bool {
        self.arrival.borrow().is_none()
    }

    /// Waits until its inputs have come, or it is dropped.
    pub(crate) fn until_fetched(&self) -> impl Future<Output = ()> + use<> {
        let mut arrival = self.arrival.subscribe();
        async move { _ = arrival.wait_for(Option::is_some).await }
    }

    /// Stops counting its proving time. A wait for the device says nothing of the job.
    pub(crate) fn await_slot(&self) {
        *self.has_slot_since.lock() = None;
    }

    /// Counts its proving time from now, or from when its inputs come.
    pub(crate) fn begin_try(&self) {
        *self.has_slot_since.lock() = Some(Instant::now());
    }

    /// Whether it has both its inputs and a slot.
    pub(crate) fn is_at_work(&self) -> bool {
        self.has_slot_since.lock().is_some() && !self.is_fetching()
    }

    fn program_name(&self) -> Option<Blob> {
        self.spec.task.profile.settings.program().filter(|_| self.id.position.is_leaf())
    }

    /// Says that other jobs have held it up, so that its time is no guide to the next.
    pub(crate) fn discount_time(&self) {
        self.is_timed.store(false, Ordering::Relaxed);
    }

    /// How long the executor has worked on the inputs, if they have come and that says anything.
    pub(crate) fn proving_time(&self) -> Option<Duration> {
        let since = self.arrival.borrow().as_ref()?.at.max((*self.has_slot_since.lock())?);
        self.is_timed.load(Ordering::Relaxed).then(|| since.elapsed())
    }

    /// When its inputs were downloaded, for this offer or an earlier one.
    pub(crate) fn download(&self) -> Option<Range<Instant>> {
        self.arrival.borrow().as_ref()?.download.clone()
    }

    /// The size of its program, if it has one, and the time for a download if that is known.
    pub(crate) fn program_download(&self) -> Option<(u64, Option<Duration>)> {
        let name = self.program_name()?;
        Some((name.size, self.programs.as_ref().and_then(|it| it.download_time(name))))
    }

    /// The limit by which to judge a proof of this `size`. The limit only rises, so a majority is asked
    /// only about a proof that is over the genesis file's.
    pub(crate) async fn max_proof_bytes(&self, size: usize) -> u64 {
        if !self.is_top() {
            return u64::MAX;
        }
        let limit = || async {
            let first = self.terms.client.genesis().await?.rules.max_proof_bytes;
            if size as u64 <= first {
                return Ok(first);
            }
            Ok(Box::pin(self.terms.client.agreed_rules()).await?.max_proof_bytes)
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
        LeaseTimes::of(self.assignment().lease, &self.terms.client).await
    }

    pub(crate) fn change_gateway(&self) {
        self.terms.client.move_on();
    }
}

fn check(spec: &SpanJob, inputs: &JobInputs, download: Option<Range<Instant>>) -> Option<Arrival> {
    let digest = spec.input_digest.filter(|&digest| digest == inputs.digest())?;
    Some(Arrival { inputs: inputs.clone(), digest, download, at: Instant::now() })
}

#[cfg(test)]
pub(crate) mod tests;
