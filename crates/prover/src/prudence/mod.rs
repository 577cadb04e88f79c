//! Which offers to leave alone. There is no I/O here.
//!
//! An offer that lapses costs nothing, and a lease that expires costs its bond. So the daemon passes
//! on a job that would put too much at risk, or that it would not finish. The market then pauses its
//! offers, and the daemon asks for more at once, since the next may be another rollup's. It rests
//! first only if it has no room for any job, because each pass holds a job up for a moment.
//!
//! A lapse says nothing of the job. So if this very job cannot fit in its lease, the daemon also
//! reports it as out of time. Its leases then grow, and if that is not enough its operator is told.

mod speed;

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{Amount, Assignment, LeaseId, LeaseOutcome, Span, WaitingBond};
use coppice_proof::SystemName;
use tokio::time::Instant;

use self::speed::Speed;
use crate::Step;

const SHORTEST_REST: Duration = Duration::from_secs(10);
/// A job with a smaller bond than any so far may be waiting.
const LONGEST_REST: Duration = Duration::from_secs(40);

/// How careful a prover's owner wants it to be.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Caution {
    /// The most for this machine's bonds, until each is settled, plus what it has lost and not
    /// earned back.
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
    #[error("its inputs would take about {expected} to fetch, and the lease allows {allowed}")]
    TooLargeToFetch { expected: Span, allowed: Span },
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
    /// The bonds of leases that were given back or have expired, and have not ended.
    waiting: BTreeMap<LeaseId, Amount>,
    /// The least bond that has been asked for.
    least_bond: Amount,
    /// What has been lost, and not earned back since.
    deficit: Amount,
    /// The machine's lifetime slashes, as far as `deficit` has taken them in.
    slashed: Option<Amount>,
    rest: Duration,
    rests_until: Option<Instant>,
    is_rest_cut_short: bool,
}

impl Prudence {
    pub(crate) fn new(Caution { max_at_risk, paces }: Caution) -> Self {
        Self {
            max_at_risk,
            speed: Speed::new(paces),
            taken: BTreeMap::new(),
            waiting: BTreeMap::new(),
            least_bond: Amount(u64::MAX),
            deficit: Amount::ZERO,
            slashed: None,
            rest: SHORTEST_REST,
            rests_until: None,
            is_rest_cut_short: false,
        }
    }

    /// An offer that has been taken may be listed again, and is not weighed twice.
    pub(crate) fn weigh(&mut self, offer: &Assignment, now: Instant) -> Result<(), Qualm> {
        if self.taken.contains_key(&offer.lease) {
            return Ok(());
        }
        self.least_bond = self.least_bond.min(offer.bond);
        let verdict = self.check_risk(offer.bond).and_then(|()| self.speed.check(offer));
        if verdict.is_ok() {
            self.rest = SHORTEST_REST;
        } else if self.rests_until.is_none() && self.is_full() {
            self.rests_until = Some(now + self.rest);
            self.rest = LONGEST_REST.min(2 * self.rest);
        }
        verdict
    }

    /// Whether the market should hear of a pass. A guess from earlier jobs is no evidence about this
    /// one, and is forgotten after a few passes.
    pub(crate) fn is_worth_reporting(&self, offer: &Assignment, qualm: Qualm) -> bool {
        matches!(qualm, Qualm::TooSlow { .. }) && self.speed.rules_out(offer)
    }

    /// How long the offer's inputs may take. A tenth of its lease is kept for the delivery.
    pub(crate) fn time_to_fetch(&self, offer: &Assignment) -> Duration {
        let proving = self.speed.expect(offer).unwrap_or_default();
        Duration::from(offer.time_allowed.scaled(9, 10)).saturating_sub(proving.into())
    }

    /// Whether its bonds and losses rule out even the least job, which the limit itself allows.
    fn is_full(&self) -> bool {
        self.max_at_risk >= Some(self.least_bond) && self.check_risk(self.least_bond).is_err()
    }

