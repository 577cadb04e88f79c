//! What operators and readers know of one batch.

use std::time::Duration;

use coppice_market::{BatchChange, BatchRecord, RollupEvent};
use coppice_proof::{Position, Tree};

use crate::history::Submitted;

/// The story of one batch number in one epoch. Each time is the first at which any client knew.
#[derive(Default)]
pub(crate) struct BatchStory {
    /// The submission that its operator was told was accepted, and when it was told.
    pub(crate) accepted: Option<(Duration, Submitted)>,
    /// How many submissions under this number were refused.
    pub(crate) refusals: u64,
    /// The batch as the furthest reader last saw it.
    pub(crate) record: Option<BatchRecord>,
    pub(crate) seen_admitted: Option<Duration>,
    pub(crate) seen_late: Option<Duration>,
    pub(crate) seen_failing: Option<Duration>,
    pub(crate) seen_final: Option<Duration>,
    pub(crate) seen_abandoned: Option<Duration>,
    /// When its operator had a final proof that had passed its own check.
    pub(crate) proof_checked: Option<Duration>,
    /// A bit for each job that was rewarded, in a story that has been forgotten.
    closed: [u64; Tree::MAX.jobs().div_ceil(64)],
}

impl BatchStory {
    pub(super) fn submitted(&mut self, at: Duration, submitted: &Submitted) {
        match submitted.answer {
            Ok(_) => drop(self.accepted.get_or_insert_with(|| (at, submitted.clone()))),
            Err(_) => self.refusals += 1,
        }
    }

    pub(super) fn told(&mut self, at: Duration, event: &RollupEvent) {
        let seen = match event.change {
            BatchChange::Admitted => &mut self.seen_admitted,
            BatchChange::Late => &mut self.seen_late,
            BatchChange::Failing => &mut self.seen_failing,
            BatchChange::Objected => return,
            BatchChange::Final => &mut self.seen_final,
            BatchChange::Abandoned => &mut self.seen_abandoned,
        };
        if seen.is_none() {
            *seen = Some(at);
            self.record = Some(event.batch);
        }
    }

    pub(super) fn tree(&self) -> Option<Tree> {
        let answer = || self.accepted.as_ref()?.1.answer.as_ref().ok().map(|it| it.tree);
        self.record.map(|it| it.admission.tree).or_else(answer)
    }

    /// From the seal until a reader saw it final.
    pub(crate) fn seal_to_final(&self) -> Option<Duration> {
        let (_, submitted) = self.accepted.as_ref()?;
        Some(self.seen_final?.saturating_sub(submitted.sealed))
    }

    /// From the seal until its operator had checked its proof.
    pub(crate) fn seal_to_proof(&self) -> Option<Duration> {
        let (_, submitted) = self.accepted.as_ref()?;
        Some(self.proof_checked?.saturating_sub(submitted.sealed))
    }

    /// From the seal until a reader saw it abandoned.
    pub(crate) fn seal_to_abandoned(&self) -> Option<Duration> {
        let (_, submitted) = self.accepted.as_ref()?;
        Some(self.seen_abandoned?.saturating_sub(submitted.sealed))
    }

    /// When a reader saw it final or abandoned.
    pub(crate) fn seen_over(&self) -> Option<Duration> {
        self.seen_final.or(self.seen_abandoned)
    }

    pub(super) fn close(&mut self, job: Position) {
        if let Some(slot) = Tree::MAX.slot(job) {
            self.closed[slot / 64] |= 1 << (slot % 64);
        }
    }

    pub(super) fn is_closed(&self, job: Position) -> bool {
        Tree::MAX.slot(job).is_some_and(|slot| self.closed[slot / 64] & 1 << (slot % 64) != 0)
    }
}
