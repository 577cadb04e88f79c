//! A moving mean and mean deviation, as in TCP's round-trip estimator (Jacobson, 1988).

use serde::{Deserialize, Serialize};

use crate::Ratio;

/// A plain average until its memory is full, and an exponentially weighted one from then on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Estimator {
    pub mean: Ratio,
    pub deviation: Ratio,
    /// How many samples it rests on. A sample may count for less than one.
    pub weight: Ratio,
}

impl Estimator {
    #[inline]
    pub(crate) fn get(&self) -> Option<Ratio> {
        (self.weight > Ratio::ZERO).then_some(self.mean)
    }

    #[inline]
    pub(crate) fn add(&mut self, sample: Ratio, weight: Ratio, memory: u64) {
        let error = self.get().map_or(Ratio::ZERO, |mean| (sample - mean).max(mean - sample));
        self.weight = (self.weight + weight).min(Ratio::of(memory, 1));
        let gain = weight / self.weight;
        self.mean.approach(sample, gain);
        self.deviation.approach(error, gain);
    }
}
