//! What an operator sends next.

use std::collections::{BTreeSet, VecDeque};
use std::iter::{Peekable, repeat_n};
use std::time::Duration;

use coppice_market::{Abandon, AbandonReceipt};
use coppice_proof::{BatchId, Sequence};

use super::Rollup;

/// A sealed batch under the name that it is to be sent with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Submission {
    /// The rollup's next unused number, in its present epoch.
    pub batch: BatchId,
    /// When the batch is sealed and its window starts. It may lie ahead: wait for it.
    pub sealed: Duration,
    /// The index of the transaction that poisons it, if one does.
    pub poison: Option<u32>,
}

/// An operator's rule, without I/O. It has one request out at a time, as numbers allow no gap.
///
/// Without an answer nothing changes, so the same batch is sent again and its window keeps
/// running. A refused batch takes the place of the next one sealed, under the same number and so
/// with the same transactions. A batch that is failing is abandoned with those after it, and as
/// many sound ones are sealed at once. If its own replacement is failing too, it is left open, since
/// a third would be the same again.
pub struct Outbox {
    rollup: Rollup,
    next: BatchId,
    /// The first number that no batch has had. A batch under an earlier one is a sound replacement.
    first_fresh: Sequence,
    /// The batches that were accepted, and have not been abandoned.
    chain: Vec<BatchId>,
    /// Those said to be failing. The news may come before the answer to the submission.
    failing: BTreeSet<BatchId>,
    /// The numbers that have been abandoned for failing.
    replaced: BTreeSet<Sequence>,
    /// The seal times of replacements, which go first.
    replacements: VecDeque<Duration>,
    seals: Peekable<Box<dyn Iterator<Item = Duration> + Send>>,
}

impl Outbox {
    /// The outbox of `rollup` before its first seal, whose batch will be called `first`.
    pub fn new(rollup: &Rollup, first: BatchId) -> Self {
        let seals: Box<dyn Iterator<Item = Duration> + Send> = Box::new(rollup.seals());
        let (chain, failing, replaced, replacements) = Default::default();
        let (rollup, first_fresh, seals) = (rollup.clone(), first.sequence, seals.peekable());
        Self { rollup, next: first, first_fresh, chain, failing, replaced, replacements, seals }
    }

    /// What to submit until it is answered, or `None` when the rollup has sealed its last.
    pub(crate) fn pending(&mut self) -> Option<Submission> {
        let (&sealed, batch) = (self.replacements.front().or(self.seals.peek())?, self.next);
        let poison = self.rollup.poison_in(batch.sequence);
        Some(Submission {
            batch,
            sealed,
            poison: poison.filter(|_| batch.sequence >= self.first_fresh),
        })
    }

    /// The pending submission was accepted.
    pub fn accepted(&mut self) {
        self.use_seal();
        self.chain.push(self.next);
        self.next.sequence = self.next.sequence.next();
        self.first_fresh = self.first_fresh.max(self.next.sequence);
    }

    /// The pending submission was refused.
    pub fn refused(&mut self) {
        self.use_seal();
    }

    /// The rollup seals no further batch.
    pub(crate) fn stop_sealing(&mut self) {
        let none: Box<dyn Iterator<Item = Duration> + Send> = Box::new(std::iter::empty());
        self.seals = none.peekable();
    }

    fn use_seal(&mut self) {
        self.replacements.pop_front().or_else(|| self.seals.next());
    }

    /// A reader was told that one of the batch's jobs is failing everywhere.
    pub(crate) fn told_failing(&mut self, batch: BatchId) {
        if !self.replaced.contains(&batch.sequence) {
            self.failing.insert(batch);
        }
    }

    /// What to send ahead of any submission that has not been sent yet.
    pub(crate) fn pending_abandon(&self) -> Option<Abandon> {
        let first = self.failing.iter().find(|batch| self.chain.binary_search(batch).is_ok())?;
        Some(Abandon {
            rollup: first.rollup,
            from: first.sequence,
            epoch: self.next.epoch,
            data: None,
        })
    }

    /// The `request` was answered at `now`. Without a receipt, its batch became final first.
    pub(crate) fn abandon_answered(
        &mut self,
        request: Abandon,
        receipt: Option<&AbandonReceipt>,
        now: Duration,
    ) {
        self.failing.retain(|batch| batch.sequence != request.from);
        if let Some(receipt) = receipt {
            self.replaced.insert(request.from);
            self.chain.retain(|batch| batch.sequence < request.from);
            self.replacements.extend(repeat_n(now, receipt.count as usize));
            self.next = receipt.next;
        }
    }

    /// How many of its batches have been accepted, and not abandoned.
    pub(crate) fn batches_kept(&self) -> u64 {
        self.chain.len() as u64
    }
}
