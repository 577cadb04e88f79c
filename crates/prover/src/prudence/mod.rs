//! Which offers to leave alone. There is no I/O here.
//!
//! An offer that lapses costs nothing, and a lease that expires costs its bond. So the daemon passes
//! on a job that would put too much at risk, or that it would not finish. The market then pauses its
//! offers, and the daemon rests before it asks for more, since each pass holds a job up for a moment.

mod speed;

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{Amount, Assignment, FailureCause, LeaseId, LeaseOutcome, Span, WaitingBond};
use coppice_proof::SystemName;
use tokio::time::Instant;

use self::speed::Speed;
use crate::Step;
use crate::timeouts::{MAX_REST, MIN_REST};

/// How careful a prover's owner wants it to be.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Caution {
    /// The most for this machine's bonds, in hand or waiting after a give-back, plus what it has lost since it
    /// started and not earned back.
    pub max_at_risk: Option<Amount>,
    /// For each proof system, this machine's time over the reference prover's, with all slots busy.
    pub paces: BTreeMap<SystemName, f64>,
}

/// Why an offer was left to lapse.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum Qualm {
    #[error("its bond of {bond}, with {bonded} bonded and {lost} lost, would pass max_at_risk")]
    TooMuchAtRisk { bond: Amount, bonded: Amount, lost: Amount },
    #[error("it would take this machine about {expected}, and the lease allows {allowed}")]
    TooSlow { expected: Span, allowed: Span },
}

struct Taken {
    assignment: Assignment,
    /// Unset once the proving is over.
    proving_since: Option<Instant>,
}

pub(crate) struct Prudence {
    max_at_risk: Option<Amount>,
    speed: Speed,
    taken: BTreeMap<LeaseId, Taken>,
    /// The bonds of leases that were given back and have not ended.
    waiting: BTreeMap<LeaseId, Amount>,
    /// What has been lost, and not earned back since.
    deficit: Amount,
    /// The machine's lifetime slashes, as far as `deficit` has taken them in.
    slashed: Option<Amount>,
    rest: Duration,
    rests_until: Option<Instant>,
}

impl Prudence {
    pub(crate) fn new(Caution { max_at_risk, paces }: Caution) -> Self {
        Self {
            max_at_risk,
            speed: Speed::new(paces),
            taken: BTreeMap::new(),
            waiting: BTreeMap::new(),
            deficit: Amount::ZERO,
            slashed: None,
            rest: MIN_REST,
            rests_until: None,
        }
    }

    /// An offer that has been taken may be listed again, and is not weighed twice.
    pub(crate) fn weigh(&mut self, offer: &Assignment, now: Instant) -> Result<(), Qualm> {
        if self.taken.contains_key(&offer.lease) {
            return Ok(());
        }
        let verdict = self.check_risk(offer).and_then(|()| self.speed.check(offer));
        if verdict.is_ok() {
            self.rest = MIN_REST;
        } else if self.rests_until.is_none() {
            self.rests_until = Some(now + self.rest);
            self.rest = MAX_REST.min(2 * self.rest);
        }
        verdict
    }

    fn check_risk(&self, offer: &Assignment) -> Result<(), Qualm> {
        let bonds = self.taken.values().map(|taken| taken.assignment.bond);
        let bonded =
            bonds.chain(self.waiting.values().copied()).fold(Amount::ZERO, Amount::saturating_add);
        let (bond, lost) = (offer.bond, self.deficit);
        match self.max_at_risk {
            Some(most) if bond > most.saturating_sub(bonded).saturating_sub(lost) => {
                Err(Qualm::TooMuchAtRisk { bond, bonded, lost })
            }
            _ => Ok(()),
        }
    }

    /// When to ask for offers again, if the daemon is resting.
    pub(crate) fn rests_until(&self) -> Option<Instant> {
        self.rests_until
    }

    /// Ends the rest.
    pub(crate) fn wake(&mut self) {
        self.rests_until = None;
    }

    /// Takes in slashes whose notices were lost.
    pub(crate) fn welcomed(&mut self, slashed: Amount) {
        let known = self.slashed.unwrap_or(slashed);
        self.deficit = self.deficit.saturating_add(slashed.saturating_sub(known));
        self.slashed = Some(slashed.max(known));
    }

    /// Takes the market's list of waiting bonds, which covers earlier runs and lost notices. A lease
    /// that it still lists as `open` was given back after the list was made.
    pub(crate) fn recount(&mut self, waiting: &[WaitingBond], open: &[Assignment]) {
        self.waiting.retain(|&lease, _| open.iter().any(|it| it.lease == lease));
        let known = waiting.iter().filter(|it| !self.taken.contains_key(&it.lease));
        self.waiting.extend(known.map(|it| (it.lease, it.bond)));
    }

    pub(crate) fn follow(&mut self, lease: LeaseId, step: Step<'_>, now: Instant) {
        match step {
            Step::Offered(assignment) | Step::Resumed(assignment) => {
                let taken = Taken { assignment: assignment.clone(), proving_since: Some(now) };
                self.taken.insert(lease, taken);
                self.waiting.remove(&lease);
            }
            Step::Delivering => self.time(lease, now),
            // The job takes at least this long.
            Step::GivingBack(FailureCause::OutOfTime) => self.time(lease, now),
            Step::GivenBack => {
                let taken = self.taken.remove(&lease);
                self.waiting.extend(taken.map(|taken| (lease, taken.assignment.bond)));
            }
            Step::Ended(outcome) => {
                self.settle(lease, outcome, now);
                self.release(lease, now);
            }
            Step::Declined | Step::DeliveryRefused | Step::GiveBackRefused | Step::Gone => {
                self.release(lease, now)
            }
            Step::Passed(_)
            | Step::Claiming
            | Step::Leased { .. }
            | Step::Delivered { .. }
            | Step::GivingBack(_) => {}
        }
    }

    fn settle(&mut self, lease: LeaseId, outcome: LeaseOutcome, now: Instant) {
        match outcome {
            LeaseOutcome::Won { reward } => self.deficit = self.deficit.saturating_sub(reward),
            LeaseOutcome::Expired { slashed } | LeaseOutcome::Forged { slashed } => {
                // The job takes at least this long.
                self.time(lease, now);
                self.welcomed(self.slashed.unwrap_or_default().saturating_add(slashed));
            }
            _ => {}
        }
    }

    fn time(&mut self, lease: LeaseId, now: Instant) {
        if let Some(Taken { assignment, proving_since }) = self.taken.get_mut(&lease)
            && let Some(since) = proving_since.take()
        {
            self.speed.learn(assignment, (now - since).into());
        }
    }

    /// There is room for another bond, so a rest need not go on.
    fn release(&mut self, lease: LeaseId, now: Instant) {
        if self.taken.remove(&lease).is_some() || self.waiting.remove(&lease).is_some() {
            self.rests_until = self.rests_until.map(|_| now);
        }
    }
}

#[cfg(test)]
mod tests;
