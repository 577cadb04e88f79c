//! Which offers to leave alone. There is no I/O here.
//!
//! An offer that lapses costs nothing, and a lease that expires costs its bond. So the daemon passes
//! on a job that would put too much at risk, or that it would not finish. The market then pauses its
//! offers, and the daemon asks for more at once, since the next may be another rollup's. It rests
//! first only if it has no room for any job, because each pass holds a job up for a moment.
//!
//! A lapse says nothing of the job. So if this very job cannot fit in its lease, or its bond in the
//! limit, the daemon also reports that. Its leases then grow, or else its operator is told.

mod failures;
mod link;
mod memory;
mod risk;
mod sized_job;
mod speed;

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{Amount, Assignment, Claim, FailureCause, LeaseId, LeaseOutcome, Span};
use coppice_proof::SystemName;
use tokio::time::Instant;

pub(crate) use self::failures::Failures;
use self::link::Link;
pub(crate) use self::link::longest_time;
use self::memory::Memory;
use self::risk::Risk;
pub(crate) use self::risk::{Audit, Statement};
use self::sized_job::SizedJob;
use self::speed::{Speed, starts_from_proofs};
use crate::decline_reason::DeclineReason;
use crate::{HeldSpan, Step};

const SHORTEST_REST: Duration = Duration::from_secs(10);
/// A job with a smaller bond than any so far may be waiting.
const LONGEST_REST: Duration = Duration::from_secs(40);
/// Moments that are so far apart keep their order when they are saved.
const SAVED_TICK: Duration = Duration::from_millis(2);

/// How careful a prover's owner wants it to be.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Caution {
    /// The most for this machine's bonds, until each is settled, plus what it has lost and not
    /// earned back.
    pub max_at_risk: Option<Amount>,
    /// For each proof system, this machine's time over the reference prover's, with all slots busy.
    pub paces: BTreeMap<SystemName, f64>,
}

struct Taken {
    assignment: Assignment,
    /// Unset once the proving is over.
    proving_since: Option<Instant>,
    /// When the job began. Set once it has a proof, which then has to reach the market.
    unsent_since: Option<Instant>,
    /// Whether a claim exists. Whoever has seen it may use it, whatever the answer was.
    is_signed: bool,
    /// What its claim has stated.
    extra_time: Option<Span>,
}

pub(crate) struct RiskPolicy {
    /// Set if there is a limit.
    risk: Option<Risk>,
    speed: Speed,
    link: Link,
    memory: Memory,
    pub(crate) failures: Failures,
    taken: BTreeMap<LeaseId, Taken>,
    /// The least bond that has been asked for.
    least_bond: Amount,
    rest: Duration,
    rests_until: Option<Instant>,
    /// A moment before this run, by which every lease of an earlier run had begun.
    before_start: Instant,
}

impl RiskPolicy {
    pub(crate) fn new(Caution { max_at_risk, paces }: Caution) -> Self {
        let now = Instant::now();
        Self {
            risk: max_at_risk.map(Risk::new),
            speed: Speed::new(paces),
            link: Link::default(),
            memory: Memory::default(),
            failures: Failures::default(),
            taken: BTreeMap::new(),
            least_bond: Amount(u64::MAX),
            rest: SHORTEST_REST,
            rests_until: None,
            before_start: now.checked_sub(SAVED_TICK).unwrap_or(now),
        }
    }

    /// Whether the offer is too much for the limit now, but may not be after an audit.
    pub(crate) fn must_wait(&self, offer: &Assignment, now: Instant) -> bool {
        self.risk.as_ref().is_some_and(|risk| offer.bond <= risk.limit && risk.may_be_less(now))
            && self.check_risk(offer.bond).is_err()
    }

    /// Begins an audit if one is due, or if one of the `postponed` offers waits for it.
    pub(crate) fn audit(&mut self, postponed: &[Assignment], now: Instant) -> Option<Audit> {
        let is_awaited = postponed.iter().any(|offer| self.must_wait(offer, now));
        self.risk.as_mut()?.audit(is_awaited, now)
    }

    pub(crate) fn audited(&mut self, audit: Audit, agreed: Option<Statement>) {
        self.risk.as_mut().expect("only a limit is audited").audited(audit, agreed);
    }

