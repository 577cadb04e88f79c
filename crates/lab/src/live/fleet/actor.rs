//! What the lab plugs into a real daemon: an executor that acts out plans, and an observer.

use std::collections::BTreeSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_backend::Purpose;
use coppice_client::SpanProof;
use coppice_market::{FailureCause, LeaseId};
use coppice_proof::{
    Address, Capabilities, Digest, JobId, ProofSystem, StandIn, SystemName, Systems, Work,
};
use coppice_protocol::JobInputs;
use coppice_prover::{Executor, GaveUp, HeldSpan, HonestExecutor, Job, Observer};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::channel::Troupe;
use crate::adversary::{Character, Conduct, Forgery, Opportunity, Plan};
use crate::cast::{Prover, is_poisoned};
use crate::history::{Extent, Fact, Step};
use crate::live::Recorder;
use crate::scenario::{ProverGroup, ProvingCosts};

/// How many times longer each job takes than its operator has declared.
pub type Understatement = Arc<dyn Fn(JobId) -> f64 + Send + Sync>;

/// A prover's pace and vices.
pub(super) struct Actor {
    address: Address,
    machine: u16,
    speed: f64,
    group: Arc<ProverGroup>,
    burn: bool,
    costs: ProvingCosts,
    expects_poison: bool,
    understatement: Option<Understatement>,
    character: Mutex<Character>,
    honest: HonestExecutor,
    stand_in: StandIn,
    /// What it runs instead of the stand-in, if anything.
    backend: Option<Arc<dyn ProofSystem>>,
    /// Leases whose latest proof is bad, until the lease ends.
    forged: Mutex<BTreeSet<LeaseId>>,
    recorder: Recorder,
}

impl Actor {
    pub(super) fn new(
        prover: &Prover,
        address: Address,
        troupe: &Troupe,
        recorder: Recorder,
    ) -> Self {
        let stand_in = StandIn::new(troupe.stand_in);
        let stand_in = if troupe.burn { stand_in } else { stand_in.without_check_hashes() };
        let systems = match troupe.backends.start(prover.group.system, Purpose::Prove) {
            Some(backend) => Systems::default().with(backend),
            // Whoever runs the recursive stand-in runs the plain one too, as a stock daemon does.
            None => Systems::default()
                .with(stand_in)
                .with(stand_in.named(prover.group.system).unwrap_or(stand_in)),
        };
        let backend = systems.iter().find(|system| system.is_remote()).cloned();
        let honest = HonestExecutor::new(systems);
        Self {
            address,
            machine: prover.place(),
            speed: prover.speed,
            group: Arc::clone(&prover.group),
            burn: troupe.burn,
            costs: troupe.costs,
            expects_poison: troupe.has_poison,
            understatement: None,
            character: Character::new(prover, &troupe.costs).into(),
            honest: if recorder.clock.is_simulated() { honest.inline() } else { honest },
            stand_in,
            backend,
            forged: Mutex::default(),
            recorder,
        }
    }

    pub(super) fn misled_by(self, understatement: Option<Understatement>) -> Self {
        Self { understatement, ..self }
    }

    fn true_work(&self, job: JobId, declared: Work) -> Duration {
        let factor = self.understatement.as_ref().map_or(1.0, |of| of(job));
        Duration::from_millis((declared.0 as f64 * factor) as u64)
    }

    fn record(&self, lease: LeaseId, step: Step) {
        self.recorder.record(Fact::Lease {
            prover: self.address,
            machine: self.machine,
            lease,
            step,
        });
    }

    /// Makes the proofs that the plan calls for, in the time that it allows.
    async fn make_proofs(&self, effort: &Effort<'_>) -> Result<SpanProof, GaveUp> {
        let Effort { span, plan, start, .. } = *effort;
        let proving = span.prove_with(|job| async move { self.make_proof(&job, effort).await });
        match plan.silent_after.filter(|_| span.assignment().span.is_some()) {
            None => proving.await,
            Some(partway) => tokio::select! {
                biased;
                () = self.recorder.clock.sleep_until(start + partway) => Err(stalled()),
                proof = proving => proof,
            },
        }
    }

