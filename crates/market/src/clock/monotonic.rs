//! One coordinator's part in [`MonotonicTime`], which no wall clock ever touches.

use crate::{Market, MonotonicTime, Span};

/// The most that a coordinator may be ahead of the majority, besides two reading intervals. A lead
/// is time that a liar could help to pass at once. The log's round trip counts as a lead too, so a
/// log that is slower than this slows the lease clock.
pub(crate) const MAX_LEAD: Span = Span::seconds(2);
/// A longer lead than this, besides two reading intervals, is slewed away as NTP does, because it
/// delays the detection of a silent coordinator.
const USUAL_LEAD: Span = Span(300);
/// Slewing takes one part in this many: 10,000 ppm, where quartz drifts by 100.
const SLEW_DIVISOR: u64 = 100;

const _: () = assert!(USUAL_LEAD.0 < MAX_LEAD.0);

/// Turns the uptime of a coordinator's process into the monotonic times of its readings.
#[derive(Clone, Copy, Debug, Default)]
pub struct MonotonicClock {
    uptime: Span,
    time: MonotonicTime,
}

impl MonotonicClock {
    /// The time for the next reading, given the coordinator's replica of the `market`.
    ///
    /// A clock that is behind the market jumps forward to it. Otherwise, with a bare majority up,
    /// leases would stand still until a restarted coordinator had caught up.
    pub fn read(&mut self, uptime: Span, market: &Market) -> MonotonicTime {
        let majority = market.clock.monotonic;
        let expected = majority + market.rules.reading_interval.scaled(2, 1);
        let mut elapsed = uptime - self.uptime;
        if self.time > expected + USUAL_LEAD {
            let slewed = |uptime: Span| uptime.scaled(1, SLEW_DIVISOR);
            elapsed = elapsed - (slewed(uptime) - slewed(self.uptime));
        }
        self.uptime = uptime;
        self.time = (self.time + elapsed).clamp(majority, expected + MAX_LEAD);
        self.time
    }
}
