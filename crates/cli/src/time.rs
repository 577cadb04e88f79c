//! Moments and lengths of time, for people to read.

use std::time::{Duration, UNIX_EPOCH};

use coppice_market::{Span, Timestamp};

/// A moment in UTC, to the second.
pub(crate) fn date(time: Timestamp) -> String {
    /// The end of the year 9999, after which RFC 3339 has no spelling. Strangers choose seal times.
    const LAST_SECOND: u64 = 253_402_300_799;
    let seconds = Duration::from_secs((time.0 / 1000).min(LAST_SECOND));
    humantime::format_rfc3339_seconds(UNIX_EPOCH + seconds).to_string()
}

/// A length of time, such as `1m 30s`, without the milliseconds unless they matter.
pub(crate) fn length(span: Span) -> String {
    let rounded = if span < Span::seconds(10) { span } else { Span::seconds(span.0 / 1000) };
    humantime::format_duration(rounded.into()).to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_time_is_too_far_off_to_print() {
        assert_eq!(date(Timestamp(u64::MAX)), "9999-12-31T23:59:59Z");
    }
}
