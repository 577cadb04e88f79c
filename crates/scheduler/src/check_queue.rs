//! Proofs that a majority of the coordinators has received, and has yet to check.
//!
//! To race such a job only makes the queue longer. But the proof may be junk, or may kill its
//! checkers, so the job cannot wait for ever, and no fixed timeout fits every length of queue.
//! A queue is served about in order. So, as in TCP's RACK, a proof counts as lost once a much
//! later one has had its verdict, or once verdicts have stopped.

use coppice_proof::{LeaseTime, Span};
use serde::{Deserialize, Serialize};

/// For how long verdicts may pause, and how far they may be out of order. Each worker has a queue of its own.
pub(crate) const REORDERING_WINDOW: Span = Span::seconds(2);

/// Where an attempt's proof is. It only moves down this list, so a lease holds off a race once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Delivery {
    Awaited,
    /// A majority has had it since this time.
    Queued(LeaseTime),
    Withdrawn,
}

impl Delivery {
    pub(crate) fn queue(&mut self, received_at: LeaseTime) {
        if *self == Delivery::Awaited {
            *self = Delivery::Queued(received_at);
        }
    }
}

/// How far one proof system's checks have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CheckQueue {
    last_verdict_at: LeaseTime,
    /// The latest arrival of any proof that has had its verdict. It is at most `last_verdict_at`.
    checked_until: LeaseTime,
}

impl CheckQueue {
    pub(crate) fn note_verdict(&mut self, received_at: LeaseTime, now: LeaseTime) {
        self.last_verdict_at = now;
        self.checked_until = self.checked_until.max(received_at.min(now));
    }

    /// Whether the `delivery` is only waiting for its turn.
    pub(crate) fn is_waiting(&self, delivery: Delivery, now: LeaseTime) -> bool {
        let Delivery::Queued(received_at) = delivery else { return false };
        now < self.last_verdict_at + REORDERING_WINDOW
            && self.checked_until < received_at + REORDERING_WINDOW
    }
}