    async fn make_proof(&self, job: &Job, effort: &Effort<'_>) -> Result<Bytes, GaveUp> {
        let (clock, plan) = (self.recorder.clock, effort.plan);
        let checking = self.costs.own_checks(job.id().position.level);
        let (start, proving, busy) = if job.assignment().span.is_none() {
            (effort.start, plan.proving, plan.silent_after.unwrap_or(plan.proving.max(checking)))
        } else {
            let inputs = job.inputs().await?;
            let proving = self.character.lock().job_time(self.true_work(job.id(), job.work()));
            if self.character.lock().stalls_inner(clock.now(), job.id().position.level) {
                return pending().await;
            }
            if self.is_poisoned(&inputs) {
                let _shift = Shift { effort, start: clock.now(), proving };
                self.keep_busy_until(clock.now() + proving / 2).await;
                return Err(failed());
            }
            (clock.now(), proving, proving.max(checking))
        };
        let _shift = Shift { effort, start, proving };
        let span = job.assignment().job_span();
        let proof = match plan.forgery().and_then(|it| it.at(job.id().position, span)) {
            Some(forgery) => self.forge(job, forgery).await?,
            None => self.honest.prove(job).await?,
        };
        self.keep_busy_until(start + busy).await;
        Ok(proof)
    }

    fn is_poisoned(&self, inputs: &JobInputs) -> bool {
        self.expects_poison
            && inputs.leaf_input(None).is_some_and(|it| is_poisoned(&it.transactions))
    }

    async fn forge(&self, job: &Job, forgery: Forgery) -> Result<Bytes, GaveUp> {
        let (task, is_top) = (job.task().clone(), job.is_top());
        let stand_in = self.stand_in.named(task.profile.system).unwrap_or(self.stand_in);
        let wanted = Arc::new(());
        let watch = Arc::downgrade(&wanted);
        let (backend, inputs) = (self.backend.clone(), job.inputs().await?);
        let forge = move || {
            let cancelled = || watch.strong_count() == 0;
            let children = if let JobInputs::Merge(both) = &inputs { &both[..] } else { &[] };
            let (system, proof): (&dyn ProofSystem, _) = match &backend {
                Some(it) => (&**it, forgery.commit_through(&**it, &task, &inputs, &cancelled)),
                None => (&stand_in, forgery.commit(&stand_in, &task, children, &cancelled)),
            };
            proof.map(|proof| ((!is_top).then(|| forgery.id(system, &task, &proof)), proof))
        };
        let (id, proof) = self.recorder.clock.compute(forge).await.map_err(GaveUp::because)?;
        id.into_iter().for_each(|id| job.name_proof(id));
        Ok(proof)
    }

    async fn keep_busy_until(&self, moment: Duration) {
        let wanted = Arc::new(());
        if self.burn {
            let watch = Arc::downgrade(&wanted);
            spawn_blocking(move || {
                let mut digest = Digest::ZERO;
                while watch.strong_count() > 0 {
                    digest = std::hint::black_box(Digest::of(digest.as_bytes()));
                }
            });
        }
        self.recorder.clock.sleep_until(moment).await;
    }
}

#[async_trait]
impl Executor for Actor {
    fn systems(&self) -> Vec<SystemName> {
        self.honest.systems()
    }

    fn capabilities(&self) -> Capabilities {
        self.group.capabilities(self.honest.capabilities())
    }

    async fn systems_change_from(&self, known: &[SystemName]) {
        self.honest.systems_change_from(known).await;
    }

    /// A staller sits on a job after its lease has expired, and takes the next all the same.
    fn capacity(&self, _: u32) -> usize {
        usize::MAX
    }

    /// A cheat's plan for a lease is its last word on it.
    fn makes_good(&self) -> bool {
        let ProverGroup { stall, drag, sandbag, give_back, forge, .. } = *self.group;
        stall + drag + sandbag + give_back + forge == 0.0
    }

    async fn prove(&self, job: &Job) -> Result<Bytes, GaveUp> {
        self.honest.prove(job).await
    }

