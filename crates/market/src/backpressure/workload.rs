//! What each coordinator reports of its load, with its readings.

use serde::{Deserialize, Serialize};

use super::{Presence, Space};
use crate::clock::Clock;
use crate::{LeaseTime, Span};

/// The delay of an absent coordinator.
const NO_ANSWER: Span = Span(u64::MAX);

/// How one coordinator's queues and disks stand.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    /// Its earlier records have a receipt or a vote for each proof that reached it before this time.
    pub cleared_until: LeaseTime,
    /// How many offers a second its own CPU can bear.
    pub offers_per_second: u32,
    /// How long a request now waits in its queues.
    pub delay: Span,
    /// How much disk space it has.
    pub space: Space,
}

impl Workload {
    /// That of a coordinator with nothing in hand at `now`, and no limit in sight.
    pub fn idle(now: LeaseTime) -> Workload {
        Workload { cleared_until: now, offers_per_second: u32::MAX, ..Workload::default() }
    }

    /// What a majority reports. With a majority absent, as before the first readings, there is no
    /// new measurement of delay or space, and those of `self` stay.
    pub(super) fn of_majority(self, clock: &Clock, presence: &Presence) -> Workload {
        let reported = |member| clock.coordinator(member).workload;
        let delay = presence.reached_by_majority(clock, NO_ANSWER, |member| reported(member).delay);
        let space = presence.reached_by_majority(clock, None, |it| Some(reported(it).space));
        Workload {
            // Each lease asks this of the members that have no receipt for it.
            cleared_until: LeaseTime::default(),
            offers_per_second: presence
                .reached_by_majority(clock, 0, |member| reported(member).offers_per_second),
            delay: if delay == NO_ANSWER { self.delay } else { delay },
            space: space.unwrap_or(self.space),
        }
    }
}
