//! The percentiles of every report and benchmark.

use std::time::Duration;

use serde::Serialize;

/// A distribution of times. All zero if there were none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Latency {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The longest.
    pub max: f64,
}

impl Latency {
    pub(crate) fn of(values: impl IntoIterator<Item = f64>) -> Self {
        let [p50, p99, max] = percentiles(values, [50, 99, 100]);
        Self { p50, p99, max }
    }

    pub(crate) fn in_milliseconds(times: impl IntoIterator<Item = Duration>) -> Self {
        Self::of(times.into_iter().map(milliseconds))
    }
}

/// By nearest rank, so each is a value that really occurred. All zero if there are none.
pub(super) fn percentiles<const N: usize>(
    values: impl IntoIterator<Item = f64>,
    percents: [usize; N],
) -> [f64; N] {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    percents.map(|percent| {
        let rank = (values.len() * percent).div_ceil(100);
        rank.checked_sub(1).map_or(0.0, |index| values[index])
    })
}

/// To one decimal.
pub(crate) fn milliseconds(time: Duration) -> f64 {
    (time.as_micros() / 100) as f64 / 10.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_percentile_is_a_value_that_occurred() {
        let latency = Latency::of((1..=201).rev().map(f64::from));
        assert_eq!(latency, Latency { p50: 101.0, p99: 199.0, max: 201.0 });
        assert_eq!(Latency::of([]), Latency::default());
    }
}