    /// Weighs an offer that would run on so many `slots`. One that has been taken may be listed again,
    /// and is not weighed twice.
    pub(crate) fn weigh_on(
        &mut self,
        slots: usize,
        offer: &Assignment,
        now: Instant,
    ) -> Result<(), DeclineReason> {
        if self.taken.contains_key(&offer.lease) {
            return Ok(());
        }
        self.check_kind(offer, now)?;
        self.least_bond = self.least_bond.min(offer.bond);
        let verdict = self.check_risk(offer.bond).and_then(|()| self.speed.check(offer, slots));
        if verdict.is_ok() {
            self.rest = SHORTEST_REST;
        } else if self.rests_until.is_none() && self.is_full() {
            self.rests_until = Some(now + self.rest);
            self.rest = LONGEST_REST.min(2 * self.rest);
        }
        verdict
    }

    /// Whether the offer that a `notice` foretells would be taken, as things stand.
    pub(crate) fn would_take(&self, notice: &Assignment, now: Instant) -> bool {
        self.check_kind(notice, now).and(self.check_risk(notice.bond)).is_ok()
    }

    fn check_kind(&self, offer: &Assignment, now: Instant) -> Result<(), DeclineReason> {
        if self.memory.rules_out(offer, now) {
            Err(DeclineReason::TooLittleMemory)
        } else if self.failures.rules_out(offer, now) {
            Err(DeclineReason::KeepsFailing)
        } else {
            Ok(())
        }
    }

    /// What the market should hear of a pass. A guess from earlier jobs is no evidence about this
    /// one, and neither are the bonds of other jobs.
    pub(crate) fn report(&self, offer: &Assignment, reason: DeclineReason) -> Option<FailureCause> {
        match reason {
            DeclineReason::TooSlow { .. } if self.speed.rules_out(offer) => {
                Some(FailureCause::OutOfTime)
            }
            DeclineReason::TooLargeToSend { .. } => Some(FailureCause::OutOfTime),
            // If every machine passed in silence, the operator would never be told.
            DeclineReason::TooLittleMemory => Some(FailureCause::OutOfMemory),
            DeclineReason::TooMuchAtRisk { bond, .. } if bond > self.risk.as_ref()?.limit => {
                Some(FailureCause::BondTooHigh)
            }
            _ => None,
        }
    }

    /// How long the offer's bytes may take. A tenth of its lease is kept for the delivery's check.
    fn time_to_move(&self, offer: &Assignment) -> Duration {
        let proving = self.speed.expect(offer).unwrap_or_default();
        Duration::from(offer.time_allowed.scaled(9, 10)).saturating_sub(proving.into())
    }

    /// Whether the proof of a job whose inputs have come could be sent in time. Only a merge's
    /// length is known: it is much like a child's, and the inputs are two children for each job of the row.
    pub(crate) fn check_link(&self, span: &HeldSpan) -> Result<(), DeclineReason> {
        let offer = span.assignment();
        let children = 2 * span.row().count().max(1) as u32;
        match span.fetching_time().filter(|_| starts_from_proofs(offer)) {
            Some(took)
                if took / children
                    > self.time_to_move(offer) + Duration::from(self.extra_time(span)) =>
            {
                Err(DeclineReason::TooLargeToSend {
                    expected: (took / children).into(),
                    allowed: offer.time_allowed,
                })
            }
            _ => Ok(()),
        }
    }

    /// The extra time in which a run that had lost the job's inputs and program could fetch them again.
    pub(crate) fn extra_time(&self, span: &HeldSpan) -> Span {
        let offer = span.assignment();
        if let Some(stated) = self.taken.get(&offer.lease).and_then(|taken| taken.extra_time) {
            return stated;
        }
        let download = span.download().map_or(Span::ZERO, |it| (it.end - it.start).into());
        let (program_bytes, program_time) = program_download(span);
        let download = download + program_time;
        if self.outlasts_a_restart(offer, Span::ZERO, download) {
            return Span::ZERO;
        }
        let bytes = offer.input_bytes.unwrap_or(0).saturating_add(program_bytes);
        download.scaled(2, 1).min(Claim::most_extra_time(bytes))
    }

    /// Settles the extra time for the job's claim.
    pub(crate) fn state_extra_time(&mut self, span: &HeldSpan) -> Span {
        let extra_time = self.extra_time(span);
        if let Some(taken) = self.taken.get_mut(&span.assignment().lease) {
            taken.extra_time = Some(extra_time);
        }
        extra_time
    }