    fn check_risk(&self, bond: Amount) -> Result<(), Qualm> {
        let in_hand = self.taken.iter().filter(|(lease, _)| !self.waiting.contains_key(lease));
        let bonds = in_hand.map(|(_, taken)| taken.assignment.bond);
        let bonded =
            bonds.chain(self.waiting.values().copied()).fold(Amount::ZERO, Amount::saturating_add);
        let lost = self.deficit;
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

    /// Ends the rest. Says whether to count afresh: a bond that has waited all through it may have
    /// ended unnoticed.
    pub(crate) fn wake(&mut self) -> bool {
        self.rests_until = None;
        !std::mem::take(&mut self.is_rest_cut_short) && !self.waiting.is_empty()
    }

    /// Takes over what the machine's earlier runs have lost, and not earned back.
    pub(crate) fn inherit(&mut self, deficit: Amount) {
        if self.slashed.is_none() {
            self.deficit = deficit;
        }
    }

    /// What it takes to have been slashed in all, and not earned back, if it has a limit on that.
    pub(crate) fn losses(&self) -> Option<(Amount, Amount)> {
        self.max_at_risk.map(|_| (self.slashed.unwrap_or_default(), self.deficit))
    }

    /// Takes a majority's word for its losses, in place of what single coordinators have said.
    pub(crate) fn correct(&mut self, (slashed, deficit): (Amount, Amount), now: Instant) {
        if deficit < self.deficit {
            self.cut_rest_short(now);
        }
        (self.slashed, self.deficit) = (Some(slashed), deficit);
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
        self.waiting.extend(waiting.iter().map(|it| (it.lease, it.bond)));
    }

    /// The proving is over. It `took` this long or longer, if its time says anything of the job.
    /// Waits for the inputs and for the claim are no part of that: they last as long as an outage.
    pub(crate) fn proved(&mut self, lease: LeaseId, took: Option<Duration>) {
        if let Some(Taken { assignment, proving_since }) = self.taken.get_mut(&lease)
            && let Some((_, took)) = proving_since.take().zip(took)
        {
            self.speed.learn(assignment, took.into());
        }
    }

    pub(crate) fn follow(&mut self, lease: LeaseId, step: Step<'_>, now: Instant) {
        match step {
            Step::Offered(assignment) | Step::Resumed(assignment) => {
                let taken = Taken { assignment: assignment.clone(), proving_since: Some(now) };
                self.taken.insert(lease, taken);
                self.waiting.remove(&lease);
            }
            // A refusal most likely means that the lease has expired. Its slash is still to come.
            Step::GivenBack | Step::DeliveryRefused | Step::GiveBackRefused => {
                let taken = self.taken.remove(&lease);
                self.waiting.extend(taken.map(|taken| (lease, taken.assignment.bond)));
            }
            Step::Ended(outcome) => {
                self.settle(lease, outcome, now);
                if self.waiting.remove(&lease).is_some() {
                    self.cut_rest_short(now);
                }
                self.release(lease, now);
            }
            Step::Passed(_) | Step::Declined | Step::Gone => self.release(lease, now),
            Step::Claiming
            | Step::Delivering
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
                let since = self.taken.get(&lease).and_then(|taken| taken.proving_since);
                self.proved(lease, since.map(|since| now - since));
                self.welcomed(self.slashed.unwrap_or_default().saturating_add(slashed));
            }
            _ => {}
        }
    }

    fn release(&mut self, lease: LeaseId, now: Instant) {
        if self.taken.remove(&lease).is_some() {
            self.cut_rest_short(now);
        }
    }

    /// There may be room for another bond.
    fn cut_rest_short(&mut self, now: Instant) {
        self.rests_until = self.rests_until.map(|_| now);
        self.is_rest_cut_short = self.rests_until.is_some();
    }
}

#[cfg(test)]
mod tests;
