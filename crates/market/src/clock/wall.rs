//! The time of day, as a majority's wall clocks tell it. It remembers no error, so it can be mended.
//!
//! - It *advances* to the latest time that a majority's recent readings have reached, by at most
//!   [`MAX_CLOCK_SKEW`] for each reading.
//! - It *steps* further, forward or back, only if a majority's clocks were off at one and the same
//!   place in the log. So errors on one node after another never add up.
//!
//! Stepping apart from advancing is NTP's (RFC 5905), and the search for a moment that a majority's
//! intervals share is Marzullo's.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::{Quorum, Reading, Span, Timestamp};

/// A wall clock that is further than this from the market's time is off. It is half of the second
/// within which the time is promised to be right: readings take the rest to reach the log.
pub const MAX_CLOCK_SKEW: Span = Span(500);
/// The time steps after three rounds of fresh readings. It may first wait seven more, until the
/// last reading of a coordinator that has gone silent is no longer recent.
pub const ROUNDS_TO_STEP: u64 = 10;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct WallTime {
    pub(super) now: Timestamp,
    /// How many readings have been applied, which numbers the places in the log.
    readings: u64,
    samples: BTreeMap<Address, Sample>,
}

/// A coordinator's latest reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Sample {
    time: Timestamp,
    place: u64,
    off: Option<Off>,
}

/// An unbroken run of readings that were off in one direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Off {
    direction: Direction,
    /// The place of the run's first reading, which was signed before then.
    from: u64,
    /// The place of the reading before the latest. The latest was signed after then.
    until: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Direction {
    Ahead,
    Behind,
}

impl WallTime {
    /// Notes a reading. Each direction is judged so that a delay cannot make a right clock seem off:
    /// ahead against the time on arrival, and behind against the time at signing.
    pub(super) fn sample(&mut self, reading: &Reading, is_same_boot: bool) {
        let direction = if reading.time > self.now + MAX_CLOCK_SKEW {
            Some(Direction::Ahead)
        } else {
            // The time may have stepped back since the signing.
            let at_signing = reading.market_time.min(self.now);
            (reading.time + MAX_CLOCK_SKEW < at_signing).then_some(Direction::Behind)
        };
        self.readings += 1;
        let (place, last) = (self.readings, self.samples.entry(reading.coordinator).or_default());
        let off = direction.map(|direction| {
            let run = last.off.filter(|off| off.direction == direction && is_same_boot);
            Off { direction, from: run.map_or(place, |run| run.from), until: last.place }
        });
        *last = Sample { time: reading.time, place, off };
    }

    /// Whether the member's latest reading showed the time.
    pub(super) fn is_level(&self, member: Address) -> bool {
        self.samples.get(&member).is_some_and(|sample| sample.off.is_none())
    }

    /// Moves the time as far as the samples allow.
    pub(super) fn update(&mut self, quorum: &Quorum, is_recent: impl Fn(Address) -> bool) {
        if let Some(time) = self.step_back(quorum) {
            self.now = time;
            self.samples.values_mut().for_each(|sample| sample.off = None);
            return;
        }
        let recent = |member| self.samples.get(&member).filter(|_| is_recent(member));
        // Where a majority needs a clock that is behind, that clock consents to any time, or it would
        // stop the time. It is among the wrong ones, so the majority still has a right one.
        let needs_behind =
            !quorum.is_met(|member| recent(member).is_some_and(|it| !it.is_behind()));
        let vote = |sample: &Sample| match sample.is_behind() {
            true => needs_behind.then_some(Timestamp::MAX),
            false => Some(sample.time),
        };

        let reached = quorum.reached(|member| recent(member).and_then(vote));
        let samples = quorum.members().into_iter().filter_map(recent);
        let times = samples.filter(|it| !it.is_behind()).map(|it| it.time);
        let advance = times.filter(|time| *time <= self.now + MAX_CLOCK_SKEW).max().min(reached);
        let steps = self.moments().filter_map(|moment| {
            quorum.reached(|member| self.off_at(member, moment).and_then(vote))
        });
        let step = steps.filter(|time| *time < Timestamp::MAX).max();
        self.now = self.now.max(advance.max(step).unwrap_or_default());
    }

    /// The earliest time that a majority, all behind at one moment, has not passed.
    fn step_back(&self, quorum: &Quorum) -> Option<Timestamp> {
        let vote = |sample: &Sample| sample.is_behind().then_some(Reverse(sample.time));
        let steps = self.moments().filter_map(|moment| {
            quorum.reached(|member| self.off_at(member, moment).and_then(vote))
        });
        steps.map(|Reverse(time)| time).min().filter(|time| *time + MAX_CLOCK_SKEW < self.now)
    }

    /// If a majority's runs share any moment, they share one at which a run began.
    fn moments(&self) -> impl Iterator<Item = u64> {
        let runs = self.samples.values().filter_map(|sample| sample.off);
        runs.filter(|off| off.from <= off.until).map(|off| off.from)
    }

    /// The member's sample, if its clock has been off since `moment`.
    fn off_at(&self, member: Address, moment: u64) -> Option<&Sample> {
        let covers = |off: Off| (off.from..=off.until).contains(&moment);
        self.samples.get(&member).filter(|sample| sample.off.is_some_and(covers))
    }
}

impl Sample {
    fn is_behind(&self) -> bool {
        self.off.is_some_and(|off| off.direction == Direction::Behind)
    }
}
