//! What the market has measured of a prover: how fast it is, and how often it lets a job down.
//!
//! Only the market's own clock goes into a record. Nothing that a prover says of itself does.

use serde::{Deserialize, Serialize};

use super::pace::Pace;
use crate::time::scale;
use crate::{LeaseTime, Span};

/// How many proofs a pace is averaged over.
const PACE_MEMORY: u64 = 24;
/// Doubt is counted in thousandths.
const CERTAIN: u64 = 1_000;
/// Doubt up to here costs nothing. It covers one miss, which happens to everyone.
const FORGIVEN: u64 = 350;
/// The most doubt that one outage brings: enough to go last, and too little to be shut out.
const ONE_OUTAGE: u64 = 550;
/// For how many proofs a prover's silence is ignored, once it has proved a false alarm.
const HUSH: u8 = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(super) pace: Pace,
    /// How many proofs the pace rests on.
    pub(super) samples: u64,
    /// Roughly, the chance that it lets its next job down.
    doubt: u64,
    /// The level of its latest miss.
    missed_level: u8,
    /// The leases that it held at this moment fail together, if they fail.
    outage_at: LeaseTime,
    /// For how many more proofs its silence counts for nothing.
    hushed: u8,
}

/// A way of letting a job down.
#[derive(Clone, Copy, Debug)]
pub(super) enum Miss {
    Lapsed,
    Overdue { level: u8 },
    Forged { level: u8 },
}

impl Miss {
    /// How much of the remaining trust it costs, in thousandths, and the level that it counts at.
    fn weight_and_level(self) -> (u64, u8) {
        match self {
            Miss::Lapsed => (150, 0),
            Miss::Overdue { level } => (200 + 20 * u64::from(level), level),
            Miss::Forged { level } => (700, level),
        }
    }
}

impl Record {
    /// Whether it has yet to deliver a proof.
    pub(super) fn is_new(&self) -> bool {
        self.samples == 0
    }

    /// The pace at which giving it jobs yields proofs, with its misses priced in. Nothing if it has
    /// neither delivered nor missed.
    ///
    /// The price is steep, so that a habit of stalling soon outweighs any speed.
    pub(super) fn score(&self) -> Option<Pace> {
        let doubt = self.doubt.min(950);
        let penalty = 6 * doubt.saturating_sub(FORGIVEN) * doubt / (CERTAIN - doubt);
        let unproven = if self.is_new() { 2 * CERTAIN } else { 0 };
        let is_tried = !self.is_new() || doubt > 0;
        is_tried.then(|| self.pace.scaled(CERTAIN + penalty + unproven, CERTAIN))
    }

    /// Roughly, the chance that it delivers its next job on time, in thousandths.
    pub(super) fn reliability(&self) -> u64 {
        CERTAIN - self.doubt
    }

    /// Whether its misses are counting against its score.
    pub(super) fn is_doubted(&self) -> bool {
        self.doubt > FORGIVEN || (self.is_new() && self.doubt > 0)
    }

    /// Learns from a valid proof. A job so small that its time is mostly the network's `overhead`
    /// says little about the prover, and counts for so little that a flood of them moves nothing.
    ///
    /// After the first, a proof counts as no slower than twice the pace. Otherwise holding proofs
    /// back would put off the prover's due times, until holding them back was no longer a miss.
    pub(super) fn timed(&mut self, taken: Span, reference: Span, overhead: Span) {
        self.samples = (self.samples + 1).min(PACE_MEMORY);
        let proving = scale(CERTAIN, reference.0, (reference + overhead).0);
        let weight = proving * proving / CERTAIN;
        let sample = Pace::measured(taken - overhead, reference);
        let sample = if self.samples > 1 { sample.min(self.pace.scaled(2, 1)) } else { sample };
        self.pace.approach(sample, weight, CERTAIN * self.samples);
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

    /// A saboteur earns trust on many cheap jobs to spend it on a few dear ones, so cheap jobs do
    /// little to buy back what a dear one lost.
    pub(super) fn was_on_time(&mut self, level: u8) {
        let kept = if level >= self.missed_level { 850 } else { 990 };
        self.doubt = self.doubt * kept / CERTAIN;
    }

    pub(super) fn missed(&mut self, miss: Miss, offered_at: LeaseTime, now: LeaseTime) {
        let (weight, level) = miss.weight_and_level();
        let before = self.doubt;
        self.doubt += (CERTAIN - self.doubt) * weight / CERTAIN;
        if offered_at < self.outage_at && !matches!(miss, Miss::Forged { .. }) {
            self.doubt = self.doubt.min(before.max(ONE_OUTAGE));
        } else {
            self.outage_at = now;
        }
        self.missed_level = level;
    }

    /// Takes back a miss that turned out to be a proof running a little long.
    pub(super) fn excuse(&mut self, miss: Miss) {
        let (weight, _) = miss.weight_and_level();
        self.doubt = self.doubt.saturating_sub(weight) * CERTAIN / (CERTAIN - weight);
    }
}
