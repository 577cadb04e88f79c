//! How long inputs would take to come, by what other downloads have taken.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// A link that is slower than this cannot upload to a coordinator either.
const SLOWEST_BYTES_PER_SECOND: f64 = 16_000.0;
/// No more is counted on, however quick a download was. Its coordinator may be the only near one.
const QUICKEST_BYTES_PER_SECOND: f64 = 200_000.0;
/// The quickest of this many downloads counts, so that one outage is not held against the link.
const SAMPLES: usize = 3;
/// A download speaks for one of at most this many times its size.
const MAX_EXTRAPOLATION: u64 = 4;
/// There must be time for so many downloads. Each coordinator of a minority can send a false copy,
/// stop short of the end, or take a share of the link.
const DOWNLOADS: f64 = 8.0;

#[derive(Default)]
pub(super) struct Link {
    /// The sizes and times of the latest downloads.
    latest: VecDeque<(u64, Duration)>,
}

impl Link {
    pub(super) fn learn(&mut self, bytes: u64, took: Duration) {
        self.latest.truncate(SAMPLES - 1);
        self.latest.push_front((bytes, took));
    }

    pub(super) fn surely_brings(&self, bytes: u64, within: Duration) -> bool {
        let comparable = self.latest.iter().filter(|(size, _)| bytes / MAX_EXTRAPOLATION <= *size);
        let rates = comparable.map(|(size, took)| *size as f64 / took.as_secs_f64());
        let rate = rates.fold(SLOWEST_BYTES_PER_SECOND, f64::max).min(QUICKEST_BYTES_PER_SECOND);
        DOWNLOADS * bytes as f64 <= rate * within.as_secs_f64()
    }
}

/// How long so many bytes take on the slowest link.
pub(crate) fn longest_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND)
}

/// For how long at least one of the `downloads` ran.
pub(super) fn busy_time(mut downloads: Vec<Range<Instant>>) -> Duration {
    downloads.sort_by_key(|download| download.start);
    let (mut busy, mut until) = (Duration::ZERO, None::<Instant>);
    for Range { start, end } in downloads {
        busy += end.saturating_duration_since(until.map_or(start, |until| until.max(start)));
        until = until.max(Some(end));
    }
    busy
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_small_inputs_are_sure_to_come_however_quick_the_line_has_been() {
        let (mut link, lease) = (Link::default(), Duration::from_secs(9));
        assert!(link.surely_brings(10_000, lease) && !link.surely_brings(100_000, lease));
        link.learn(100_000, Duration::from_secs(3));
        assert!(!link.surely_brings(100_000, lease));
        link.learn(1_000_000, Duration::from_millis(10));
        assert!(link.surely_brings(200_000, lease) && !link.surely_brings(1_000_000, lease));
    }
}
