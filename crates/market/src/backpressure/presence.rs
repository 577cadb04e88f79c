//! Which coordinators' reports count: a failure detector with a fixed timeout.
//!
//! Clock readings are the heartbeats. The timeout runs on the lease clock, so neither an outage of
//! the whole market nor a coordinator's own wrong clock changes who is present.

use std::collections::BTreeMap;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::{LeaseTime, Rules, Span};

/// A coordinator is absent after this long with no reading. It is 50 default reading intervals.
const TIMEOUT: Span = Span::seconds(5);
/// The timeout is at least this many steps of the lease clock, whatever the genesis sets a step to.
const LEAST_STEPS: u64 = 5;

/// The lease time until which each coordinator counts as present.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Presence(BTreeMap<Address, LeaseTime>);

impl Presence {
    pub(super) fn heard_from(&mut self, coordinator: Address, now: LeaseTime, rules: &Rules) {
        let timeout = TIMEOUT.max(rules.lease_clock_step.scaled(LEAST_STEPS, 1));
        self.0.insert(coordinator, now + timeout);
    }

    pub(super) fn includes(&self, member: Address, now: LeaseTime) -> bool {
        self.0.get(&member).is_some_and(|&until| now <= until)
    }

    /// The highest value that a majority has reached, where an absent member counts as
    /// `if_absent`, whatever it last reported.
    pub(super) fn reached_by_majority<T: Ord + Copy>(
        &self,
        clock: &Clock,
        if_absent: T,
        report: impl Fn(Address) -> T,
    ) -> T {
        clock.quorum().reached(|member| {
            if self.includes(member, clock.lease_time()) { report(member) } else { if_absent }
        })
    }
}
