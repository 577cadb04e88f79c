//! Leases that have expired or were given back late, and whose bonds a proof can still save.
//!
//! | the lease | is proved |
//! |---|---|
//! | has expired | at once |
//! | was given back | once another machine has proved the job, since only that costs the bond, and again after each failure |
//! | was given back, and its time to make good is ending | once, since another machine may yet prove the job |
//! | was given back, and keeps its slots from the market (see `debts_first`) | once, at once |
//! | is owed in any way when the daemon is stopped | once more, before the daemon leaves |
//!
//! So a job that nobody can prove takes one more try, and short leases use its slot meanwhile. That another
//! machine has proved a failed job also tells the risk policy of a flaw, long before the slash would.

use std::time::Duration;

use coppice_client::SpanProof;
use coppice_market::{Assignment, FailureCause, LeaseId, OpenLease, OpenPhase};
use coppice_protocol::{AttemptPage, AttemptsQuery};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use super::Session;
use crate::job::Retry;
use crate::retry::until_answered;
use crate::span::{HeldSpan, Progress};

/// The first pause before a question about a debt. Few jobs take less.
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
/// It is a small part of the time to make good, and spares the coordinators where many jobs fail.
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// The longest wait between two tries at a sound job. It leaves time for one after a fault of minutes.
const LONGEST_REST: Duration = Duration::from_secs(30);
/// A coordinator may name any last moment, and a clock cannot hold them all.
const LONGEST_DEBT: Duration = Duration::from_hours(24 * 365);
/// How many debts are followed beyond one for each slot, since any operator can submit jobs that fail.
const SPARE_DEBTS: usize = 256;
/// How much all debts together keep of their inner proofs.
const MOST_PROGRESS_BYTES: usize = 256 << 20;

/// A lease that may have to be made good.
pub(super) struct Debt {
    pub(super) assignment: Assignment,
    /// When no proof saves its bond any more, at the earliest. Unset until the first answer.
    pub(super) last_moment: Option<Instant>,
    /// Whether no offer may have its slots, however short.
    pub(super) keeps_slots: bool,
    /// Whether another machine has proved its job.
    is_proved: bool,
    /// There is always one question on its way.
    question: Option<AbortHandle>,
    pause: Duration,
    /// No try begins before this. Each failure doubles the `rest`.
    rests_until: Instant,
    rest: Duration,
    /// Whether the network has named it, and no answer has yet said what to do.
    is_new: bool,
    /// Cleared only after a stop: when its last try begins, or an answer says that no try can help.
    holds_up_stop: bool,
    /// See [`crate::job::Terms::overruns`].
    overruns: u32,
    /// Why it was last taken up, if it had been given back.
    retry: Option<Retry>,
    /// The proof that was made under another lease of its span.
    pub(super) proof: Option<SpanProof>,
    /// The inner proofs that its last try has left.
    progress: Option<Progress>,
}

impl Debt {
    /// Whether it has failed its last chance too, and nobody has proved it. Any operator can submit such jobs.
    pub(super) fn seems_unprovable(&self) -> bool {
        self.retry == Some(Retry::LastChance) && !self.is_proved
    }

    /// How long before its last moment a try must be due: the time that it may take, and the pause before it is seen to be.
    pub(super) fn time_needed(&self) -> Duration {
        let time = Duration::from(self.assignment.time_allowed);
        time.saturating_mul(1 << self.overruns.min(16)).saturating_add(LONGEST_PAUSE)
    }
}

