//! The async shell around the [`Book`]: it feeds in what happens, and carries out what follows.

mod earlier_failures;
mod endings;
mod inputs;
mod interruption;
mod notices;
mod offers;
mod requests;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_client::{Error, Signer, WorkStream};
use coppice_market::{
    Assignment, Claim, FailureCause, LeaseId, LeaseOutcome, LeaseTime, RefusalCode, Tally,
};
use coppice_protocol::{Notice, Welcome};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::inputs::Kept;
use self::notices::{ClaimingDelivery, HeadStart};
use crate::book::{Action, Book};
use crate::input_cache::InputCache;
use crate::programs::Programs;
use crate::promises::{Finding, Promises};
use crate::pushed::Inbox;
use crate::risk_policy::{Audit, RiskPolicy, Statement};
use crate::upkeep::Upkeep;
use crate::{DaemonError, DeclineReason, Executor, GaveUp, Job, Observer, Step};

/// What a task brings back.
enum Done {
    /// A job whose claim waits has become claimable, or has been dropped.
    Fetch,
    Claim(Result<Option<LeaseTime>, Error>),
    /// With the time since the inputs came.
    Proof(Result<Bytes, GaveUp>, Option<Duration>),
    Delivery(Result<LeaseOutcome, Error>, Duration),
    /// As `Proof`, for a merge that began on its notice.
    HeadStart(Arc<Job>, Result<Bytes, GaveUp>, Option<Duration>),
    /// A delivery that was its claim too, on these terms, has been answered.
    ClaimingDelivery(Claim, Result<LeaseOutcome, Error>, Duration),
    GiveBack(Result<(), Error>),
    /// The report of a pass has been sent. If it was lost, the next pass makes another.
    PassReported,
    Objection(Result<(), Error>),
    /// Set if a lease that an earlier run has failed is over.
    EarlierEnding {
        is_slashed: Option<bool>,
    },
}

pub(crate) struct Session<'a> {
    signer: Signer,
    executor: Arc<dyn Executor>,
    observer: Option<Arc<dyn Observer>>,
    risk_policy: Option<RiskPolicy>,
    upkeep: &'a Upkeep,
    work: WorkStream,
    slots: u32,
    /// Offers that came while their backend was testing itself, before the news that frees their
    /// slot, or before the audit that frees their bond. Each may be over before they lapse.
    postponed: Vec<Assignment>,
    /// Offers that this machine could never take. Each is reported only when it has lapsed, or a slow
    /// machine would run through every waiting job at once.
    unfit: Vec<(Claim, FailureCause)>,
    book: Book,
    promises: Promises,
    looks: JoinSet<Finding>,
    audits: JoinSet<(Audit, Option<Statement>)>,
    /// Each gives a failed lease, if another machine proves its job.
    verdicts: JoinSet<Option<LeaseId>>,
    saving: JoinSet<()>,
    /// Only proving is ever aborted. A request runs until it is answered, even if a notice has
    /// ended its lease, because cutting it off would save the coordinator nothing.
    tasks: JoinSet<(LeaseId, Done)>,
    proving: BTreeMap<LeaseId, (AbortHandle, Arc<Job>)>,
    /// Those among them whose claim waits for their inputs.
    unclaimed: BTreeSet<LeaseId>,
    inbox: Inbox,
    head_starts: BTreeMap<LeaseId, HeadStart>,
    claiming: BTreeMap<LeaseId, ClaimingDelivery>,
    /// Oldest first.
    kept: Vec<Kept>,
    input_cache: Option<Arc<InputCache>>,
    programs: Arc<Programs>,
    /// The machine's totals at the latest welcome.
    tally: Option<Tally>,
    is_welcomed: bool,
    /// Leases that had ended and are listed again, as after a restore. Until a look or a notice has
    /// settled them, their bonds may be at risk uncounted, so no offer is taken.
    relisted: BTreeSet<LeaseId>,
}

