//! Patience with expired leases while the coordinators are overloaded.
//!
//! A proof that is stuck in a queue on its way to an overloaded coordinator has been sent in time,
//! but nobody can vouch for that. So while a majority of the coordinators report long queues, and
//! for a while afterwards, a valid proof counts as punctual some way past its expiry. The job itself waits for
//! none of this: it is reissued at expiry as usual.
//!
//! That keeps the miss off the record. It also saves the bond in a late batch, which has no time to make good, and
//! which is just what an overload brings.
//!
//! Slow claims earn no such grace, since provers choose when they claim. They only lengthen offers.

use serde::{Deserialize, Serialize};

use crate::{LeaseTime, Rules, Span};

/// How many claims the mean is taken over.
const MEMORY: u64 = 256;
/// How much longer than the usual request the unluckiest delivery may take.
const TAIL: u64 = 20;
/// For how long the grace lingers, as a multiple of itself. A stuck proof arrives last of all.
const LINGER: u64 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Congestion {
    /// The mean time from an offer to its claim, times [`MEMORY`].
    total_delay: Span,
    /// When the grace will have shrunk to nothing.
    clears_at: LeaseTime,
}

impl Congestion {
    pub(super) fn usual_delay(&self) -> Span {
        self.total_delay.scaled(1, MEMORY)
    }

    /// A claim counts as no more than twice the mean and a tick, so a few slow provers move little.
    pub(super) fn claimed_after(&mut self, delay: Span, rules: &Rules) {
        let mean = self.usual_delay();
        let credible = mean.scaled(2, 1) + rules.reading_interval;
        self.total_delay = (self.total_delay - mean) + delay.min(credible);
    }

    /// Lengthens the grace, if it is too short for a network in which requests wait for `delay`.
    pub(super) fn allow_for(&mut self, delay: Span, now: LeaseTime, rules: &Rules) {
        let uncovered = delay.scaled(TAIL, 1) - rules.lease_allowance;
        let grace = uncovered.min(rules.longest_slash_delay().scaled(1, 2));
        self.clears_at = self.clears_at.max(now + grace.scaled(LINGER, 1));
    }

    /// How far past its expiry a proof may now arrive. Usually not at all.
    pub(super) fn grace(&self, now: LeaseTime) -> Span {
        (self.clears_at - now).scaled(1, LINGER)
    }
}
