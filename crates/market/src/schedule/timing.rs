//! What the market has measured of one rollup's jobs.
//!
//! It is kept for each rollup, so that one with odd jobs, or one that tries to skew the figures,
//! misleads only itself.

use coppice_proof::Position;
use serde::{Deserialize, Serialize};

use super::budget::Budget;
use super::pace::Pace;
use super::record::Record;
use crate::Span;
use crate::time::scale;

const MILLION: u64 = 1_000_000;
/// For each honest proof that is overdue, how many are not. A false alarm is cheap, since the
/// rescuer is cancelled moments later, so due times are tight.
const ON_TIME_ODDS: u64 = 9;
/// The chance, in millionths, that all of a job's leases miss, which is too small to pay to avoid.
const NEGLIGIBLE: u64 = 2_000;
/// How many proofs it takes to know roughly what pace to expect.
const WARM_UP: u64 = 256;
/// So many leaves that they cannot all have stalled by chance.
const MANY_LEAVES: u64 = 32;
pub(super) const MAX_SAFE_COPIES: usize = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timing {
    /// For leaves and for merges: the multiple of its expected time, in millionths, at which a
    /// lease falls due.
    margins: [u64; 2],
    /// A margin moves by one part in this many. It grows, so that margins settle.
    inertia: u64,
    /// The mean time from an offer to its claim, in microseconds.
    claim_delay: u64,
    /// The mean time for which a lease holds its slot beyond its work, in microseconds.
    overrun: u64,
    /// The share of leases that let their job down, in millionths.
    miss_rate: u64,
    /// The mean pace of the provers that take its leaves, and their mean score.
    pub(super) usual: Pace,
    pub(super) usual_score: Pace,
    /// The mean pace of the best idle prover.
    pub(super) brisk: Pace,
    /// How newcomers have done lately, which is the score of one that has not been tried. A flood
    /// of throwaway identities raises it, and then gets nothing but trials.
    pub(super) newcomers: Pace,
    pub(super) leaves_offered: u64,
    /// How many proofs it has had, as far as [`WARM_UP`].
    proofs: u64,
    pub(super) budget: Budget,
}

impl Default for Timing {
    fn default() -> Timing {
        Timing {
            margins: [1_200_000; 2],
            inertia: 5_000,
            claim_delay: 0,
            overrun: 0,
            miss_rate: 30_000,
            usual: Pace::REFERENCE,
            usual_score: Pace::REFERENCE,
            brisk: Pace::REFERENCE,
            newcomers: Pace::REFERENCE,
            leaves_offered: 0,
            proofs: 0,
            budget: Budget::default(),
        }
    }
}

impl Timing {
    /// What a job costs besides proving. A claim is one round trip and one commit; fetching inputs
    /// and vetting the proof take about as long again.
    pub(super) fn overhead(&self) -> Span {
        Span(self.claim_delay).scaled(2, 1_000)
    }

    pub(super) fn expected(&self, pace: Pace, reference: Span) -> Span {
        pace.over(reference) + self.overhead()
    }

    /// What one of its jobs takes from the fleet. Counting the work alone would let a flood of tiny
    /// jobs, which are all round trips and stalls, have the whole fleet as its fair share.
    pub(super) fn slot_time(&self, reference: Span) -> Span {
        reference + Span(self.overrun / 1_000)
    }

    pub(super) fn slot_freed(&mut self, held: Span, reference: Span) {
        self.overrun = average(self.overrun, (held - reference).0.saturating_mul(1_000), 256);
    }

    pub(super) fn has_tried_many(&self) -> bool {
        self.leaves_offered >= MANY_LEAVES
    }

    pub(super) fn has_had_a_proof(&self) -> bool {
        self.proofs > 0
    }

    pub(super) fn is_warming_up(&self) -> bool {
        self.proofs < WARM_UP
    }

    /// The usual pace follows the records of those who take leaves, and at first there are none.
    /// So it starts as the mean of the proofs so far.
    pub(super) fn warm_up(&mut self, pace: Pace) {
        if self.is_warming_up() {
            self.proofs += 1;
            self.usual.approach(pace, 1, self.proofs);
            self.usual_score.approach(pace, 1, self.proofs);
        }
    }

    /// Whether most newcomers have been failing their trials, as throwaway identities do.
    pub(super) fn doubts_newcomers(&self) -> bool {
        self.newcomers > self.usual.scaled(2, 1)
    }

    pub(super) fn with_margin(&self, expected: Span, position: Position) -> Span {
        expected.scaled(self.margins[usize::from(!position.is_leaf())], MILLION)
    }

    /// When a lease falls due. The fewer proofs a record rests on, the more room it gets.
    pub(super) fn due(&self, record: &Record, reference: Span, position: Position) -> Span {
        let pace = if record.is_new() { self.usual.max(record.pace) } else { record.pace };
        let room = 100 + 10 / (record.samples + 1);
        self.with_margin(self.expected(pace, reference), position).scaled(room, 100)
    }

    /// How many leases a job needs at once for the chance that all miss to be negligible.
    pub(super) fn safe_copies(&self) -> usize {
        let all_miss =
            |copies| (0..copies).fold(MILLION, |all, _| scale(all, self.miss_rate, MILLION));
        (1..MAX_SAFE_COPIES)
            .find(|&copies| all_miss(copies) <= NEGLIGIBLE)
            .unwrap_or(MAX_SAFE_COPIES)
    }

    pub(super) fn misses_are_common(&self) -> bool {
        self.miss_rate > MILLION / 10
    }

    /// A prover can claim late at no cost to itself, so a claim counts as no more than a quarter,
    /// or one `tick` of the clock, above the mean. It takes most of the fleet to move that far.
    pub(super) fn claimed_after(&mut self, delay: Span, tick: Span) {
        let [delay, tick] = [delay, tick].map(|span| span.0.saturating_mul(1_000));
        let credible = self.claim_delay.saturating_add(tick.max(self.claim_delay / 4));
        self.claim_delay = average(self.claim_delay, delay.min(credible), 256);
    }

    /// Steps the margin towards [`ON_TIME_ODDS`], or longer odds while the budget is in debt. A
    /// step does not depend on how late a proof was, so an outlier has no leverage.
    ///
    /// The proof is judged by today's margin and not by its own due time. With hundreds of slow
    /// leases in flight, that would correct the same error hundreds of times, and swing wildly.
    pub(super) fn proof_arrived(&mut self, position: Position, expected: Span, taken: Span) {
        let overdue = taken > self.with_margin(expected, position);
        let odds = ON_TIME_ODDS + self.budget.ease() / 10;
        self.inertia = (self.inertia + 1).min(20_000);
        let margin = &mut self.margins[usize::from(!position.is_leaf())];
        let step = *margin / self.inertia;
        let stepped = if overdue { *margin + odds * step } else { *margin - step };
        *margin = stepped.clamp(1_030_000, 8 * MILLION);
    }

    pub(super) fn lease_ended(&mut self, missed: bool) {
        self.miss_rate = average(self.miss_rate, if missed { MILLION } else { 0 }, 1_024);
    }
}

fn average(mean: u64, sample: u64, length: u64) -> u64 {
    (mean - mean / length).saturating_add(sample / length)
}