impl<'a> Session<'a> {
    pub(crate) fn new(
        signer: Signer,
        executor: Arc<dyn Executor>,
        observer: Option<Arc<dyn Observer>>,
        risk_policy: Option<RiskPolicy>,
        input_cache: Option<Arc<InputCache>>,
        upkeep: &'a Upkeep,
        slots: u32,
    ) -> Self {
        Self {
            work: signer.work(),
            signer,
            executor,
            observer,
            risk_policy,
            upkeep,
            slots,
            postponed: Vec::new(),
            unfit: Vec::new(),
            book: Book::new(slots),
            promises: Promises::default(),
            looks: JoinSet::new(),
            audits: JoinSet::new(),
            verdicts: JoinSet::new(),
            saving: JoinSet::new(),
            tasks: JoinSet::new(),
            proving: BTreeMap::new(),
            unclaimed: BTreeSet::new(),
            inbox: Inbox::new(slots),
            head_starts: BTreeMap::new(),
            claiming: BTreeMap::new(),
            programs: Arc::default(),
            kept: Vec::new(),
            input_cache,
            tally: None,
            is_welcomed: false,
            relisted: BTreeSet::new(),
        }
    }

    /// Works until `draining` is cancelled and nothing is left in progress, or until the drain is
    /// `interrupted`. Only a refusal is an error: an interruption must not cut off the farewell.
    pub(crate) async fn run(
        mut self,
        draining: &CancellationToken,
        interrupted: &CancellationToken,
    ) -> Result<Option<DaemonError>, Error> {
        let mut unanswered = pin!(interruption::patience_after(draining));
        self.recall_failures().await;
        // Until its welcome the book lacks the leases of an earlier run.
        while !(self.is_welcomed && self.book.is_drained() && self.promises.are_settled()) {
            self.audit();
            self.save_failures();
            let look_at = self.promises.next_look(self.book.is_drained());
            let wake_at = self.rests_until();
            let (pushes, stale_at) = (self.work.pushes(), self.first_head_start_ends());
            let may_retry = !self.postponed.is_empty()
                && self.audits.is_empty()
                && self.has_room_for_an_offer();
            tokio::select! {
                biased;
                () = draining.cancelled(), if !self.book.is_draining() => self.drain(),
                () = interrupted.cancelled(), if self.book.is_draining() => {
                    return Ok(Some(Box::pin(self.interrupt()).await));
                }
                () = &mut unanswered, if !self.is_welcomed => return Ok(Some(DaemonError::Unanswered)),
                Some(joined) = self.tasks.join_next() => match joined {
                    Ok((lease, done)) => self.finish(lease, done),
                    Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                    Err(_aborted) => {}
                },
                Some(Ok(finding)) = self.looks.join_next() => self.take_up_again(finding),
                Some(Ok((audit, agreed))) = self.audits.join_next() => {
                    self.risk_policy.as_mut().expect("it began the audit").audited(audit, agreed);
                }
                Some(verdict) = self.verdicts.join_next() => {
                    if let (Ok(Some(lease)), Some(risk_policy)) = (verdict, &mut self.risk_policy) {
                        risk_policy.proved_by_another(lease);
                    }
                }
                Some(_) = self.saving.join_next() => {}
                () = until(look_at) => {
                    let (signer, is_leaving) = (self.signer.clone(), self.book.is_drained());
                    self.looks.spawn(self.promises.look(signer, self.slots, is_leaving));
                }
                () = until(wake_at) => self.wake(),
                () = until(stale_at) => self.drop_stale_head_starts(),
                () = self.upkeep.neglected() => {
                    tracing::info!("offers may have lapsed, so another gateway is tried");
                    self.change_gateway();
                }
                () = until_any_is_fit(&*self.executor, &self.postponed), if may_retry => {
                    let offers = std::mem::take(&mut self.postponed);
                    offers.into_iter().for_each(|offer| self.consider(Box::new(offer)));
                }
                notice = self.work.next() => match notice {
                    Ok(notice) => self.hear(notice),
                    Err(error @ Error::Unreachable { .. }) => tracing::warn!(%error, "still trying"),
                    Err(refusal) => return Err(refusal),
                },
                pushed = pushes.next() => self.take_push(pushed),
            }
            self.act();
            self.work.working_on(self.book.in_progress().collect());
        }
        self.save_failures_at_a_stop().await;
        if let Some(input_cache) = &self.input_cache {
            input_cache.keep_only(BTreeSet::new()).await;
        }
        Ok(None)
    }

