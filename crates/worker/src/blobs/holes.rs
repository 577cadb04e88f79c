//! The space of dead blobs that has yet to be punched out of their segments. No I/O.
//!
//! A file system that discards what it frees takes 2 ms for one hole, and 20 ms for a whole segment of
//! 256. Blobs that were written together mostly die together. So on a busy disk with space to spare,
//! holes wait, and most go with their segment: see `journal/data-plane-speed.md`.

use std::collections::VecDeque;
use std::ops::Range;

use coppice_market::{LeaseTime, Span};

use crate::disk::SegmentId;

/// So many holes are punched in every sweep, which costs a disk about 1% of its time.
const HOLES_PER_SWEEP: usize = 8;
/// The longest wait. A segment that has been half dead for a minute is compacted, and then removed.
const LONGEST_WAIT: Span = Span::seconds(90);
/// The holes that wait take at most one part in so many of the disk's spare space.
const SPARE_DIVISOR: u64 = 4;

#[derive(Default)]
pub(super) struct Holes {
    /// Each with the time of its blob's death. The oldest is first.
    waiting: VecDeque<(SegmentId, Range<u64>, LeaseTime)>,
}

impl Holes {
    pub(super) fn add(&mut self, mut holes: Vec<(SegmentId, Range<u64>)>, now: LeaseTime) {
        holes.sort_unstable_by_key(|(segment, hole)| (*segment, hole.start));
        self.waiting.extend(holes.into_iter().map(|(segment, hole)| (segment, hole, now)));
    }

    /// Forgets the holes of the segments that are being removed.
    pub(super) fn retain(&mut self, exists: impl Fn(SegmentId) -> bool) {
        self.waiting.retain(|(segment, ..)| exists(*segment));
    }

    /// The holes to punch `now`, on a disk that has so many `spare_bytes` beyond all reservations.
    pub(super) fn take_due(
        &mut self,
        now: LeaseTime,
        spare_bytes: u64,
    ) -> Vec<(SegmentId, Range<u64>)> {
        let mut dead_bytes: u64 = self.waiting.iter().map(|(_, it, _)| it.end - it.start).sum();
        let mut due = Vec::new();
        while let Some((segment, hole, _)) = self.waiting.pop_front_if(|(.., died_at)| {
            due.len() < HOLES_PER_SWEEP
                || dead_bytes > spare_bytes / SPARE_DIVISOR
                || *died_at + LONGEST_WAIT <= now
        }) {
            dead_bytes -= hole.end - hole.start;
            due.push((segment, hole));
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holes_wait_until_their_segment_goes_space_is_short_or_their_time_is_up() {
        let (mut holes, now) = (Holes::default(), LeaseTime(0));
        let hole = |number: u64| (SegmentId(number / 100), number * 10..number * 10 + 10);
        holes.add((0..200).map(hole).collect(), now);
        assert_eq!(holes.take_due(now, u64::MAX), Vec::from_iter((0..8).map(hole)));

        holes.retain(|segment| segment != SegmentId(0));
        assert_eq!(holes.take_due(now, 4 * 600), Vec::from_iter((100..140).map(hole)));
        assert_eq!(holes.take_due(now + LONGEST_WAIT, u64::MAX).len(), 60);
    }
}
