//! Time that no single coordinator controls, and the verdicts that depend on it.
//!
//! The time is the latest that a majority has reached, so a minority of wild clocks can neither
//! push it forward nor hold it back. The lease clock follows it by a bounded step: after an outage
//! time jumps, as deadlines need, and leases do not.

use std::collections::{BTreeMap, BTreeSet};

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{CoordinatorView, LeaseTime, Reading, Refusal, Span, Timestamp, Verdict};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clock {
    coordinators: BTreeMap<Address, CoordinatorView>,
    now: Timestamp,
    lease_time: LeaseTime,
}

impl Clock {
    pub(crate) fn new(coordinators: &BTreeSet<Address>) -> Clock {
        Clock {
            coordinators: coordinators
                .iter()
                .map(|&key| (key, CoordinatorView::default()))
                .collect(),
            now: Timestamp::default(),
            lease_time: LeaseTime::default(),
        }
    }

    pub(crate) fn now(&self) -> Timestamp {
        self.now
    }

    pub(crate) fn lease_time(&self) -> LeaseTime {
        self.lease_time
    }

    pub(crate) fn coordinators(&self) -> &BTreeMap<Address, CoordinatorView> {
        &self.coordinators
    }

    pub(crate) fn coordinator(&self, address: Address) -> Result<CoordinatorView, Refusal> {
        self.coordinators.get(&address).copied().ok_or(Refusal::NotCoordinator(address))
    }

    pub(crate) fn majority(&self) -> usize {
        self.coordinators.len() / 2 + 1
    }

    /// Takes a member's next reading, and moves both clocks as far as the majority now allows.
    pub(crate) fn advance(&mut self, reading: Reading, longest_step: Span) {
        let Reading { coordinator, boot, serial, time } = reading;
        let view = CoordinatorView { boot: Some(boot), next_serial: serial + 1, time };
        self.coordinators.insert(coordinator, view);

        let mut times: Vec<Timestamp> = self.coordinators.values().map(|view| view.time).collect();
        times.sort_unstable();
        let reached = times[times.len() - self.majority()];
        self.lease_time = self.lease_time + (reached - self.now).min(longest_step);
        self.now = self.now.max(reached);
    }

    /// How many different members stand behind `verdicts`. A verdict vouches for stored bytes, so
    /// it counts only until it expires or its signer restarts.
    pub(crate) fn count_live<'a>(
        &self,
        verdicts: impl Iterator<Item = &'a Verdict> + Clone,
    ) -> usize {
        let vouches = |address: &Address, member: &CoordinatorView| {
            verdicts.clone().any(|verdict| {
                verdict.coordinator == *address
                    && Some(verdict.boot) == member.boot
                    && verdict.expires_at > self.now
            })
        };
        self.coordinators.iter().filter(|(address, member)| vouches(address, member)).count()
    }

    pub(crate) fn check_majority(&self, verdicts: &[Verdict]) -> Result<(), Refusal> {
        let (live, needed) = (self.count_live(verdicts.iter()), self.majority());
        if live >= needed { Ok(()) } else { Err(Refusal::TooFewVerdicts { live, needed }) }
    }
}