    fn drain(&mut self) {
        self.book.drain();
        for lease in self.unclaimed.clone() {
            self.leave_unclaimed(lease, DeclineReason::Leaving, None);
        }
    }

    fn act(&mut self) {
        while let Some(action) = self.book.next_action() {
            self.carry_out(action);
        }
    }

    fn change_gateway(&mut self) {
        self.signer.client().move_home();
        self.work = self.signer.work();
    }

    fn take_up_again(&mut self, finding: Finding) {
        // The first look is for the leases of an earlier run.
        if let (Some(input_cache), Finding::Known { .. }) = (&self.input_cache, &finding) {
            input_cache.release_inherited();
        }
        let (binding, was_misled) = self.promises.learn(finding, self.book.is_drained());
        if !self.promises.doubts_the_list() {
            self.relisted.clear();
        }
        if was_misled || !binding.is_empty() {
            tracing::warn!(
                "a coordinator kept quiet about open leases, or said that they had ended"
            );
            self.change_gateway();
        }
        self.forget_inputs(&binding);
        binding.into_iter().for_each(|assignment| self.book.reopened(assignment));
    }

    /// Drops a lease on which a request was turned down.
    fn release(&mut self, lease: LeaseId, refusal: Option<Error>) {
        self.book.release(lease);
        self.promises.doubt(lease);
        if refusal.is_some_and(|refusal| refusal.is(RefusalCode::WrongTerms)) {
            tracing::warn!(%lease, "a coordinator misreported an offer");
            self.change_gateway();
        }
    }

    fn hear(&mut self, notice: Notice) {
        self.postponed.retain(|offer| match &notice {
            Notice::Welcome(_) => false,
            Notice::Lapsed(lease) => *lease != offer.lease,
            Notice::Ended(record) => record.lease != offer.lease,
            Notice::Offered(_) | Notice::Slowdown(_) => true,
        });
        if let Notice::Lapsed(lease) = notice
            && let Some(at) = self.unfit.iter().position(|(terms, _)| terms.lease == lease)
        {
            let (terms, cause) = self.unfit.remove(at);
            self.report_pass(terms, cause);
        }
        match notice {
            Notice::Welcome(welcome) => self.welcome(welcome),
            Notice::Offered(_) if self.postponed.len() >= self.most_postponed() => {
                tracing::warn!("a coordinator sent more offers than this machine has slots");
                self.postponed.clear();
                self.change_gateway();
            }
            Notice::Offered(offer) => self.consider(offer),
            // A claim that is on its way lifts the pause by itself.
            Notice::Lapsed(lease) if self.book.is_claiming(lease) => {}
            Notice::Lapsed(_) if self.rests_until().is_some() => {}
            Notice::Lapsed(_) => self.upkeep.review(),
            Notice::Ended(record) => {
                self.relisted.remove(&record.lease);
                self.book.ended(record.lease, record.outcome);
            }
            Notice::Slowdown(factor) => {
                tracing::debug!(factor, "the coordinator changed its tempo")
            }
        }
    }