    /// Whether a run that had lost the inputs of all the `spans` could fetch them again in time, each
    /// with an equal share of the link.
    pub(crate) fn could_fetch_all_again<'j>(
        &self,
        spans: impl Iterator<Item = &'j HeldSpan>,
    ) -> bool {
        let fetched = Vec::from_iter(spans.filter_map(|span| Some((span, span.download()?))));
        let all = link::busy_time(fetched.iter().map(|(_, download)| download.clone()).collect());
        fetched.len() < 2
            || fetched.iter().all(|(span, download)| {
                let on_its_share = (download.end - download.start) * fetched.len() as u32;
                self.outlasts_a_restart(
                    span.assignment(),
                    self.extra_time(span),
                    Span::from(all.min(on_its_share)) + program_download(span).1,
                )
            })
    }

    /// Whether the lease has time for a download and a proof, after what a restart may have wasted.
    /// That is taken to be a download's time, or a proof's if it is longer and the lease has time for two.
    fn outlasts_a_restart(&self, offer: &Assignment, extra_time: Span, download: Span) -> bool {
        let proving = self.speed.expect(offer).unwrap_or_default();
        let left = offer.time_allowed - proving;
        let wasted = if proving <= left { download.max(proving) } else { download };
        wasted + download <= left + extra_time
    }

    /// Whether the inputs of all the `fetching` jobs are so small that each will come in time,
    /// whatever a minority of the coordinators does.
    pub(crate) fn is_sure_to_fetch<'j>(
        &self,
        fetching: impl Iterator<Item = &'j HeldSpan>,
    ) -> bool {
        let (mut bytes, mut within) = (0u64, Duration::MAX);
        for span in fetching {
            bytes = bytes.saturating_add(span.assignment().input_bytes.unwrap_or(u64::MAX));
            within =
                within.min(self.time_to_move(span.assignment()).saturating_sub(span.terms.age()));
        }
        self.link.surely_brings(bytes, within)
    }

    /// Learns from the job's download, if it had one.
    pub(crate) fn fetched(&mut self, span: &HeldSpan) {
        if let Some((bytes, took)) = span.assignment().input_bytes.zip(span.fetching_time()) {
            self.link.learn(bytes, took);
        }
    }

    /// Whether its bonds and losses rule out even the least job, which the limit itself allows.
    fn is_full(&self) -> bool {
        self.risk.as_ref().is_some_and(|risk| risk.limit >= self.least_bond)
            && self.check_risk(self.least_bond).is_err()
    }

    fn check_risk(&self, bond: Amount) -> Result<(), DeclineReason> {
        let Some(risk) = &self.risk else { return Ok(()) };
        let bonded = risk.bonded(self.taken.iter().map(|(&lease, it)| (lease, it.assignment.bond)));
        if risk.allows(bonded.saturating_add(bond)) {
            Ok(())
        } else {
            Err(DeclineReason::TooMuchAtRisk { bond, bonded, lost: risk.lost() })
        }
    }

    /// When to ask for offers again, if the daemon is resting.
    pub(crate) fn rests_until(&self) -> Option<Instant> {
        self.rests_until
    }

    pub(crate) fn wake(&mut self) {
        self.rests_until = None;
    }

    /// The proving is over. It `took` this long or longer, if its time says anything of the job.
    /// Waits for the inputs and for the claim are no part of that: they last as long as an outage.
    pub(crate) fn proved(&mut self, lease: LeaseId, took: Option<Duration>) {
        if let Some(Taken { assignment, proving_since, .. }) = self.taken.get_mut(&lease)
            && let Some((_, took)) = proving_since.take().zip(took)
        {
            self.speed.learn(assignment, took.into());
        }
    }

    /// Notes that the job has a proof, which has yet to reach the market.
    pub(crate) fn has_proof(&mut self, span: &HeldSpan) {
        self.memory.proved(span.assignment(), Instant::now());
        if let Some(taken) = self.taken.get_mut(&span.assignment().lease) {
            taken.unsent_since = Some(Instant::now() - span.terms.age());
        }
    }

    /// Learns from a job that gave no proof, for this `cause`.
    pub(crate) fn has_failed(&mut self, span: &HeldSpan, cause: Option<FailureCause>) {
        let (assignment, now, job) = (span.assignment(), Instant::now(), span.failed_job());
        let failed = job.as_deref().map_or_else(|| assignment.into(), SizedJob::from);
        // A pass is a miss, which a hungry program must not cause. Its leaf gets an objection.
        if cause == Some(FailureCause::OutOfMemory)
            && job.as_ref().is_some_and(|it| !it.runs_program())
        {
            self.memory.ran_out(failed, now);
        }
        let is_signed = self.taken.get(&assignment.lease).is_some_and(|it| it.is_signed);
        // Inputs that never came say nothing of the machine.
        if is_signed && !job.as_ref().is_some_and(|it| it.is_fetching()) {
            let ran_out_of_time = cause.is_none_or(|cause| cause == FailureCause::OutOfTime);
            self.failures.failed(failed, (now - span.terms.age(), now), ran_out_of_time);
        }
    }

    /// Learns that another machine has proved the job which this one failed under `lease`.
    pub(crate) fn proved_by_another(&mut self, lease: LeaseId) {
        self.failures.proved_by_another(lease);
    }

    pub(crate) fn follow(&mut self, lease: LeaseId, step: Step<'_>, now: Instant) {
        self.follow_proof(lease, step, now);
        match step {
            Step::Offered(assignment) | Step::Resumed(assignment) | Step::Retried(assignment) => {
                let is_signed = assignment.expires_at.is_some();
                // The job may have ended the earlier run, and may end this one before it can fail.
                if matches!(step, Step::Resumed(_)) {
                    self.failures.failed(assignment, (self.before_start, now), true);
                }
                let (assignment, proving_since) = (assignment.clone(), Some(now));
                let taken = Taken {
                    assignment,
                    proving_since,
                    unsent_since: None,
                    is_signed,
                    extra_time: None,
                };
                self.taken.insert(lease, taken);
            }
            Step::Claiming => {
                self.taken.get_mut(&lease).into_iter().for_each(|it| it.is_signed = true)
            }
            // The lease stays open, or has most likely expired. So its bond is not yet free.
            Step::GivenBack | Step::DeliveryRefused | Step::GiveBackRefused => {
                _ = self.let_go(lease)
            }
            Step::Ended(_) | Step::Declined(_) | Step::ClaimRefused | Step::Gone => {
                let is_slashed = matches!(
                    step,
                    Step::Ended(LeaseOutcome::Expired { .. } | LeaseOutcome::Forged { .. })
                );
                self.failures.ended(lease, is_slashed);
                if is_slashed {
                    // The job takes at least this long.
                    let since = self.taken.get(&lease).and_then(|taken| taken.proving_since);
                    self.proved(lease, since.map(|since| now - since));
                }
                let is_counted = self.risk.as_mut().is_some_and(|it| it.hear_of_ending(lease));
                // There may be room for another bond.
                if self.let_go(lease) || is_counted {
                    self.rests_until = self.rests_until.map(|_| now);
                }
            }
            Step::Delivering
            | Step::DeliveringAhead
            | Step::Leased { .. }
            | Step::Delivered { .. }
            | Step::GivingBack(_) => {}
        }
    }

    /// A proof clears strikes only when it has arrived. One that may not have is a strike itself.
    fn follow_proof(&mut self, lease: LeaseId, step: Step<'_>, now: Instant) {
        let Some(Taken { assignment, unsent_since: Some(since), .. }) = self.taken.get(&lease)
        else {
            return;
        };
        match step {
            Step::Ended(LeaseOutcome::Won { .. } | LeaseOutcome::Discharged) => {
                self.failures.proved(assignment, now)
            }
            Step::DeliveryRefused | Step::Ended(LeaseOutcome::Expired { .. }) => {
                self.failures.failed(assignment, (*since, now), true)
            }
            _ => {}
        }
    }

    /// Says whether the lease was in hand.
    fn let_go(&mut self, lease: LeaseId) -> bool {
        let Some(taken) = self.taken.remove(&lease) else { return false };
        if let Some(risk) = self.risk.as_mut().filter(|_| taken.is_signed) {
            risk.let_go(lease, taken.assignment.bond);
        }
        true
    }
}

/// The size of the job's program, and the time to fetch it. A run that has found its programs on its
/// disk has not tried its line, and so allows for the slowest.
fn program_download(span: &HeldSpan) -> (u64, Span) {
    let (bytes, known) = span.row().find_map(|job| job.program_download()).unwrap_or_default();
    (bytes, known.unwrap_or(Duration::MAX).min(longest_time(bytes)).into())
}

#[cfg(test)]
mod tests;
