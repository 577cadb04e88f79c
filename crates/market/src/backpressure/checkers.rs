//! How fast a majority can check each proof system whose checkers are reported on.
//!
//! A system's offers go out no faster than that, and not at all while a majority is unable to
//! check: provers would only work for nothing. No other system's offers are held up by it.

use std::collections::BTreeMap;

use coppice_proof::{Address, SystemName};
use serde::{Deserialize, Serialize};

use super::{Presence, book, can_book};
use crate::LeaseTime;
use crate::clock::Clock;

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

    pub(super) fn book(&mut self, system: SystemName, now: LeaseTime) {
        if let Some(Panel { rate, booked_until, .. }) = self.0.get_mut(&system) {
            book(booked_until, *rate, now);
        }
    }

    pub(super) fn note_verdict(&mut self, system: SystemName, now: LeaseTime) {
        if let Some(panel) = self.0.get_mut(&system) {
            panel.last_verdict_at = now;
        }
    }

    pub(super) fn gave_a_verdict_after(&self, system: SystemName, time: LeaseTime) -> bool {
        self.0.get(&system).is_some_and(|panel| panel.last_verdict_at > time)
    }
}