    /// A failed coordinator's provers all reconnect at once, so they ask for nothing more unless
    /// the welcome shows a need.
    fn welcome(&mut self, Welcome { now, prover, .. }: Welcome) {
        let tally = prover.as_ref().map(|prover| prover.tally);
        let slashed = |tally: Option<Tally>| tally.map(|tally| tally.slashed);
        let is_announced = self.upkeep.is_announced(prover.as_ref(), &self.executor.systems());
        if !is_announced || slashed(tally) != slashed(self.tally) {
            self.upkeep.review();
        }
        self.tally = tally;
        let open = prover.into_iter().flat_map(|prover| prover.assignments);
        let (leases, mut offers): (Vec<_>, _) = open.partition(|it| it.expires_at.is_some());
        let (known, mut new): (Vec<_>, _) =
            leases.into_iter().partition(|it| self.book.knows(it.lease));
        self.relisted =
            known.iter().map(|it| it.lease).filter(|&it| !self.book.holds(it)).collect();
        let is_first = !std::mem::replace(&mut self.is_welcomed, true);
        // An earlier run may have had more slots. Its other leases take a second coordinator's word.
        if is_first || new.len() > self.room() || !self.relisted.is_empty() {
            self.promises.doubt_the_list(self.signer.instance());
        }
        new.truncate(self.room());
        self.book.welcomed(now, [known, new].concat());
        offers.truncate(self.most_postponed());
        offers.into_iter().for_each(|offer| self.consider(Box::new(offer)));
    }

    fn finish(&mut self, lease: LeaseId, done: Done) {
        match done {
            Done::Fetch => match self.proving.get(&lease).map(|(_, job)| Arc::clone(job)) {
                Some(job) if job.is_claimable() => self.claim_if_waiting(&job),
                // Its offer may have lapsed, and no claim will lift the pause.
                _ if !self.book.is_claiming(lease) => self.upkeep.review(),
                _ => {}
            },
            Done::PassReported | Done::Objection(Ok(())) => {}
            Done::EarlierEnding { is_slashed } => {
                if let (Some(risk_policy), Some(is_slashed)) = (&mut self.risk_policy, is_slashed) {
                    risk_policy.failures.ended(lease, is_slashed);
                }
            }
            Done::Objection(Err(refusal)) => self.release(lease, Some(refusal)),
            Done::Claim(Ok(Some(expires_at))) => {
                self.report(lease, Step::Leased { expires_at });
                self.book.granted(lease, expires_at);
            }
            Done::Claim(answer) => {
                tracing::debug!(%lease, ?answer, "the claim was declined");
                self.report(lease, Step::ClaimRefused);
                self.release(lease, answer.err());
                self.upkeep.review();
            }
            Done::Proof(proof, took) => {
                self.proved(lease, proof, took);
                self.claim_all_that_wait();
            }
            Done::HeadStart(job, proof, took) => self.finish_head_start(&job, proof, took),
            Done::ClaimingDelivery(terms, answer, took) => {
                self.finish_claiming_delivery(terms, answer, took)
            }
            Done::Delivery(Ok(outcome), took) => {
                self.report(lease, Step::Delivered { outcome, took });
                self.book.ended(lease, outcome);
            }
            Done::Delivery(Err(refusal), _) => {
                tracing::debug!(%lease, %refusal, "the delivery was refused");
                let had_time =
                    self.risk_policy.as_ref().is_some_and(|it| it.had_enough_time(lease));
                self.report(lease, Step::DeliveryRefused);
                if refusal.is(RefusalCode::LeaseExpired) && !had_time {
                    self.book.failed(lease, FailureCause::OutOfTime);
                } else {
                    self.release(lease, Some(refusal));
                }
            }
            Done::GiveBack(Ok(())) => {
                self.report(lease, Step::GivenBack);
                self.book.given_back(lease);
                self.promises.doubt(lease);
            }
            Done::GiveBack(Err(refusal)) => {
                tracing::debug!(%lease, %refusal, "the job was not taken back");
                self.report(lease, Step::GiveBackRefused);
                self.release(lease, Some(refusal));
            }
        }
    }

