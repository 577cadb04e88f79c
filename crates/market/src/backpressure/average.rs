//! An exponential moving average of times.

use serde::{Deserialize, Serialize};

use crate::Span;

/// How many samples the mean is taken over: one batch's leaves.
const MEMORY: u64 = 256;

/// The mean, times [`MEMORY`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Average(Span);

impl Average {
    pub(super) fn mean(self) -> Span {
        self.0.scaled(1, MEMORY)
    }

    pub(super) fn add(&mut self, sample: Span) {
        self.0 = (self.0 - self.mean()) + sample;
    }
}
