//! A span on some of a machine's slots, and how long it takes there.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use coppice_proof::{JobSpan, Position, Span};
use serde::{Deserialize, Serialize};

use crate::Ratio;

/// What a lease covers and holds. Its times are those of the reference prover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub span: JobSpan,
    pub slots: u32,
    /// Its time on those slots: as far as its jobs' work is known, and as declared.
    pub work: Span,
    pub declared: Span,
    /// The declared work of all its jobs.
    pub total: Span,
}

/// One job's part in a lease of several. Each job of the row has an attempt, so it is raced like any
/// job, and a span that fails falls apart by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub shape: Shape,
    /// Counted from the left. The first few hold one of the slots each, and the very first speaks for the lease.
    pub seat: u32,
}

/// The first job of the span's row.
pub(crate) fn lead(span: JobSpan) -> Position {
    Position { level: span.row_level(), index: span.top.index << span.height }
}

/// The slowest of `2^k` equal jobs is about `k` times this many mean deviations slower than their mean.
const STRAGGLING: Ratio = Ratio::of(58, 100);

/// How long a `row` of jobs, and the merges above it, take on so many `slots`, if times have this relative mean `deviation`.
///
/// The row is scheduled longest first (Graham, 1969). The merges are counted level by level, once the row is done.
pub(crate) fn makespan(row: &mut [Span], merge: Span, slots: u32, deviation: Ratio) -> Span {
    row.sort_unstable_by_key(|&work| Reverse(work));
    let (first, rest) = row.split_at(row.len().min(slots as usize));
    let mut ends = BinaryHeap::from_iter(first.iter().copied().map(Reverse));
    for &work in rest {
        let mut soonest = ends.peek_mut().expect("a span has a slot");
        soonest.0 = soonest.0 + work;
    }
    let end = ends.iter().map(|it| it.0).max().unwrap_or_default();
    let mean = ends.iter().fold(Span::ZERO, |sum, it| sum + it.0).scaled(1, ends.len() as u64);
    let straggling = row[row.len() / 2] * deviation * STRAGGLING.times(ends.len().ilog2().into());

    let (mut nodes, mut rounds) = (row.len() as u64, 0);
    while nodes > 1 {
        (nodes, rounds) = (nodes.div_ceil(2), rounds + (nodes / 2).div_ceil(slots.into()));
    }
    (end + straggling.scaled(1, 2)).max(mean + straggling) + merge.scaled(rounds, 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exactly(row: &[u64], slots: u32) -> u64 {
        makespan(&mut Vec::from_iter(row.iter().copied().map(Span)), Span(1), slots, Ratio::ZERO).0
    }

    #[test]
    fn a_row_takes_a_wave_for_each_slotful_and_then_its_merges() {
        assert_eq!([16, 8, 4, 1].map(|slots| exactly(&[100; 16], slots)), [104, 204, 405, 1_615]);
    }

    #[test]
    fn short_leaves_fill_the_slots_beside_a_long_one() {
        assert_eq!(exactly(&[100, 100, 400, 100, 100], 2), 403);
    }

    #[test]
    fn a_single_job_takes_its_own_time_whatever_the_noise() {
        assert_eq!(makespan(&mut [Span(700)], Span(1), 1, Ratio::ONE), Span(700));
    }
}
