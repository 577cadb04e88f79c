//! What follows from the [`Workload`] that each coordinator reports with its readings.
//!
//! - Offers go out about as fast as a majority can check the proofs that will come of them.
//! - A slash for expiry waits while a majority still holds a proof that came in time, or is so
//!   far behind with its clients that one may be waiting to be read.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Space, book, can_book};
use crate::{LeaseTime, Market, Span, Term};

/// The delay of an absent coordinator.
const NO_ANSWER: Span = Span(u64::MAX);

/// How one coordinator's vetting stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    /// It holds no punctual proof, still waiting for the log, of a lease that expired before this.
    pub cleared_until: LeaseTime,
    /// How many proofs it can take in and check in a second, or zero while it works off a backlog.
    pub checks_per_second: u32,
    /// How long a request now waits in its queues.
    pub delay: Span,
    /// How much disk space it has.
    pub space: Space,
}

impl Workload {
    /// That of a coordinator with nothing in hand at `now`, and no limit in sight.
    pub fn idle(now: LeaseTime) -> Workload {
        Workload { cleared_until: now, checks_per_second: u32::MAX, ..Workload::default() }
    }

    /// The rate to report, for a node that gets through a proof in `each` and has this `backlog`.
    ///
    /// It starts a quarter higher than that: a tenth of offers never come to a proof, and checks
    /// that come in a burst seem slower than they are. It falls to zero at `limit`, which must be
    /// far off. An offer's proof comes a whole proving time later, so a sharp cut would leave the
    /// node idle then, and the catching up would build the next backlog.
    pub fn rate(each: Duration, backlog: Duration, limit: Duration) -> u32 {
        let Some(room) = limit.checked_sub(backlog) else { return 0 };
        let overbooked = Duration::from_millis(1_250).as_nanos() * room.as_millis();
        let rate = overbooked.checked_div(each.as_nanos() * limit.as_millis());
        // Never zero for slowness alone, or no check would come to correct the estimate.
        rate.and_then(|rate| rate.max(1).try_into().ok()).unwrap_or(u32::MAX)
    }
}

/// Books the coordinators' time for each offer, as if its proof were to come at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pacer {
    /// What a majority reports.
    pub(super) majority: Workload,
    /// In microseconds of lease time.
    booked_until: u64,
    offers_made: u64,
}

impl Market {
    /// How many offers have ever been made.
    pub fn offers_made(&self) -> u64 {
        self.pacer.offers_made
    }

    pub(crate) fn note_workloads(&mut self) {
        let Market { clock, presence, .. } = &*self;
        let reported = |member| clock.coordinator(member).workload;
        let delay = presence.reached_by_majority(clock, NO_ANSWER, |member| reported(member).delay);
        let space = presence.reached_by_majority(clock, None, |it| Some(reported(it).space));
        self.pacer.majority = Workload {
            // This is about the past, so it stays true when its coordinator stops.
            cleared_until: clock.reached_by_majority(|view| view.workload.cleared_until),
            checks_per_second: presence
                .reached_by_majority(clock, 0, |member| reported(member).checks_per_second),
            // With a majority absent, as before the first readings, there is no new measurement.
            delay: if delay == NO_ANSWER { self.pacer.majority.delay } else { delay },
            space: space.unwrap_or(self.pacer.majority.space),
        };
        self.congestion.allow_for(self.pacer.majority.delay, self.clock.lease_time(), &self.rules);
    }

    /// How long a majority of the coordinators say that a request waits.
    pub(crate) fn queue_delay(&self) -> Span {
        self.pacer.majority.delay
    }

    /// Whether the coordinators could check one more proof.
    pub(crate) fn has_time_to_check(&self) -> bool {
        let horizon = self.clock.lease_time() + self.rules.check_burst();
        can_book(self.pacer.booked_until, self.pacer.majority.checks_per_second, horizon)
    }

    pub(crate) fn book_check(&mut self) {
        let Pacer { majority, booked_until, offers_made } = &mut self.pacer;
        *offers_made += 1;
        book(booked_until, majority.checks_per_second, self.clock.lease_time());
    }

    /// Whether a lease that is past its slash delay may yet be saved by a proof that came in time.
    pub(crate) fn may_yet_be_saved(&self, term: Term) -> bool {
        let now = self.clock.lease_time();
        let is_awaited = now < term.expires_at + self.congestion.grace(now);
        (is_awaited || self.pacer.majority.cleared_until <= term.expires_at)
            && now < term.expires_at + self.rules.longest_slash_delay()
    }
}
