//! What the end of a lease pays and costs. [`Lease::settle`] alone decides that, and it changes nothing.

use bytes::Bytes;
use coppice_proof::SpanTask;
use coppice_scheduler::Ending;

use super::{Lease, State};
use crate::clock::Clock;
use crate::{Amount, Delivery, Evidence, LeaseOutcome, LeaseTime, Rules};

/// Why a lease ends.
#[derive(Clone, Debug)]
pub(crate) enum Cause {
    /// A majority has found its proof valid. It has a `reward` if its top had none, and `is_late` if it only
    /// makes the lease good.
    Proved { delivery: Delivery, reward: Option<Amount>, is_late: bool },
    /// A majority has found its proof bad. That may cost at `most` so much.
    Forged { delivery: Delivery, envelope: Bytes, task: Box<SpanTask>, most: Option<Amount> },
    /// Its job does not need it.
    Cancelled,
    /// It is an offer that is kept no longer.
    Lapsed,
    /// Its give-back is free.
    GivenBack,
    /// Its proof system is suspended.
    Suspended,
    /// It is known that no majority had its proof or its give-back in time.
    Undelivered,
    /// It has waited for as long as it may, and that is still not known.
    Undecided,
}

/// All that a settlement depends on, besides the lease.
pub(super) struct Circumstances<'a> {
    pub clock: &'a Clock,
    pub rules: &'a Rules,
    /// When its batch was abandoned.
    pub abandoned_at: Option<LeaseTime>,
    /// The most that a slash can take from its prover.
    pub within_reach: Amount,
    /// Until when a majority may have been unable to get any of its inputs.
    pub inputs_missing_until: LeaseTime,
    /// When a majority last agreed on a proof of its system.
    pub last_verdict_at: LeaseTime,
}

/// What follows from the end of a lease.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Settlement {
    /// It names the reward, or the amount of the slash.
    pub outcome: LeaseOutcome,
    /// The delivery that ended it.
    pub delivery: Option<Delivery>,
    /// Set if, and only if, the outcome is a slash.
    pub evidence: Option<Evidence>,
    /// What it says about the machine. A record is a forecast, so it needs no evidence.
    pub ending: Ending,
    /// Whether the prover gets a [strike](super::unchecked).
    pub is_strike: bool,
}

impl Settlement {
    /// One that moves no money.
    fn free(outcome: LeaseOutcome, ending: Ending) -> Settlement {
        Settlement { outcome, delivery: None, evidence: None, ending, is_strike: false }
    }
}

impl Lease {
    pub(super) fn settle(&self, cause: Cause, at: &Circumstances) -> Settlement {
        match cause {
            Cause::Proved { delivery, reward, is_late } => {
                let outcome =
                    reward.map_or(LeaseOutcome::Discharged, |reward| LeaseOutcome::Won { reward });
                let ending = match is_late {
                    true => Ending::Expired,
                    false if self.is_stuck_on(delivery.proof, at.clock) => Ending::Delayed,
                    false => Ending::Proved,
                };
                Settlement { delivery: Some(delivery), ..Settlement::free(outcome, ending) }
            }
            Cause::Forged { delivery, envelope, task, most } => {
                let slashed = self.terms.forgery_slash(at.rules).min(at.within_reach);
                let slashed = most.map_or(slashed, |most| most.min(slashed));
                Settlement {
                    delivery: Some(delivery),
                    evidence: Some(Evidence::Forgery {
                        delivery: envelope,
                        task: Box::new(task.top),
                        inner: task.inner,
                        proof: delivery.proof,
                    }),
                    ..Settlement::free(LeaseOutcome::Forged { slashed }, Ending::Forged)
                }
            }
            Cause::Cancelled => self.unfinished(LeaseOutcome::Cancelled, at),
            Cause::Lapsed => self.unfinished(self.outcome_of_a_lapse(), at),
            Cause::GivenBack => self.unfinished(LeaseOutcome::GivenBack, at),
            Cause::Suspended => {
                let outcome = match self.state {
                    State::Offered { .. } => LeaseOutcome::Cancelled,
                    State::Lapsed { .. } | State::Withdrawn { .. } => self.outcome_of_a_lapse(),
                    State::Held { .. } | State::Expired { .. } => LeaseOutcome::Excused,
                    State::GivenBack { .. } | State::Uncleared { .. } => LeaseOutcome::GivenBack,
                };
                Settlement::free(outcome, Ending::Excused)
            }
            Cause::Undelivered => self.undelivered(at),
            Cause::Undecided => self.undecided(at),
        }
    }

