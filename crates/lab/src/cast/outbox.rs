//! What an operator sends next.

use std::iter::Peekable;
use std::time::Duration;

use coppice_proof::Sequence;

use super::Rollup;

/// A sealed batch under the number that it is to be sent with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission {
    /// The rollup's next unused number.
    pub sequence: Sequence,
    /// When the batch is sealed and its window starts. It may lie ahead: wait for it.
    pub sealed: Duration,
}

/// An operator's rule, without I/O. It has one submission out at a time, as numbers allow no gap.
///
/// Without an answer nothing changes, so the same batch is sent again and its window keeps
/// running. A refused batch takes the place of the next one sealed, under the same number and so
/// with the same transactions.
pub struct Outbox {
    sequence: Sequence,
    seals: Peekable<Box<dyn Iterator<Item = Duration> + Send>>,
}

impl Outbox {
    /// The outbox of `rollup`, before its first seal.
    pub fn new(rollup: &Rollup) -> Self {
        let seals: Box<dyn Iterator<Item = Duration> + Send> = Box::new(rollup.seals());
        Self { sequence: Sequence(0), seals: seals.peekable() }
    }

    /// What to send until it is answered, or `None` when the rollup has sealed its last.
    pub(crate) fn pending(&mut self) -> Option<Submission> {
        self.seals.peek().map(|&sealed| Submission { sequence: self.sequence, sealed })
    }

    /// The pending submission was accepted.
    pub fn accepted(&mut self) {
        self.seals.next();
        self.sequence = self.sequence.next();
    }

    /// The pending submission was refused.
    pub fn refused(&mut self) {
        self.seals.next();
    }

    /// How many of its batches have been accepted.
    pub(crate) fn batches_accepted(&self) -> u64 {
        self.sequence.0
    }
}