    fn proved(&mut self, lease: LeaseId, proof: Result<Bytes, GaveUp>, took: Option<Duration>) {
        let job = self.proving.remove(&lease).map(|(_, job)| job);
        if let Some(risk_policy) = &mut self.risk_policy {
            job.iter().for_each(|job| risk_policy.fetched(job));
            match (&job, &proof) {
                (Some(job), Ok(proof)) => risk_policy.has_proof(job, proof.len()),
                (Some(job), Err(reason)) => risk_policy.has_failed(job, reason.cause),
                (None, _) => {}
            }
            let ran_on = |reason: &GaveUp| reason.cause == Some(FailureCause::OutOfTime);
            risk_policy.proved(lease, took.filter(|_| proof.as_ref().err().is_none_or(ran_on)));
        }
        if let (Some(job), Err(_)) = (&job, &proof) {
            self.await_verdict(job.assignment());
        }
        match proof {
            Ok(proof) => {
                if let Some(job) = &job {
                    self.overtake_claim(job, &proof);
                    self.claim_if_waiting(job);
                }
                self.book.proved(lease, proof)
            }
            Err(reason) => {
                tracing::info!(%lease, %reason, "gave up");
                self.promises.note_objection(lease, job.and_then(|job| job.objection(&reason)));
                self.leave_unclaimed(lease, DeclineReason::Failed, reason.cause);
                match reason.cause {
                    Some(cause) => self.book.failed(lease, cause),
                    None => self.book.gave_up(lease),
                }
            }
        }
    }

    fn carry_out(&mut self, action: Action) {
        match action {
            Action::Prove(assignment) => self.prove(*assignment),
            Action::Claim(lease) => self.claim_or_fetch_first(lease),
            Action::Deliver(lease, proof) => self.deliver(lease, proof),
            Action::GiveBack(lease, cause) => self.give_back(lease, cause),
            Action::StopProving(lease) => {
                self.unclaimed.remove(&lease);
                self.proving.remove(&lease).iter().for_each(|(task, _)| task.abort())
            }
            Action::Conclude(lease, outcome) => self.conclude(lease, outcome),
        }
    }

    fn prove(&mut self, assignment: Assignment) {
        let lease = assignment.lease;
        let step = if assignment.expires_at.is_some() { Step::Resumed } else { Step::Offered };
        self.report(lease, step(&assignment));
        self.promises.make(&assignment);
        if self.adopt(&assignment) {
            return;
        }
        let job = Arc::new(self.prepare(assignment));
        let (executor, kept) = (Arc::clone(&self.executor), Arc::clone(&job));
        let task = self.tasks.spawn(async move {
            let proof = job.run(&*executor).await;
            (lease, Done::Proof(proof, job.proving_time()))
        });
        self.proving.insert(lease, (task, kept));
        self.yield_slots();
    }

    fn conclude(&mut self, lease: LeaseId, outcome: Option<LeaseOutcome>) {
        self.promises.doubt(lease);
        self.report(lease, outcome.map_or(Step::Gone, Step::Ended));
        match outcome {
            Some(LeaseOutcome::Won { .. }) => self.upkeep.earned(),
            Some(LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. }) => {
                self.upkeep.review()
            }
            _ => {}
        }
    }

    fn report(&mut self, lease: LeaseId, step: Step<'_>) {
        if let Some(risk_policy) = &mut self.risk_policy {
            risk_policy.follow(lease, step, Instant::now());
        }
        if let Some(observer) = &self.observer {
            observer.observe(lease, step);
        }
    }
}

async fn until(moment: Option<Instant>) {
    match moment {
        Some(moment) => sleep_until(moment).await,
        None => pending().await,
    }
}

async fn until_any_is_fit(executor: &dyn Executor, offers: &[Assignment]) {
    let mut fit = executor.systems();
    while !offers.iter().any(|offer| fit.contains(&offer.task.profile.system)) {
        executor.systems_change_from(&fit).await;
        fit = executor.systems();
    }
}
