//! The async shell around the [`Book`]: it feeds in what happens, and carries out what follows.

mod actions;
mod debts_first;
mod earlier_failures;
mod endings;
mod inputs;
mod interruption;
mod making_good;
mod news;
mod notices;
mod offers;
mod requests;
mod results;

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::Arc;

use coppice_client::{Error, Signer, WorkStream};
use coppice_market::{Assignment, Claim, FailureCause, LeaseId, Tally};
use coppice_proof::SystemName;
use coppice_protocol::AttemptPage;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use self::inputs::Kept;
use self::making_good::Debt;
use self::notices::{ClaimingDelivery, HeadStart};
use self::results::Done;
use crate::book::Book;
use crate::input_cache::InputCache;
use crate::programs::Programs;
use crate::promises::{Finding, Promises};
use crate::pushed::Inbox;
use crate::risk_policy::{Audit, RiskPolicy, Statement};
use crate::upkeep::Upkeep;
use crate::{DaemonError, DeclineReason, Executor, HeldSpan, Observer, Step};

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
    debts: BTreeMap<LeaseId, Debt>,
    /// One for each debt.
    questions: JoinSet<(LeaseId, Option<AttemptPage>)>,
    saving: JoinSet<()>,
    /// Only proving is ever aborted. A request runs until it is answered, even if a notice has
    /// ended its lease, because cutting it off would save the coordinator nothing.
    tasks: JoinSet<(LeaseId, Done)>,
    proving: BTreeMap<LeaseId, (AbortHandle, Arc<HeldSpan>)>,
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
            debts: BTreeMap::new(),
            questions: JoinSet::new(),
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
        while !self.may_leave() {
            self.announce_free_slots();
            self.audit();
            self.save_failures();
            let look_at = self.promises.next_look(self.book.is_drained());
            let wake_at = self.rests_until();
            let (pushes, stale_at) = (self.work.pushes(), self.first_head_start_ends());
            pushes.expect_slots(self.slots);
            let with_room = self.postponed.iter().filter(|it| self.has_room_for(it));
            let awaited = Vec::from_iter(with_room.map(|offer| offer.task.profile.system));
            let may_retry = !awaited.is_empty() && self.audits.is_empty();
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
                Some(answer) = self.questions.join_next() => {
                    answer.into_iter().for_each(|(lease, page)| self.review_debt(lease, page));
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
                () = until_any_is_fit(&*self.executor, &awaited), if may_retry => {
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

    /// Until its welcome the book lacks the leases of an earlier run.
    fn may_leave(&self) -> bool {
        self.is_welcomed
            && self.book.is_drained()
            && self.promises.are_settled()
            && !self.has_debt_to_try()
    }

    fn drain(&mut self) {
        self.book.drain();
        self.review_all_debts();
        for lease in self.unclaimed.clone() {
            self.leave_unclaimed(lease, DeclineReason::Leaving, None);
        }
    }

    fn change_gateway(&mut self) {
        self.signer.client().move_home();
        self.work = self.signer.work();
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

async fn until_any_is_fit(executor: &dyn Executor, systems: &[SystemName]) {
    let mut fit = executor.systems();
    while !systems.iter().any(|system| fit.contains(system)) {
        executor.systems_change_from(&fit).await;
        fit = executor.systems();
    }
}
