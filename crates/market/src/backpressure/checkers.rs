//! How fast a majority can check each proof system whose checkers are reported on.
//!
//! A system's offers go out no faster than that, and not at all while a majority is unable to
//! check: provers would only work for nothing. No other system's offers are held up by it.
//!
//! A reported rate is a mean over the latest checks. Declared costs say how one rollup's checks
//! compare with that mean, and stand in for the rate until there has been a check.

use std::collections::BTreeMap;

use coppice_proof::{Address, Declaration, SystemName, scale};
use serde::{Deserialize, Serialize};

use super::{Presence, book, can_book, time_for_one};
use crate::LeaseTime;
use crate::clock::Clock;

/// About how many checks a coordinator's reported rate looks back over.
const RATE_MEMORY: u64 = 256;
/// How many checks a coordinator is taken to run at once, until it has measured its rate.
const ASSUMED_THREADS: u64 = 4;
/// The longest that one declared check books, in microseconds. An absurd declaration must not stop
/// the other rollups of its proof system.
const LONGEST_DECLARED_BOOKING: u64 = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Checkers(BTreeMap<SystemName, Panel>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Panel {
    /// Each coordinator's latest rate, and when it was signed. One that has never said has no limit.
    reports: BTreeMap<Address, (LeaseTime, u32)>,
    /// What a majority can check in a second.
    rate: u32,
    /// In microseconds of lease time.
    booked_until: u64,
    /// When a majority last agreed on one of the system's proofs.
    last_verdict_at: LeaseTime,
    /// The mean declared cost of the latest checks that had one, in microseconds.
    mean_check_micros: u64,
    /// How many checks that mean covers: at most [`RATE_MEMORY`].
    declared_checks: u64,
}

impl Panel {
    /// For how many microseconds one check with this `declaration` occupies a majority's checkers.
    fn cost(&self, declaration: Option<Declaration>) -> u64 {
        let mean = time_for_one(self.rate);
        let declared = match declaration {
            Some(it) if self.rate == u32::MAX => it.check_micros / ASSUMED_THREADS,
            Some(it) if self.mean_check_micros > 0 => {
                scale(mean, it.check_micros, self.mean_check_micros)
            }
            _ => mean,
        };
        declared.min(LONGEST_DECLARED_BOOKING)
    }
}

impl Checkers {
    pub(super) fn report(&mut self, system: SystemName, by: Address, at: LeaseTime, rate: u32) {
        let latest = self.0.entry(system).or_default().reports.entry(by).or_default();
        if at >= latest.0 {
            *latest = (at, rate);
        }
    }

    /// Works out what each majority can check.
    pub(super) fn take_stock(&mut self, clock: &Clock, presence: &Presence) {
        for Panel { reports, rate, .. } in self.0.values_mut() {
            *rate = presence.reached_by_majority(clock, 0, |member| {
                reports.get(&member).map_or(u32::MAX, |it| it.1)
            });
        }
    }

    /// Whether one more of the system's proofs could be checked by `horizon`.
    pub(super) fn have_time(&self, system: SystemName, horizon: LeaseTime) -> bool {
        self.0.get(&system).is_none_or(|it| can_book(it.booked_until, it.rate, horizon))
    }

    /// The microseconds that one of the system's checks books.
    pub(super) fn cost(&self, system: SystemName, declaration: Option<Declaration>) -> u64 {
        self.0.get(&system).map_or(0, |panel| panel.cost(declaration))
    }

    pub(super) fn book(
        &mut self,
        system: SystemName,
        declaration: Option<Declaration>,
        now: LeaseTime,
    ) {
        if let Some(panel) = self.0.get_mut(&system) {
            let cost = panel.cost(declaration);
            book(&mut panel.booked_until, cost, now);
        }
    }

    pub(super) fn note_verdict(
        &mut self,
        system: SystemName,
        declaration: Option<Declaration>,
        now: LeaseTime,
    ) {
        let Some(panel) = self.0.get_mut(&system) else { return };
        panel.last_verdict_at = now;
        if let Some(Declaration { check_micros, .. }) = declaration {
            let count = RATE_MEMORY.min(panel.declared_checks + 1);
            let sum = u128::from(panel.mean_check_micros) * u128::from(count - 1)
                + u128::from(check_micros);
            panel.mean_check_micros = (sum / u128::from(count)) as u64;
            panel.declared_checks = count;
        }
    }

    pub(super) fn last_verdict_at(&self, system: SystemName) -> LeaseTime {
        self.0.get(&system).map(|panel| panel.last_verdict_at).unwrap_or_default()
    }
}
