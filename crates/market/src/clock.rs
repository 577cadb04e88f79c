//! Time that no single coordinator controls, and the verdicts that depend on it.
//!
//! The time is the latest that a majority has reached, so a minority of wild clocks can neither
//! push it forward nor hold it back. The lease clock follows it by a bounded step: after an outage
//! time jumps, as deadlines need, and leases do not.

use std::collections::BTreeMap;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{CoordinatorView, LeaseTime, Quorum, Reading, Refusal, Span, Timestamp, Verdict};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Clock {
    quorum: Quorum,
    /// Everyone who has ever had a reading applied, so that none can be replayed.
    coordinators: BTreeMap<Address, CoordinatorView>,
    now: Timestamp,
    lease_time: LeaseTime,
}

impl Clock {
    pub(crate) fn new(quorum: Quorum) -> Clock {
        Clock {
            quorum,
            coordinators: BTreeMap::new(),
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

    pub(crate) fn coordinator(&self, address: Address) -> CoordinatorView {
        self.coordinators.get(&address).copied().unwrap_or_default()
    }

    pub(crate) fn quorum(&self) -> &Quorum {
        &self.quorum
    }

    /// Goes by this quorum from now on.
    pub(crate) fn heed(&mut self, quorum: Quorum) {
        self.quorum = quorum;
    }

    /// Takes a member's next reading, and moves both clocks as far as the majority now allows.
    pub(crate) fn advance(&mut self, reading: Reading, longest_step: Span) {
        let Reading { coordinator, boot, serial, time, workload } = reading;
        let view = CoordinatorView { boot: Some(boot), next_serial: serial + 1, time, workload };
        self.coordinators.insert(coordinator, view);

        let reached = self.reached_by_majority(|view| view.time);
        self.lease_time = self.lease_time + (reached - self.now).min(longest_step);
        self.now = self.now.max(reached);
    }

    /// The highest value of `measure` that a majority's latest readings have reached.
    pub(crate) fn reached_by_majority<T: Ord + Copy>(
        &self,
        measure: impl Fn(CoordinatorView) -> T,
    ) -> T {
        self.quorum.reached(|member| measure(self.coordinator(member)))
    }

    /// Whether a majority stands behind `verdicts`. A verdict vouches for stored bytes, so it counts
    /// only until it expires or its signer restarts.
    pub(crate) fn check_majority<'a>(
        &self,
        verdicts: impl IntoIterator<Item = &'a Verdict> + Clone,
    ) -> Result<(), Refusal> {
        let vouches = |member| {
            verdicts.clone().into_iter().any(|verdict| {
                verdict.coordinator == member
                    && Some(verdict.boot) == self.coordinator(member).boot
                    && verdict.expires_at > self.now
            })
        };
        match self.quorum.shortfall(0, vouches) {
            None => Ok(()),
            Some((live, needed)) => Err(Refusal::TooFewVerdicts { live, needed }),
        }
    }
}
