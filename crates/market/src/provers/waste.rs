//! How many offers one prover may waste.
//!
//! An offer that lapses or is given back costs its prover nothing. A batch's handling fee pays for
//! the records of the first attempts at each job. The rest are rationed by stake: a prover that goes
//! over its ration *rests*, and none of its machines gets an offer meanwhile. Of those later
//! attempts, history keeps only the ones that were claimed or that ended in another way. An account
//! has a number of records for wasted claims. Beyond that it is as if it had not claimed.

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{Amount, LeaseOutcome, LeaseRecord, LeaseTime, Market, Pot, Rules, Span};

/// The ration of one minimum stake, for each lifetime of an offer.
const OFFERS_PER_LIFETIME: u64 = 20;
/// For how many lifetimes of an offer a ration is saved up.
const LIFETIMES_SAVED: u64 = 30;
/// How many of an account's wasted claims history keeps, and one more for each job that it has won.
/// They take 64 KiB, for which the fee of the transfer that opened the account pays.
const RECORDED_CLAIMS: u64 = 1_024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Waste {
    /// When its ration will have made up for all that it has wasted.
    even_at: LeaseTime,
    pub(super) is_resting: bool,
    /// How many of its wasted claims history has.
    recorded_claims: u64,
}

impl Waste {
    fn add(&mut self, stake: Amount, now: LeaseTime, rules: &Rules) {
        let stakes = (stake.0 / rules.minimum_stake.0).max(1);
        let cost = rules.offer_lifetime.scaled(1, stakes.saturating_mul(OFFERS_PER_LIFETIME));
        // A longer rest would be dodged by moving the stake to a new account.
        let latest = now + saved(rules) + rules.unbonding_delay;
        self.even_at = (self.even_at.max(now) + cost.max(Span(1))).min(latest);
    }

    /// When it may have offers again, unless it may now.
    fn rest_ends_at(&self, now: LeaseTime, rules: &Rules) -> Option<LeaseTime> {
        let within_ration_at = self.even_at.before(saved(rules));
        (now < within_ration_at).then(|| within_ration_at + rules.offer_lifetime)
    }
}

fn saved(rules: &Rules) -> Span {
    rules.offer_lifetime.scaled(LIFETIMES_SAVED, 1)
}

impl LeaseRecord {
    /// So many records fill the KiB that each job is billed for.
    pub const PAID_ATTEMPTS: u32 = 16;

    /// Whether nobody has paid for this record.
    fn is_waste(&self) -> bool {
        matches!(self.outcome, LeaseOutcome::Lapsed | LeaseOutcome::GivenBack)
            && self.lease.attempt >= Self::PAID_ATTEMPTS
    }

    /// Whether history keeps this record. Those that it drops show as a gap in a job's attempts.
    pub fn is_kept(&self) -> bool {
        self.term.is_some() || !self.is_waste()
    }
}

impl Market {
    /// Counts a lease that has ended against its prover's ration, if nobody has paid for its record.
    pub(crate) fn count_waste(&mut self, record: &mut LeaseRecord) {
        let prover = record.prover;
        if record.is_waste() {
            let mut waste = self.provers.get(prover).waste;
            waste.add(self.ledger.amount(Pot::Stake(prover)), self.clock.lease_time(), &self.rules);
            let allowed = RECORDED_CLAIMS + self.provers.tally(prover).won;
            record.term.take_if(|_| waste.recorded_claims >= allowed);
            waste.recorded_claims += u64::from(record.is_kept());
            self.set_waste(prover, waste);
        }
    }

    pub(crate) fn end_rests(&mut self) {
        while let Some(&(alarm, prover)) = self.provers.rests.first()
            && alarm <= self.clock.lease_time()
        {
            self.provers.rests.pop_first();
            self.set_waste(prover, Waste { is_resting: false, ..self.provers.get(prover).waste });
        }
    }

    fn set_waste(&mut self, prover: Address, mut waste: Waste) {
        if !waste.is_resting
            && let Some(alarm) = waste.rest_ends_at(self.clock.lease_time(), &self.rules)
        {
            waste.is_resting = true;
            self.provers.rests.insert((alarm, prover));
        }
        self.update_prover(prover, |it, _| {
            it.waste = waste;
            None
        });
    }
}
