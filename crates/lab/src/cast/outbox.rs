//! What an operator sends next.

use std::collections::{BTreeSet, VecDeque};
use std::iter::repeat_n;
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

/// An operator's rule, without I/O. Its batches are answered in order, as numbers allow no gap.
///
/// Without an answer nothing changes, so the same batch is sent again and its window keeps
/// running. A refused batch takes the place of the next one sealed, under the same number and so
/// with the same transactions. A batch that is failing is abandoned with those after it, and as
/// many sound ones are sealed at once. If its own replacement is failing too, it is left open, since
/// a third would be the same again.
#[derive(Clone)]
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
    /// How many of the rollup's own seals are used. Nothing once it has stopped sealing.
    seals_used: Option<u32>,
}

impl Outbox {
    /// The outbox of `rollup` before its first seal, whose batch will be called `first`.
    pub fn new(rollup: &Rollup, first: BatchId) -> Self {
        let (chain, failing, replaced, replacements) = Default::default();
        let (rollup, first_fresh, seals_used) = (rollup.clone(), first.sequence, Some(0));
        Self {
            rollup,
            next: first,
            first_fresh,
            chain,
            failing,
            replaced,
            replacements,
            seals_used,
        }
    }

    /// What to submit until it is answered, or `None` when the rollup has sealed its last.
    pub(crate) fn pending(&self) -> Option<Submission> {
        self.upcoming().next()
    }

    /// The pending submission, and those that follow for as long as each is accepted.
    pub(crate) fn upcoming(&self) -> impl Iterator<Item = Submission> + Send {
        let seals = self.seals_used.into_iter().flat_map(|used| self.rollup.seals_from(used));
        let seals = self.replacements.iter().copied().chain(seals);
        (self.next.sequence.0..).map(Sequence).zip(seals).map(|(sequence, sealed)| {
            let poison = self.rollup.poison_in(sequence).filter(|_| sequence >= self.first_fresh);
            Submission { batch: BatchId { sequence, ..self.next }, sealed, poison }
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
        self.seals_used = None;
    }

    fn use_seal(&mut self) {
        if self.replacements.pop_front().is_none() {
            self.seals_used = self.seals_used.map(|used| used + 1);
        }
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
