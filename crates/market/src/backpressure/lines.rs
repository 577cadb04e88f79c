//! Bounds the bytes that leases put on the coordinators' lines, by the rate that a majority reports.
//!
//! They hold for a race too. With no rate reported there is no bound: see `journal/full-lines.md`.
//!
//! - A leaky *bucket* spaces offers out, so that their proofs do not all come at once. A quiet time only empties it.
//! - A *window* holds the bytes under lease, each lease's as a [flow], until it is well overdue. So when proofs stop coming, offers stop too.
//!   But anyone can hold silent leases, so after a [while](PATIENCE) they only slow down.
//!
//! Bytes are counted for the whole network: a download once, and an upload once for each copy that a majority keeps.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::MICROSECONDS_PER_SECOND;
use crate::lease::Terms;
use crate::{LeaseTime, Span};

/// The bucket holds a second of its rate for each so many bytes a second. The log shares a full line
/// with the uploads, and only on a fat one does its share outlast a long queue.
const RATE_FOR_EACH_SECOND: u64 = 5_000_000;
/// The bounds of that, in milliseconds.
const LEAST_DEPTH: u64 = 1_000;
const MOST_DEPTH: u64 = 5_000;
/// The window has room for each lease's bytes to take this long, besides its proving.
const TIME_IN_TRANSIT: Span = Span(1_500);
/// A jam may hold a proof up for this long. A lease that is later, or a window that stays full for longer, is taken for silent.
const PATIENCE: Span = Span::seconds(10);
/// While a full window is silent, offers go out at the rate divided by this.
const TRICKLE_DIVISOR: u64 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lines {
    /// In bytes.
    level: u64,
    drained_at: LeaseTime,
    /// The flows of the leases that take a slot, by the second in which they stop counting. None is before that of `drained_at`.
    flows: BTreeMap<u64, u64>,
    /// The sum of those.
    under_lease: u64,
    /// When the window was last half empty, or the end of a lease left room in it.
    moved_at: LeaseTime,
    pub(super) carried: Carried,
}

/// The bytes that the lines have carried, counted as [`Workload::bytes_per_second`](crate::Workload::bytes_per_second) is. They wrap around.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// The inputs and the proofs of the leases that have delivered.
    pub leased: u64,
    /// The witnesses that have been stored.
    pub uploaded: u64,
}

/// The bytes that the bucket holds at this `rate`.
pub(super) fn size(rate: u64) -> u64 {
    let depth = (rate / (RATE_FOR_EACH_SECOND / 1_000)).clamp(LEAST_DEPTH, MOST_DEPTH);
    rate.saturating_mul(depth) / 1_000
}

/// The bytes a second that leases like this one would move, if each followed the last.
pub(crate) fn flow(bytes: u64, proving: Span) -> u32 {
    (bytes.saturating_mul(1_000) / (proving + TIME_IN_TRANSIT).0).try_into().unwrap_or(u32::MAX)
}

fn second(time: LeaseTime) -> u64 {
    time.0 / 1_000
}

impl Lines {
    pub(super) fn drain(&mut self, rate: Option<u64>, now: LeaseTime) {
        let drained = |rate: u64| rate.saturating_mul((now - self.drained_at).0) / 1_000;
        self.level = rate.map_or(0, |rate| self.level.saturating_sub(drained(rate)));
        self.drained_at = now;
        while let Some(past) = self.flows.first_entry().filter(|it| *it.key() < second(now)) {
            self.under_lease -= past.remove();
        }
        if rate.is_none_or(|rate| self.under_lease <= rate / 2) {
            self.moved_at = now;
        }
    }

    fn counts(&self, terms: &Terms) -> bool {
        terms.flow > 0 && second(terms.due_at + PATIENCE) >= second(self.drained_at)
    }

    /// A lease takes a slot from now on if it `has_begun`, and otherwise no longer.
    pub(super) fn count_flow(&mut self, terms: &Terms, has_begun: bool, rate: Option<u64>) {
        if self.counts(terms) {
            let flow = u64::from(terms.flow);
            for sum in [
                self.flows.entry(second(terms.due_at + PATIENCE)).or_default(),
                &mut self.under_lease,
            ] {
                *sum = if has_begun { *sum + flow } else { *sum - flow };
            }
            if !has_begun && rate.is_none_or(|rate| self.under_lease <= rate) {
                self.moved_at = self.drained_at;
            }
        }
    }

    /// Checks the window against the terms of all the leases that take a slot.
    pub(super) fn assert_holds<'a>(&self, leases: impl Iterator<Item = &'a Terms>) {
        let flows = leases.filter(|it| self.counts(it)).map(|it| u64::from(it.flow));
        assert_eq!([flows.sum::<u64>(), self.flows.values().sum()], [self.under_lease; 2]);
    }

    /// Adds an offer's `bytes`, and gives the microseconds that they take to drain.
    pub(super) fn add(&mut self, bytes: u64, rate: Option<u64>) -> u64 {
        let Some(rate) = rate else { return 0 };
        let pause = bytes.saturating_mul(TRICKLE_DIVISOR - 1).min(size(rate));
        let pause = if self.under_lease > rate { pause } else { 0 };
        self.level = self.level.saturating_add(bytes).saturating_add(pause);
        bytes.saturating_mul(MICROSECONDS_PER_SECOND) / rate.max(1)
    }

    pub(super) fn is_full(&self, rate: Option<u64>) -> bool {
        let may_trickle = self.level == 0 && self.drained_at - self.moved_at >= PATIENCE;
        rate.is_some_and(|rate| self.level > size(rate) || self.under_lease > rate && !may_trickle)
    }

    pub(super) fn is_half_full(&self, rate: Option<u64>) -> bool {
        rate.is_some_and(|rate| self.level > size(rate) / 2 || self.under_lease > rate / 2)
    }
}
