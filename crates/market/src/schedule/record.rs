//! What the market has measured of a prover.

use serde::{Deserialize, Serialize};

use crate::Span;

const REFERENCE_PACE: u64 = 1_000;
const SLOWEST_PACE: u64 = 10 * REFERENCE_PACE;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    /// A moving average of its time over the reference prover's, in thousandths.
    pace: Option<u64>,
}

impl Record {
    pub(crate) fn delivered(&mut self, taken: Span, reference: Span) {
        let sample = taken.scaled(REFERENCE_PACE, reference.0).0.min(SLOWEST_PACE);
        self.pace = Some(self.pace.map_or(sample, |pace| (3 * pace + sample) / 4));
    }

    /// How long it should take over a job for which the reference prover needs `reference`.
    pub(crate) fn expected(&self, reference: Span) -> Span {
        reference.scaled(self.pace.unwrap_or(REFERENCE_PACE), REFERENCE_PACE)
    }
}
