//! What the market has measured of a prover: how fast it is, and how often it lets a job down.
//!
//! Only the market's own clock goes into a record. Nothing that a prover says of itself does.

use serde::{Deserialize, Serialize};

use super::doubt::Doubt;
use super::pace::Pace;
use crate::Span;
use crate::time::scale;

/// How many proofs a pace is averaged over.
const PACE_MEMORY: u64 = 24;
/// For how many proofs a prover's silence is ignored, once it has proved a false alarm.
const HUSH: u8 = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(super) pace: Pace,
    /// How many proofs the pace rests on.
    pub(super) samples: u64,
    pub(super) doubt: Doubt,
    /// For how many more proofs its silence counts for nothing.
    hushed: u8,
}

impl Record {
    /// Whether it has yet to deliver a proof.
    pub(super) fn is_new(&self) -> bool {
        self.samples == 0
    }

    /// The pace at which giving it jobs yields proofs, with its misses priced in. Nothing if it has
    /// neither delivered nor missed.
    pub(super) fn score(&self) -> Option<Pace> {
        let unproven = if self.is_new() { 2_000 } else { 0 };
        let is_tried = !self.is_new() || !self.doubt.is_none();
        is_tried.then(|| self.pace.scaled(1_000 + self.doubt.penalty() + unproven, 1_000))
    }

    /// Whether its misses are counting against its score.
    pub(super) fn is_doubted(&self) -> bool {
        !self.doubt.is_forgiven() || (self.is_new() && !self.doubt.is_none())
    }

    /// Learns from a valid proof. A job so small that its time is mostly the network's `overhead`
    /// says little about the prover, and counts for so little that a flood of them moves nothing.
    ///
    /// After the first, a proof counts as no slower than twice the pace. Otherwise holding proofs
    /// back would put off the prover's due times, until holding them back was no longer a miss.
    pub(super) fn timed(&mut self, taken: Span, reference: Span, overhead: Span) {
        self.samples = (self.samples + 1).min(PACE_MEMORY);
        let proving = scale(1_000, reference.0, (reference + overhead).0);
        let weight = proving * proving / 1_000;
        let sample = Pace::measured(taken - overhead, reference);
        let sample = if self.samples > 1 { sample.min(self.pace.scaled(2, 1)) } else { sample };
        self.pace.approach(sample, weight, 1_000 * self.samples);
    }

    /// Notes a valid proof. One from a lease that had gone silent means that its job was raced for
    /// nothing, which a prover could otherwise arrange every time. Its score does not suffer, since
    /// the silence may have been a coordinator's invention.
    pub(super) fn delivered(&mut self, was_silent: bool) {
        self.hushed = if was_silent { HUSH } else { self.hushed.saturating_sub(1) };
    }

    /// Whether its silence about a lease is a reason to race the job.
    pub(crate) fn silence_counts(&self) -> bool {
        self.hushed == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_that_was_held_back_buys_little_time_for_the_next() {
        let (mut record, job) = (Record::default(), Span::seconds(10));
        (0..9).for_each(|_| record.timed(job, job, Span::ZERO));
        record.timed(Span::seconds(100), job, Span::ZERO);
        assert_eq!(record.pace.over(job), Span::seconds(11));
    }
}
