//! How fast a prover is.

use serde::{Deserialize, Serialize};

use crate::Span;
use crate::time::scale;

/// A prover's time over the reference prover's, in ten-thousandths. Lower is faster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Pace(u64);

impl Pace {
    pub(super) const REFERENCE: Pace = Pace(10_000);
    pub(super) const NEVER: Pace = Pace(u64::MAX);
    const FASTEST: Pace = Pace::REFERENCE.scaled(1, 100);
    const SLOWEST: Pace = Pace::REFERENCE.scaled(20, 1);

    pub(super) fn measured(taken: Span, reference: Span) -> Pace {
        Pace::REFERENCE.scaled(taken.0, reference.0).clamp(Pace::FASTEST, Pace::SLOWEST)
    }

    pub(super) const fn scaled(self, numerator: u64, denominator: u64) -> Pace {
        Pace(scale(self.0, numerator, denominator))
    }

    pub(super) fn thousandths(self) -> u64 {
        scale(self.0, 1_000, Pace::REFERENCE.0)
    }

    /// How long a job takes at this pace.
    pub(super) fn over(self, reference: Span) -> Span {
        reference.scaled(self.0, Pace::REFERENCE.0)
    }

    /// Moves `numerator / denominator` of the way to `sample`: one step of a moving average.
    pub(super) fn approach(&mut self, sample: Pace, numerator: u64, denominator: u64) {
        let step = scale(self.0.abs_diff(sample.0), numerator, denominator);
        self.0 = if sample > *self { self.0 + step } else { self.0 - step };
    }
}

impl Default for Pace {
    fn default() -> Pace {
        Pace::REFERENCE
    }
}
