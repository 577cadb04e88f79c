//! Paces one proof system's offers by its queue of delivered, unchecked proofs.
//!
//! This is rate-based congestion control, as in RCP (Dukkipati, 2007):
//!
//! ```text
//! rate = capacity - standing queue / (3 x dead time)
//! ```
//!
//! An offer's proof comes a whole proving time later. That is the loop's *dead time*, and a
//! controller that acts faster than its dead time oscillates. So the rate rests on a measured
//! capacity, and the queue only trims it.
//!
//! - The *standing queue* is the proofs that have waited for over a second, as in CoDel. While
//!   there is one, the checkers are *busy*. A burst that drains sooner limits nothing.
//! - The *capacity* is throughput over the share of time spent busy, by the utilization law. It is
//!   unknown, and no limit, until the checkers have been busy. Once they are not, it grows slowly
//!   and then fast, as CUBIC's window does, and is no limit again after five dead times.
//! - While a queue stands and no verdict comes, the checkers are *out*. Only probes go out then.

use std::collections::BTreeMap;

use coppice_proof::scale;
use coppice_scheduler::Offerable;
use serde::{Deserialize, Serialize};

use super::average::Average;
use super::token_bucket::{Rate, TokenBucket};
use crate::{LeaseTime, Rules, Span};

/// A proof that has waited this long, besides twice the time of its own check, is in a standing queue.
const STANDING_WAIT: Span = Span::seconds(1);
/// So many proofs are no queue. They may be a poisoner's, or have lost a copy.
const HARMLESS_LENGTH: u64 = 16;
/// In how many dead times a standing queue is drained. The loop is stable above 2/π.
const DRAIN_TIME: u64 = 3;
/// After how many dead times with no standing queue the capacity is forgotten.
const CAPACITY_LIFETIME: u64 = 5;
/// The unit of the decaying sums, which keeps their rounding errors small.
const ONE: u64 = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CheckQueue {
    /// How many proofs were delivered at each time. Those that were overtaken are left out.
    waiting: BTreeMap<LeaseTime, u64>,
    progress: CheckProgress,
    /// From a leaf's offer to its delivery, and the declared time of one check.
    proving_time: Average,
    check_time: Average,
    /// Sums that decay over `slash_delay`: of verdicts, of milliseconds, and of busy milliseconds.
    verdicts: u64,
    time: u64,
    busy_time: u64,
    /// The capacity as of the last time that the checkers were busy, and that time.
    measured: Option<(Rate, LeaseTime)>,
    bucket: TokenBucket,
}

/// How far a proof system's checkers have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckProgress {
    /// The latest delivery that has had a verdict.
    checked_up_to: LeaseTime,
    last_verdict_at: LeaseTime,
}

impl CheckProgress {
    /// Whether a proof that was delivered at least `reordering` after this one has had a verdict.
    /// Queues are served in order, so this one is then lost, as a packet is in TCP's RACK.
    pub(crate) fn has_overtaken(self, delivered_at: LeaseTime, reordering: Span) -> bool {
        self.checked_up_to >= delivered_at + reordering
    }

    /// Whether no verdict has come for `timeout`.
    pub(crate) fn has_stopped(self, now: LeaseTime, timeout: Span) -> bool {
        now >= self.last_verdict_at + timeout
    }
}

impl CheckQueue {
    pub(super) fn new() -> CheckQueue {
        CheckQueue {
            waiting: BTreeMap::new(),
            progress: CheckProgress::default(),
            proving_time: Average::default(),
            check_time: Average::default(),
            verdicts: 0,
            time: 0,
            busy_time: 0,
            measured: None,
            bucket: TokenBucket::UNLIMITED,
        }
    }

    pub(super) fn progress(&self) -> CheckProgress {
        self.progress
    }

    pub(super) fn offerable(&self) -> Offerable {
        self.bucket.offerable()
    }

    pub(super) fn note_offer(&mut self) {
        self.bucket.take();
    }

    /// A lease has ended with no proof. Its token is returned, so stallers idle no checker.
    pub(super) fn note_no_proof(&mut self) {
        self.bucket.give_back();
    }

    /// Takes a sample of the two times. Only a leaf has a `proving_time`: merges are quicker, and
    /// while they alone go out the loop would seem to be quicker than it is.
    pub(super) fn note_times(&mut self, proving_time: Option<Span>, check_time: Span) {
        proving_time.into_iter().for_each(|time| self.proving_time.add(time));
        self.check_time.add(check_time);
    }

    pub(super) fn push(&mut self, delivered_at: LeaseTime) {
        *self.waiting.entry(delivered_at).or_default() += 1;
    }

    pub(super) fn remove(&mut self, delivered_at: LeaseTime) {
        match self.waiting.get_mut(&delivered_at) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.waiting.remove(&delivered_at),
        }
    }

    pub(super) fn note_verdict(&mut self, delivered_at: LeaseTime, now: LeaseTime) {
        self.verdicts = self.verdicts.saturating_add(ONE);
        let checked_up_to = self.progress.checked_up_to.max(delivered_at);
        self.progress = CheckProgress { checked_up_to, last_verdict_at: now };
    }

    /// Sets the rate, once lease time has moved by `elapsed`.
    pub(super) fn tick(&mut self, elapsed: Span, now: LeaseTime, rules: &Rules) {
        let timeout = rules.check_timeout();
        let dead_time = self.proving_time.mean().max(timeout);
        let standing = self.standing_queue(now, timeout);
        let is_busy = standing > HARMLESS_LENGTH;
        let probes = Rate::of(1, timeout);
        if is_busy && self.progress.has_stopped(now, timeout) {
            return self.bucket.refill(elapsed, probes, rules.offer_burst());
        }

        let step = elapsed.0.saturating_mul(ONE);
        self.time = self.time.saturating_add(step);
        self.busy_time = self.busy_time.saturating_add(if is_busy { step } else { 0 });
        let mut capacity = self.capacity(now, dead_time);
        if is_busy {
            let [throughput, while_busy] =
                [self.time, self.busy_time].map(|time| Rate::of(self.verdicts, Span(time)));
            capacity = capacity.min(while_busy).max(throughput);
            self.measured = Some((capacity, now));
        }
        for sum in [&mut self.verdicts, &mut self.time, &mut self.busy_time] {
            *sum = scale(*sum, (timeout - elapsed).0, timeout.0);
        }
        let drain = Rate::of(standing, dead_time.scaled(DRAIN_TIME, 1));
        let rate = Rate(capacity.0.saturating_sub(drain.0)).max(probes);
        self.bucket.refill(elapsed, rate, rules.offer_burst());
    }

    fn standing_queue(&mut self, now: LeaseTime, reordering: Span) -> u64 {
        while let Some(oldest) = self.waiting.first_entry()
            && self.progress.has_overtaken(*oldest.key(), reordering)
        {
            oldest.remove();
        }
        let wait = STANDING_WAIT + self.check_time.mean().scaled(2, 1);
        self.waiting.range(..now.before(wait)).map(|(_, count)| count).sum()
    }

    /// `measured / (1 - (age / lifetime)^2)`: 4% more after one dead time, and 19% after two.
    fn capacity(&self, now: LeaseTime, dead_time: Span) -> Rate {
        let lifetime = dead_time.scaled(CAPACITY_LIFETIME, 1);
        let Some((Rate(measured), at)) = self.measured.filter(|&(_, at)| now - at < lifetime)
        else {
            return Rate::UNLIMITED;
        };
        let age = scale(ONE, (now - at).0, lifetime.0);
        Rate(scale(measured, ONE * ONE, ONE * ONE - age * age))
    }
}