    async fn prove_span(&self, span: &HeldSpan) -> Result<SpanProof, GaveUp> {
        let (clock, assignment) = (self.recorder.clock, span.assignment());
        let Some(job) = span.row().next() else { return self.honest.prove_span(span).await };
        let expires = clock.now() + clock.0.length(assignment.time_allowed);
        // No real prover could start before its inputs came, so fetching them is not proving time.
        let is_poisoned = match assignment.span {
            None => self.is_poisoned(&job.inputs().await?),
            // Each job of a span waits for its own, and fails by itself.
            Some(_) => false,
        };
        let heeds_due_times = self.character.lock().heeds_due_times();
        let times = if heeds_due_times { job.times().await } else { None };
        let start = clock.now();
        let level = self.character.lock().level_for(assignment.job_span());
        let mut plan = self.character.lock().plan(Opportunity {
            now: start,
            level,
            work: self.true_work(job.id(), assignment.work),
            expires_in: expires.saturating_sub(start),
            due_in: times.map_or(Duration::ZERO, |it| clock.0.length(it.due_at - it.now)),
            is_poisoned,
        });
        if assignment.span.is_some() {
            plan = self.character.lock().widen(plan);
        }
        let effort = Effort { actor: self, span, plan, start, proved_for: Mutex::default() };
        if let Some(delay) = plan.gives_back_after {
            let _shift = Shift { effort: &effort, start, proving: plan.proving };
            self.keep_busy_until(start + plan.proving).await;
            clock.sleep_until(start + delay).await;
            return Err(failed());
        }

        // Where work is declared truly, no honest plan comes near its expiry.
        let may_run_out = self.understatement.is_some() && plan.conduct == Conduct::Honest;
        let mut proof = tokio::select! {
            biased;
            proof = self.make_proofs(&effort) => proof?,
            out_of_time = HonestExecutor::run_out_of_time(job), if may_run_out => return Err(out_of_time),
        };
        drop(effort);
        match (plan.delivers_after, plan.silent_after) {
            // Its jobs have taken their own times.
            (Some(delay), _) if delay == plan.proving && assignment.span.is_some() => {}
            (Some(delay), _) => clock.sleep_until(start + delay).await,
            (None, Some(_)) => return Err(stalled()),
            (None, None) => pending().await,
        }
        if let Some(forgery) = plan.forgery() {
            proof.children = proof.children.map(|ids| forgery.state(ids));
            self.forged.lock().insert(assignment.lease);
        } else {
            self.forged.lock().remove(&assignment.lease);
        }
        Ok(proof)
    }
}

impl Observer for Actor {
    fn observe(&self, lease: LeaseId, step: coppice_prover::Step<'_>) {
        use coppice_prover::Step as Told;
        let is_valid = || !self.forged.lock().contains(&lease);
        let step = match step {
            Told::Offered(assignment) => Step::offered(assignment),
            Told::Claiming => Step::Claiming,
            Told::Leased { expires_at } => Step::Leased { expires_at },
            Told::ClaimRefused => Step::Declined,
            Told::Delivering => Step::Delivering { valid: is_valid() },
            Told::DeliveringAhead => Step::DeliveringAhead { valid: is_valid() },
            Told::DeliveryRefused => Step::DeliveryRefused,
            Told::GivingBack(_) => Step::GivingBack,
            Told::GivenBack => Step::GivenBack,
            Told::Ended(outcome) => {
                self.forged.lock().remove(&lease);
                Step::Ended(outcome)
            }
            Told::Declined(_)
            | Told::Resumed(_)
            | Told::Retried(_)
            | Told::Delivered { .. }
            | Told::GiveBackRefused
            | Told::Gone => return,
        };
        self.record(lease, step);
    }
}

fn stalled() -> GaveUp {
    GaveUp::because("the scenario stalls this lease")
}

fn failed() -> GaveUp {
    GaveUp::failed(FailureCause::OutOfMemory, "the scenario fails this job")
}

/// Reports the work spent on a lease when it is dropped, whether the proof was finished or not.
struct Effort<'a> {
    actor: &'a Actor,
    span: &'a HeldSpan,
    plan: Plan,
    start: Duration,
    /// The time that its slots have spent on proving.
    proved_for: Mutex<Duration>,
}

/// One slot's part in an effort, until this is dropped.
struct Shift<'a> {
    effort: &'a Effort<'a>,
    start: Duration,
    proving: Duration,
}

impl Drop for Shift<'_> {
    fn drop(&mut self) {
        let spent = self.effort.actor.recorder.clock.now().saturating_sub(self.start);
        *self.effort.proved_for.lock() += spent.min(self.proving);
    }
}

impl Drop for Effort<'_> {
    fn drop(&mut self) {
        let took = self.actor.recorder.clock.now().saturating_sub(self.start);
        let (work, conduct) =
            (self.proved_for.get_mut().mul_f64(self.actor.speed), self.plan.conduct);
        let step = match self.span.row().any(Job::is_notice) {
            true => Step::WorkedAhead {
                conduct,
                work,
                took,
                extent: Extent::of(self.span.assignment()),
            },
            false => Step::Worked { conduct, work, took },
        };
        self.actor.record(self.span.assignment().lease, step);
    }
}
