//! What the passing of time does to one lease. It decides, and changes nothing.
//!
//! **A lease is slashed for expiry only when a majority of the coordinators have each passed its
//! expiry and a margin, with no receipt.** A coordinator's records reach the log in order, so one
//! that has passed that time has logged all that it had received by then. A receipt from any member
//! lengthens the margin, so that its proof can be copied to the rest. That holds up one lease alone.
//!
//! A checker's failure is no verdict. So a lease that receipts protect stays open in case a verdict
//! comes, and is then *excused*: unpaid, with its bond intact.
//!
//! The proof itself may be what kills the checkers. So its job waits only while the queue moves and
//! has not overtaken it. After that the lease is *stuck*: the job is offered again, and the prover
//! gets no more of that system's jobs. If it was overtaken, the prover also gets a *strike*, which
//! counts on its record as a forgery does and doubles the time for which its next lease stays stuck.

use super::{Lease, Phase};
use crate::backpressure::CheckProgress;
use crate::clock::Clock;
use crate::{LeaseTime, Quorum, Rules, Span, Term};

/// How often a lease that waits is looked at again, in each step of the lease clock.
const LOOKS_PER_STEP: u64 = 5;

/// What to do with a lease whose alarm has rung.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timeout {
    Lapse,
    /// Its slot is freed, and its job is offered again.
    Release(Phase),
    /// It waits for a verdict, or for the coordinators to pass its margin.
    Postpone(LeaseTime),
    Slash(Term),
    Excuse {
        is_strike: bool,
    },
    /// It was given back, and nobody else has proved the job.
    ReturnBond,
}

impl Lease {
    /// When its present phase next needs a look.
    pub(crate) fn alarm(&self, rules: &Rules) -> Option<LeaseTime> {
        let at = match self.phase {
            Phase::Offered => self.lapses_at,
            Phase::Lapsed => return None,
            Phase::Held(term) => term.expires_at,
            Phase::Delivered { at, .. } => at + rules.check_timeout(),
            Phase::Expired(term) | Phase::Stuck { term, .. } => term.expires_at + rules.slash_delay,
            Phase::GivenBack { term, void_at } => {
                void_at.unwrap_or(term.expires_at + rules.slash_delay)
            }
        };
        Some(at.max(self.postponed_until))
    }

    /// What is due now, given how far its system's `checks` have come, and its prover's `strikes`.
    pub(crate) fn timeout(
        &self,
        clock: &Clock,
        rules: &Rules,
        checks: CheckProgress,
        strikes: u8,
    ) -> Option<Timeout> {
        let now = clock.lease_time();
        self.alarm(rules).filter(|&at| at <= now)?;
        let is_overtaken = self.is_overtaken(checks, rules);
        let wait = rules.longest_wait().scaled(if is_overtaken { 1 << strikes } else { 1 }, 1);
        let has_waited = |term: Term| now >= term.expires_at + wait;
        Some(match self.phase {
            Phase::Offered | Phase::Lapsed => Timeout::Lapse,
            Phase::Held(term) => Timeout::Release(Phase::Expired(term)),
            Phase::Delivered { term, at, .. }
                if is_overtaken
                    || checks.has_stopped(now, rules.check_timeout())
                    || has_waited(term) =>
            {
                Timeout::Release(Phase::Stuck { term, at })
            }
            Phase::Expired(term) | Phase::Stuck { term, .. }
                if self.is_forfeit(term, clock, rules) =>
            {
                Timeout::Slash(term)
            }
            Phase::Expired(term) | Phase::Stuck { term, .. } if has_waited(term) => {
                Timeout::Excuse { is_strike: is_overtaken }
            }
            Phase::Delivered { .. } | Phase::Expired(_) | Phase::Stuck { .. } => {
                Timeout::Postpone(now + rules.lease_clock_step.scaled(1, LOOKS_PER_STEP) + Span(1))
            }
            Phase::GivenBack { term, void_at: None } => Timeout::Slash(term),
            Phase::GivenBack { void_at: Some(_), .. } => Timeout::ReturnBond,
        })
    }

    /// Whether proofs that came well after its own have been checked.
    pub(crate) fn is_overtaken(&self, checks: CheckProgress, rules: &Rules) -> bool {
        self.phase.delivered_at().is_some_and(|at| checks.has_overtaken(at, rules.check_timeout()))
    }

    /// Whether a majority has passed its expiry and the margin with no receipt.
    fn is_forfeit(&self, term: Term, clock: &Clock, rules: &Rules) -> bool {
        let has_receipt = |member| self.votes.may_hold_valid_proof(member);
        let margin = rules.slash_margin(clock.quorum().members().into_iter().any(has_receipt));
        let has_passed = |member| {
            let cleared_until = clock.coordinator(member).workload.cleared_until;
            cleared_until.min(clock.lease_time()) >= term.expires_at + margin
        };
        !self.was_protected
            && clock.quorum().is_met(|member| has_passed(member) && !has_receipt(member))
    }

    /// Whether so many have received its proof that the rest are no `quorum`.
    pub(crate) fn is_protected(&self, quorum: &Quorum) -> bool {
        !quorum.is_met(|member| !self.votes.may_hold_valid_proof(member))
    }
}
