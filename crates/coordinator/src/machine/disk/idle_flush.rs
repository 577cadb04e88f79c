//! When to empty the memtable early, so that a node at rest does not hold its last busy spell.

use std::time::Instant;

use super::Change;
use crate::timeouts::IDLE_FLUSH_AFTER;

/// Each flush leaves a file for good, which less than this is not worth.
const WORTH_FLUSHING_BYTES: u64 = 1 << 20;
/// fjall keeps a flushed memtable in memory until another flush begins after that one has ended.
const FLUSHES: u8 = 2;

pub(super) struct IdleFlush {
    /// When the last write or flush was.
    began: Instant,
    /// Written since the last lull that led to a flush.
    bytes: u64,
    flushes_left: u8,
}

impl IdleFlush {
    /// For a memtable that holds `bytes` already.
    pub(super) fn new(bytes: u64, now: Instant) -> Self {
        Self { began: now, bytes, flushes_left: 0 }
    }

    /// One row alone does not end a lull, since even an idle history notes how far it reaches.
    pub(super) fn note(&mut self, changes: &[Change], now: Instant) {
        if changes.len() > 1 {
            self.began = now;
            self.bytes += changes.iter().map(Change::size).sum::<usize>() as u64;
        }
    }

    /// Whether to flush now. If so, the caller must.
    pub(super) fn claim_flush(&mut self, now: Instant) -> bool {
        if now - self.began < IDLE_FLUSH_AFTER {
            return false;
        }
        if self.bytes >= WORTH_FLUSHING_BYTES {
            (self.bytes, self.flushes_left) = (0, FLUSHES);
        }
        let Some(left) = self.flushes_left.checked_sub(1) else { return false };
        (self.began, self.flushes_left) = (now, left);
        true
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// How many flushes a minute brings, with a sync every ten seconds and these writes before each.
    fn flushes(held: u64, rows: usize) -> usize {
        let start = Instant::now();
        let mut idle_flush = IdleFlush::new(held, start);
        let changes = vec![Change::Delete(vec![0; 8]); rows];
        let times = (1..=6).map(|step| start + Duration::from_secs(10 * step));
        let sync = |now: &Instant| {
            idle_flush.note(&changes, *now);
            idle_flush.claim_flush(*now)
        };
        times.filter(sync).count()
    }

    /// Every node's snapshot asks for a sync, so they come in bunches.
    #[test]
    fn the_second_flush_leaves_time_for_the_first() {
        let start = Instant::now();
        let mut idle_flush = IdleFlush::new(WORTH_FLUSHING_BYTES, start);
        let flushes =
            [1, 1, 2].map(|spells| idle_flush.claim_flush(start + IDLE_FLUSH_AFTER * spells));
        assert_eq!(flushes, [true, false, true]);
    }

    #[test]
    fn only_a_lull_after_much_writing_brings_flushes_and_then_only_two() {
        assert_eq!(flushes(WORTH_FLUSHING_BYTES, 1), 2);
        assert_eq!(flushes(WORTH_FLUSHING_BYTES, 2), 0);
        assert_eq!(flushes(WORTH_FLUSHING_BYTES - 1, 1), 0);
    }
}
