//! The market's clocks, as types that cannot be mixed up.

use std::ops::{Add, Sub};
use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// A length of time, in milliseconds.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
#[display("{}.{:03}s", _0 / 1000, _0 % 1000)]
pub struct Span(pub u64);

impl Span {
    /// No time at all.
    pub const ZERO: Span = Span(0);

    /// A whole number of seconds.
    pub const fn seconds(seconds: u64) -> Span {
        Span(seconds.saturating_mul(1000))
    }

    /// This span times `numerator / denominator`, rounded down.
    #[inline]
    pub fn scaled(self, numerator: u64, denominator: u64) -> Span {
        Span(scale(self.0, numerator, denominator))
    }
}

impl From<Duration> for Span {
    fn from(duration: Duration) -> Span {
        Span(u64::try_from(duration.as_millis()).unwrap_or(u64::MAX))
    }
}

impl From<Span> for Duration {
    fn from(span: Span) -> Duration {
        Duration::from_millis(span.0)
    }
}

/// Majority time, in milliseconds since the Unix epoch. Deadlines run on it. It steps back when a
/// majority's wall clocks do.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The end of time.
    pub const MAX: Timestamp = Timestamp(u64::MAX);

    /// The time `span` earlier.
    pub fn before(self, span: Span) -> Timestamp {
        Timestamp(self.0.saturating_sub(span.0))
    }

    /// How far apart two times are.
    pub fn distance(self, other: Timestamp) -> Span {
        Span(self.0.abs_diff(other.0))
    }
}

/// Milliseconds that the coordinators' monotonic clocks have counted. It only drives [`LeaseTime`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MonotonicTime(pub u64);

/// Milliseconds for which the market has been in service. Offers, leases, verdicts, unbonding and
/// retention run on it, so neither an outage nor a wrong wall clock ends or reopens any of them.
#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct LeaseTime(pub u64);

impl LeaseTime {
    /// The moment `span` earlier.
    #[inline]
    pub fn before(self, span: Span) -> LeaseTime {
        LeaseTime(self.0.saturating_sub(span.0))
    }
}

/// Times come from strangers, so all arithmetic on them saturates instead of panicking.
macro_rules! saturating_arithmetic {
    ($($time:ident),*) => {$(
        impl Add<Span> for $time {
            type Output = $time;
            #[inline]
            fn add(self, span: Span) -> $time {
                $time(self.0.saturating_add(span.0))
            }
        }

        impl Sub for $time {
            type Output = Span;
            #[inline]
            fn sub(self, earlier: $time) -> Span {
                Span(self.0.saturating_sub(earlier.0))
            }
        }
    )*};
}

saturating_arithmetic!(Span, Timestamp, MonotonicTime, LeaseTime);

/// `value * numerator / denominator`, rounded down and saturating.
#[inline]
pub const fn scale(value: u64, numerator: u64, denominator: u64) -> u64 {
    let denominator = if denominator == 0 { 1 } else { denominator };
    // Dividing 128 bits is several times slower, and seldom needed.
    if let Some(product) = value.checked_mul(numerator) {
        return product / denominator;
    }
    let exact = value as u128 * numerator as u128 / denominator as u128;
    if exact > u64::MAX as u128 { u64::MAX } else { exact as u64 }
}
