//! Moments and lengths of time, as people read and write them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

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

/// This machine's time.
pub(crate) fn now() -> Timestamp {
    timestamp(SystemTime::now())
}

fn timestamp(time: SystemTime) -> Timestamp {
    Timestamp(0) + Span::from(time.duration_since(UNIX_EPOCH).unwrap_or_default())
}

/// Reads Unix seconds, or RFC 3339. A time with no offset is in UTC, and a date alone is its midnight.
pub(crate) fn parse_moment(text: &str) -> Result<Timestamp, &'static str> {
    /// The year 5138. A larger number is milliseconds, which would pass for the far future.
    const MOST_SECONDS: u64 = 100_000_000_000;
    let time = match text.parse() {
        Ok(seconds @ ..MOST_SECONDS) => Some(UNIX_EPOCH + Duration::from_secs(seconds)),
        _ => parse_rfc3339(text).or_else(|| parse_rfc3339(&format!("{text}T00:00:00"))),
    };
    time.map(timestamp).ok_or("give Unix seconds, or a time such as 2030-01-31T12:00:00+02:00")
}

/// The same, or else a length of time before now, such as `24h`.
pub(crate) fn parse_since(text: &str) -> Result<Timestamp, &'static str> {
    let ago = |length| Timestamp(now().0.saturating_sub(Span::from(length).0));
    let since = parse_moment(text).or_else(|_| humantime::parse_duration(text).map(ago));
    since.or(Err("give a length such as 24h, a date such as 2030-01-31, or a whole time"))
}

fn parse_rfc3339(text: &str) -> Option<SystemTime> {
    let (local, offset) = text.split_at_checked(text.len().checked_sub("+02:00".len())?)?;
    let Some((hours, minutes)) = offset.strip_prefix(['+', '-']).and_then(|it| it.split_once(':'))
    else {
        return humantime::parse_rfc3339_weak(text).ok();
    };
    let (Ok(hours @ ..24), Ok(minutes @ ..60)) = (hours.parse::<u64>(), minutes.parse::<u64>())
    else {
        return None;
    };
    let local = humantime::parse_rfc3339_weak(local).ok()?;
    let shift = Duration::from_mins(60 * hours + minutes);
    if offset.starts_with('+') { local.checked_sub(shift) } else { local.checked_add(shift) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_moment_is_the_same_in_every_spelling() {
        for text in [
            "1896048000",
            "2030-01-31",
            "2030-01-31T00:00:00Z",
            "2030-01-31 00:00:00",
            "2030-01-31T02:00:00+02:00",
            "2030-01-30T20:30:00.000-03:30",
        ] {
            assert_eq!(parse_moment(text), Ok(Timestamp(1_896_048_000_000)), "{text}");
        }
        for text in ["", "noon", "1896048000000", "2030-01-31T00:00:00+25:00", "ééééé"] {
            assert!(parse_moment(text).is_err(), "{text}");
        }
    }

    #[test]
    fn no_time_is_too_far_off_to_print() {
        assert_eq!(date(Timestamp(u64::MAX)), "9999-12-31T23:59:59Z");
    }
}
