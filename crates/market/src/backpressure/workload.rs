//! What follows from the [`Workload`] that each coordinator reports with its readings.
//!
//! - Offers go out about as fast as a majority can check the proofs that will come of them.
//! - A slash for expiry waits for a majority that has said what it holds for that lease.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Presence, Space};
use crate::clock::Clock;
use crate::{JournalLoss, LeaseTime, Span};

/// The delay of an absent coordinator.
const NO_ANSWER: Span = Span(u64::MAX);

/// How one coordinator's vetting stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    /// Its frontier: the log has an arrival for every undecided request that it received before this.
    /// That is about the past, so it stays true when its coordinator stops.
    pub cleared_until: LeaseTime,
    /// Set in the first reading that moves the frontier after a start, if the journal may be incomplete.
    pub journal_loss: Option<JournalLoss>,
    /// How far its copy of the log is synced. Only its own next run reads this, to tell an old disk.
    pub synced: u64,
    /// The serial of the rollback that began its log's generation, or zero in the network's first.
    pub generation: u64,
    /// How many proofs it can take in and check in a second, or zero while it works off a backlog.
    pub checks_per_second: u32,
    /// How many [bytes](super::lines) of new leases the lines can take in a second, if it has seen them full.
    pub bytes_per_second: Option<u64>,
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

    /// What a majority reports. With a majority absent, as before the first readings, there is no
    /// new measurement of delay or space, and those of `self` stay.
    pub(super) fn of_majority(self, clock: &Clock, presence: &Presence) -> Workload {
        let reported = |member| clock.coordinator(member).workload;
        let delay = presence.reached_by_majority(clock, NO_ANSWER, |member| reported(member).delay);
        let space = presence.reached_by_majority(clock, None, |it| Some(reported(it).space));
        let bytes = |member| reported(member).bytes_per_second.unwrap_or(u64::MAX);
        Workload {
            bytes_per_second: Some(presence.reached_by_majority(clock, 0, bytes))
                .filter(|&rate| rate < u64::MAX),
            checks_per_second: presence
                .reached_by_majority(clock, 0, |member| reported(member).checks_per_second),
            delay: if delay == NO_ANSWER { self.delay } else { delay },
            space: space.unwrap_or(self.space),
            ..self
        }
    }
}