    fn outcome_of_a_lapse(&self) -> LeaseOutcome {
        match self.state {
            State::Withdrawn { outcome, .. } => outcome,
            _ => LeaseOutcome::Lapsed,
        }
    }

    /// An end with no proof, and no slash.
    fn unfinished(&self, outcome: LeaseOutcome, at: &Circumstances) -> Settlement {
        // A rival that wins must not spare it the miss that its lapse would have been.
        let lapses_at = self.terms.due_at.max(self.terms.offered_at + at.rules.offer_lifetime);
        let has_stalled = self.is_fetching() && lapses_at <= at.clock.lease_time();
        let ending = match outcome {
            LeaseOutcome::Lapsed => Ending::Declined,
            LeaseOutcome::Cancelled if at.abandoned_at.is_some() => Ending::Excused,
            LeaseOutcome::Cancelled if has_stalled => Ending::Declined,
            LeaseOutcome::Cancelled => Ending::Outrun,
            _ => Ending::Excused,
        };
        Settlement::free(outcome, ending)
    }

    /// It loses its bond, unless it promised nothing, held nothing up, or got its inputs too late.
    fn undelivered(&self, at: &Circumstances) -> Settlement {
        let claimed = self.state.claimed().expect("only a lease can be undelivered");
        let term = claimed.term;
        let is_abandoned = at.abandoned_at.is_some_and(|time| time < term.expires_at);
        let excuse = match self.state {
            State::GivenBack { .. } => LeaseOutcome::GivenBack,
            _ if is_abandoned => LeaseOutcome::Cancelled,
            _ => LeaseOutcome::Excused,
        };
        let Some(claim) = claimed.envelope.clone().filter(|_| !is_abandoned) else {
            return self.unfinished(excuse, at);
        };
        // Whether it lacked its inputs during the `time` before it `stopped`.
        let lacked_inputs = |time, stopped: LeaseTime| {
            stopped.before(time).max(term.claimed_at) < at.inputs_missing_until
        };
        let needed = self.terms.time_to_due() + at.rules.lease_allowance;
        let (stopped, is_excused) = match self.state {
            // Nobody knows how much time they took from a prover that says so.
            State::GivenBack { report, .. } => {
                (report.at, lacked_inputs(self.terms.time_allowed, report.at))
            }
            _ => (term.expires_at, lacked_inputs(needed, claimed.make_good_until)),
        };
        let ending = if lacked_inputs(needed, stopped) { Ending::Excused } else { Ending::Expired };
        if is_excused {
            return Settlement::free(excuse, ending);
        }
        let settled_at = at.clock.lease_time();
        Settlement {
            evidence: Some(Evidence::Expiry { claim, term, settled_at }),
            ..Settlement::free(LeaseOutcome::Expired { slashed: self.terms.bond }, ending)
        }
    }

    /// No majority denies its request, which saves its bond. It is a miss unless they vouch for that,
    /// and a strike if its proof stopped checkers that went on to check others.
    fn undecided(&self, at: &Circumstances) -> Settlement {
        let is_strike = self.stuck_since().is_some_and(|since| since < at.last_verdict_at);
        let ending = match self.is_vouched_for(at.clock) {
            false => Ending::Expired,
            true if is_strike => Ending::Forged,
            true => Ending::Excused,
        };
        Settlement { is_strike, ..Settlement::free(LeaseOutcome::Excused, ending) }
    }
}
