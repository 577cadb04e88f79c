//! The gRPC header by which a client gets equal answers from several coordinators.
//!
//! A busy account is never the same twice. So a read may name a period, and is then answered as of the
//! next *tick*: the log entry at which the lease clock reaches a multiple of that period. It is the same
//! entry on every coordinator that was asked in the same period, and it comes during the call.

use std::ops::RangeInclusive;
use std::time::Duration;

use coppice_market::Span;

use crate::Malformed;

/// In a request, a period in milliseconds.
pub const NAME: &str = "coppice-tick";
/// The periods are the powers of two among these, so a tick of one is a tick of each shorter one.
const PERIODS_MS: RangeInclusive<u64> = 64..=4_096;

/// The period that suits a client whose reads have disagreed for so long.
pub fn period_after(elapsed: Duration) -> Span {
    Span(Span::from(elapsed).0.clamp(*PERIODS_MS.start(), *PERIODS_MS.end()).next_power_of_two())
}

/// Reads the header.
pub fn period(header: &str) -> Result<Span, Malformed> {
    let period = header.parse().ok().filter(|it| PERIODS_MS.contains(it) && it.is_power_of_two());
    let complaint = || Malformed::new(format!("{NAME} takes a power of two in {PERIODS_MS:?}"));
    period.map(Span).ok_or_else(complaint)
}