impl Session<'_> {
    /// Follows a lease that the network lists as owed.
    pub(super) fn owe(&mut self, assignment: Assignment) {
        self.follow(assignment, true);
    }

    /// Follows a lease whose job has failed, and which is owed unless its give-back turns out to be free.
    pub(super) fn may_owe(&mut self, span: &HeldSpan, cause: Option<FailureCause>) {
        let (assignment, progress) = (span.assignment(), span.take_progress());
        if let Some(debt) = self.debts.get_mut(&assignment.lease) {
            debt.rest = (2 * debt.rest).clamp(4 * SHORTEST_PAUSE, LONGEST_REST);
            debt.rests_until = Instant::now() + debt.rest;
        }
        self.follow(assignment.clone(), false);
        if let Some(debt) = self.debts.get_mut(&assignment.lease) {
            debt.overruns += u32::from(cause == Some(FailureCause::OutOfTime));
        }
        let kept = self.debts.values().flat_map(|debt| &debt.progress).chain([&progress]);
        if kept.map(Progress::bytes).sum::<usize>() <= MOST_PROGRESS_BYTES {
            self.debts.entry(assignment.lease).and_modify(|debt| debt.progress = Some(progress));
        }
    }

    /// Gives a `span` the inner proofs of its debt's last try, unless that was at other jobs.
    pub(super) fn resume_debt(&mut self, span: &mut HeldSpan) {
        if let Some(debt) = self.debts.get_mut(&span.assignment().lease)
            && let Some(progress) = debt.progress.take()
            && span.terms.is_for(&debt.assignment)
        {
            span.resume(progress);
        }
    }

    /// The first question is asked at once, since offers wait for its answer.
    fn follow(&mut self, assignment: Assignment, is_new: bool) {
        let lease = assignment.lease;
        if let Some(debt) = self.debts.get_mut(&lease) {
            debt.progress.take_if(|_| debt.assignment.span != assignment.span);
            debt.assignment = assignment;
        } else if self.executor.makes_good() && self.debts.len() < self.slots as usize + SPARE_DEBTS
        {
            let debt = Debt {
                assignment,
                last_moment: None,
                keeps_slots: false,
                is_proved: false,
                question: None,
                pause: Duration::ZERO,
                rests_until: Instant::now(),
                rest: Duration::ZERO,
                is_new,
                holds_up_stop: true,
                overruns: 0,
                retry: None,
                proof: None,
                progress: None,
            };
            self.debts.insert(lease, debt);
            self.ask_about(lease);
        }
    }

    /// Asks about each debt at once, so that a stop waits for no pause.
    pub(super) fn review_all_debts(&mut self) {
        for debt in self.debts.values_mut() {
            debt.pause = Duration::ZERO;
        }
        for lease in self.debts.keys().copied().collect::<Vec<_>>() {
            self.ask_about(lease);
        }
    }

    fn ask_about(&mut self, lease: LeaseId) {
        let debt = self.debts.get_mut(&lease).expect("it is followed");
        let (client, pause) = (self.signer.client().clone(), debt.pause);
        let question = self.questions.spawn(async move {
            sleep(pause).await;
            let ask = || client.attempts(AttemptsQuery { job: lease.job, from: lease.attempt });
            (lease, until_answered(ask).await.ok())
        });
        debt.question.replace(question).inspect(AbortHandle::abort);
        debt.pause = (pause + pause / 8).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
    }

    /// Acts on what a coordinator says of the debt's job.
    pub(super) fn review_debt(&mut self, lease: LeaseId, page: Option<AttemptPage>) {
        let Some(debt) = self.debts.get_mut(&lease) else { return };
        let (was_new, is_leaving) = (std::mem::take(&mut debt.is_new), self.book.is_draining());
        let Some(AttemptPage { lease_time, open, .. }) = page else {
            debt.holds_up_stop &= !is_leaving;
            self.signer.client().move_on();
            return self.ask_about(lease);
        };
        let Some(&OpenLease { phase, term, make_good_until, is_proved, .. }) =
            open.iter().find(|it| it.lease == lease)
        else {
            // If that is a lie, a look finds the lease again, and another coordinator is asked.
            if was_new {
                self.signer.client().move_on();
            }
            self.forget_debt(lease);
            return self.promises.doubt_again(lease);
        };
        if let Some(risk_policy) = self.risk_policy.as_mut().filter(|_| is_proved) {
            risk_policy.proved_by_another(lease);
        }
        let time_left = make_good_until.filter(|&it| it > lease_time).map(|it| it - lease_time);
        let left = Duration::from(time_left.unwrap_or_default()).min(LONGEST_DEBT);
        (debt.last_moment, debt.is_proved) = (Some(Instant::now() + left), is_proved);
        let is_idle = !self.book.is_in_progress(lease);
        if is_leaving {
            // A lease that was given up with no report stays open until its expiry, for the next run.
            let is_owed = matches!(phase, OpenPhase::Expired | OpenPhase::GivenBack);
            let is_left_open = is_idle && !is_owed && self.book.holds(lease);
            debt.holds_up_stop &= time_left.is_some() && !is_left_open;
        }
        let is_due =
            if is_leaving { debt.holds_up_stop } else { debt.rests_until <= Instant::now() };
        if time_left.is_some() && is_idle && is_due {
            let is_last_chance =
                (debt.keeps_slots || left <= debt.time_needed()) && debt.retry.is_none();
            debt.assignment.expires_at = term.map(|term| term.expires_at);
            match phase {
                OpenPhase::Expired => self.make_good(lease, None),
                OpenPhase::GivenBack if is_proved => {
                    self.make_good(lease, Some(Retry::ProvedElsewhere))
                }
                OpenPhase::GivenBack if is_leaving || is_last_chance => {
                    self.make_good(lease, Some(Retry::LastChance))
                }
                _ => {}
            }
        }
        self.ask_about(lease);
    }

    fn make_good(&mut self, lease: LeaseId, retry: Option<Retry>) {
        if self.debts_in_hand() >= self.slots.max(1) as usize {
            return self.keep_slots(lease);
        }
        let debt = self.debts.get_mut(&lease).expect("it is followed");
        debt.retry = retry;
        debt.holds_up_stop &= !self.book.is_draining();
        self.book.release(lease);
        self.book.reopened(debt.assignment.clone());
    }

    /// Its slots are idle until its try begins, so the questions about it come quickly again.
    pub(super) fn keep_slots(&mut self, lease: LeaseId) {
        let debt = self.debts.get_mut(&lease).expect("it is followed");
        (debt.keeps_slots, debt.pause) = (true, SHORTEST_PAUSE);
        self.ask_about(lease);
    }

    pub(super) fn forget_debt(&mut self, lease: LeaseId) {
        self.debts.remove(&lease).and_then(|debt| debt.question).inspect(AbortHandle::abort);
    }

    /// Keeps a `proof` for the other leases on its span. It binds the account, and not the lease.
    /// A span of another height has the same task, but there the proof would be a forgery.
    pub(super) fn keep_for_debts(&mut self, proved: &HeldSpan, proof: &SpanProof) {
        let alike = self.debts.values_mut().filter(|debt| proved.terms.is_for(&debt.assignment));
        alike.for_each(|debt| debt.proof = Some(proof.clone()));
    }

    /// Why the `lease` is tried again, if it is, its overruns, and any proof that it needs no work for.
    pub(super) fn terms_of_debt(
        &mut self,
        lease: LeaseId,
    ) -> (Option<Retry>, u32, Option<SpanProof>) {
        let debt = self.debts.get_mut(&lease);
        debt.map_or((None, 0, None), |debt| (debt.retry, debt.overruns, debt.proof.take()))
    }

    /// The market counts no slot for these. It gives the slots that they take.
    pub(super) fn debts_in_hand(&self) -> usize {
        self.debts
            .keys()
            .filter_map(|lease| self.proving.get(lease))
            .map(|(_, it)| it.slots())
            .sum()
    }

    /// Whether a daemon that is leaving may owe a lease that has had no try since the stop.
    pub(super) fn has_debt_to_try(&self) -> bool {
        self.debts.values().any(|debt| debt.holds_up_stop)
    }
}
