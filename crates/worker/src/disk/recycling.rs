//! Dead space that is kept back from the file system, in order to be written over. No I/O.
//!
//! To sync a file that has grown, a file system must allocate blocks and commit its journal. To sync
//! one that was written over in place, it need do neither. So a long segment whose blobs have all died
//! becomes a *spare*, and then the next segment, as in RocksDB's `recycle_log_file_num` and
//! PostgreSQL's `wal_recycle`. A hole would spoil it, so its holes wait for a while.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::PathBuf;
use std::time::Instant;

use super::SegmentId;
use crate::timeouts::{HOLE_DELAY, SPARE_LIFETIME};

/// With no more than this free, nothing is kept back. Nobody writes so much between two measurements.
const LEAST_FREE_BYTES: u64 = 1 << 30;

#[derive(Default)]
pub(super) struct Recycling {
    /// Each with its length, and since when it has waited. The oldest is first.
    spares: VecDeque<(PathBuf, u64, Instant)>,
    /// Each with the time of the first of them.
    holes: BTreeMap<SegmentId, (Vec<Range<u64>>, Instant)>,
}

/// Space to give back after all.
#[derive(Default)]
pub(super) struct Release {
    pub(super) spares: Vec<PathBuf>,
    pub(super) holes: Vec<(SegmentId, Vec<Range<u64>>)>,
}

fn length(holes: &[Range<u64>]) -> u64 {
    holes.iter().map(|hole| hole.end - hole.start).sum()
}

impl Recycling {
    pub(super) fn add_spare(&mut self, path: PathBuf, length: u64, now: Instant) {
        self.spares.push_back((path, length, now));
    }

    /// The newest, so that those which are not needed grow old.
    pub(super) fn take_spare(&mut self) -> Option<PathBuf> {
        self.spares.pop_back().map(|(path, ..)| path)
    }

    pub(super) fn delay_holes(&mut self, segment: SegmentId, holes: Vec<Range<u64>>, now: Instant) {
        self.holes.entry(segment).or_insert((Vec::new(), now)).0.extend(holes);
    }

    pub(super) fn forget_holes(&mut self, segment: SegmentId) {
        self.holes.remove(&segment);
    }

    /// The bytes that are kept back.
    pub(super) fn bytes(&self) -> u64 {
        let holes = self.holes.values().map(|(holes, _)| length(holes));
        holes.chain(self.spares.iter().map(|(_, length, _)| *length)).sum()
    }

    /// Lets go of what has waited too long, and of all beyond half of the `free` bytes to spare.
    pub(super) fn release(&mut self, free: u64, now: Instant) -> Release {
        let mut excess = self.bytes().saturating_sub(free.saturating_sub(LEAST_FREE_BYTES) / 2);
        let mut is_due = |is_old: bool, bytes: u64| {
            let is_due = is_old || excess > 0;
            excess = excess.saturating_sub(if is_due { bytes } else { 0 });
            is_due
        };
        let mut release = Release::default();
        while let Some((path, ..)) = self
            .spares
            .pop_front_if(|(_, bytes, since)| is_due(now >= *since + SPARE_LIFETIME, *bytes))
        {
            release.spares.push(path);
        }
        let due = self
            .holes
            .extract_if(.., |_, (holes, since)| is_due(now >= *since + HOLE_DELAY, length(holes)));
        release.holes.extend(due.map(|(segment, (holes, _))| (segment, holes)));
        release
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn space_is_given_back_when_it_is_short_or_has_waited_too_long() {
        let (mut recycling, now) = (Recycling::default(), Instant::now());
        for number in 0..4 {
            recycling.add_spare(number.to_string().into(), 100, now);
            recycling.delay_holes(SegmentId(number), vec![0..4, 10..16], now);
        }
        let mut kept = |spare: u64, now| {
            recycling.release(LEAST_FREE_BYTES + spare, now);
            recycling.bytes()
        };
        assert_eq!([kept(880, now), kept(879, now)], [440, 340]);
        assert_eq!(kept(1_000, now + SPARE_LIFETIME), 40);
        assert_eq!([kept(40, now), kept(1_000, now + HOLE_DELAY)], [20, 0]);
    }
}
