//! The time of day, as a majority's wall clocks tell it. It remembers no error, so it can be mended.
//!
//! - It *advances* to the latest time that a majority's recent readings have reached, by at most
//!   [`MAX_CLOCK_SKEW`] for each reading.
//! - It *steps* further, forward or back, only if a majority's clocks were off in that direction at
//!   one and the same place in the log. So errors on one node after another never add up.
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
            (reading.time + MAX_CLOCK_SKEW < reading.market_time).then_some(Direction::Behind)
        };
        self.readings += 1;
        let (place, last) = (self.readings, self.samples.entry(reading.coordinator).or_default());
        let off = direction.map(|direction| {
            let run = last.off.filter(|off| off.direction == direction && is_same_boot);
            Off { direction, from: run.map_or(place, |run| run.from), until: last.place }
        });
        *last = Sample { time: reading.time, place, off };
    }

    /// Moves the time as far as the samples allow.
    pub(super) fn update(&mut self, quorum: &Quorum, is_recent: impl Fn(Address) -> bool) {
        let ahead = self.moments(Direction::Ahead).map(|moment| {
            quorum.reached(|member| self.time_if_off(member, Direction::Ahead, moment))
        });
        let behind = self.moments(Direction::Behind).map(|moment| {
            quorum.reached(|it| self.time_if_off(it, Direction::Behind, moment).map(Reverse))
        });
        let (ahead, behind) = (ahead.max().flatten(), behind.max().flatten());
        match behind.filter(|Reverse(time)| *time + MAX_CLOCK_SKEW < self.now) {
            Some(Reverse(time)) => {
                self.now = time;
                self.samples.values_mut().for_each(|sample| sample.off = None);
            }
            None => {
                let advanced = self.advanced(quorum, is_recent);
                self.now = self.now.max(ahead.max(advanced).unwrap_or_default());
            }
        }
    }

    /// If a majority's runs share any moment, they share one at which a run began.
    fn moments(&self, direction: Direction) -> impl Iterator<Item = u64> {
        let runs = self.samples.values().filter_map(|sample| sample.off);
        runs.filter(move |off| off.direction == direction && off.from <= off.until)
            .map(|off| off.from)
    }

    fn time_if_off(&self, member: Address, direction: Direction, moment: u64) -> Option<Timestamp> {
        let Sample { time, off, .. } = *self.samples.get(&member)?;
        off.filter(|off| off.direction == direction && (off.from..=off.until).contains(&moment))
            .map(|_| time)
    }

    /// Where a majority needs a clock that is behind, that clock consents to any time. Otherwise it
    /// would stop the time. It is among the wrong ones, so the majority still has a right one.
    fn advanced(&self, quorum: &Quorum, is_recent: impl Fn(Address) -> bool) -> Option<Timestamp> {
        let recent = |member| self.samples.get(&member).filter(|_| is_recent(member));
        let is_behind = |it: &Sample| it.off.is_some_and(|off| off.direction == Direction::Behind);
        let usable = |member| recent(member).filter(|it| !is_behind(it)).map(|it| it.time);
        let reached = quorum.reached(usable).or_else(|| {
            quorum.reached(|member| usable(member).or(recent(member).and(Some(Timestamp::MAX))))
        })?;
        let times = quorum.members().into_iter().filter_map(usable);
        Some(times.filter(|time| *time <= self.now + MAX_CLOCK_SKEW).max()?.min(reached))
    }
}
