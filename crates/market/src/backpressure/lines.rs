//! Bounds the bytes that leases put on the coordinators' lines, by the rate that a majority reports.
//!
//! An offer, and a race too, needs room in both of these. With no rate reported there is no bound: see `journal/full-lines.md`.
//!
//! - A leaky *bucket* spaces offers out, so that their proofs do not all come at once. A quiet time only empties it.
//! - A *window* holds the bytes under lease, each lease's as a [flow]. So when proofs stop coming, offers stop too.
//!
//! Bytes are counted for the whole network: a download once, and an upload once for each copy that a majority keeps.

use serde::{Deserialize, Serialize};

use super::MICROSECONDS_PER_SECOND;
use crate::{LeaseTime, Span};

/// The bucket holds a second of its rate for each so many bytes a second. The log shares a full line
/// with the uploads, and only on a fat one does its share outlast a long queue.
const RATE_FOR_EACH_SECOND: u64 = 5_000_000;
/// The bounds of that, in milliseconds.
const LEAST_DEPTH: u64 = 1_000;
const MOST_DEPTH: u64 = 5_000;
/// The window has room for each lease's bytes to take this long, besides its proving.
const TIME_IN_TRANSIT: Span = Span(1_500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lines {
    /// In bytes.
    level: u64,
    drained_at: LeaseTime,
    /// The sum of the flows of the leases that take a slot.
    pub(super) under_lease: u64,
    /// The bytes of all the leases and witnesses that have been seen through. It wraps around.
    pub(super) carried: u64,
}

/// The bytes that the bucket holds at this `rate`.
fn size(rate: u64) -> u64 {
    let depth = (rate / (RATE_FOR_EACH_SECOND / 1_000)).clamp(LEAST_DEPTH, MOST_DEPTH);
    rate.saturating_mul(depth) / 1_000
}

/// The bytes a second that leases like this one would move, if each followed the last.
pub(crate) fn flow(bytes: u64, proving: Span) -> u32 {
    (bytes.saturating_mul(1_000) / (proving + TIME_IN_TRANSIT).0).try_into().unwrap_or(u32::MAX)
}

impl Lines {
    pub(super) fn drain(&mut self, rate: Option<u64>, now: LeaseTime) {
        let drained = |rate: u64| rate.saturating_mul((now - self.drained_at).0) / 1_000;
        self.level = rate.map_or(0, |rate| self.level.saturating_sub(drained(rate)));
        self.drained_at = now;
    }

    /// Adds an offer's `bytes`, and gives the microseconds that they take to drain.
    pub(super) fn add(&mut self, bytes: u64, rate: Option<u64>) -> u64 {
        let Some(rate) = rate else { return 0 };
        self.level = self.level.saturating_add(bytes);
        bytes.saturating_mul(MICROSECONDS_PER_SECOND) / rate.max(1)
    }

    pub(super) fn is_full(&self, rate: Option<u64>) -> bool {
        rate.is_some_and(|rate| self.level > size(rate) || self.under_lease > rate)
    }

    pub(super) fn is_half_full(&self, rate: Option<u64>) -> bool {
        rate.is_some_and(|rate| self.level > size(rate) / 2 || self.under_lease > rate / 2)
    }
}
