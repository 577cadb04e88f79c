//! Which batch an operator means by a number. After an abandon the network gives that number to another.

use std::collections::BTreeMap;

use coppice_proof::{BatchId, Epoch, Sequence, Tree};

/// So many batches are remembered: the largest backlog under the default rules. The oldest goes first.
const MOST_KEPT: usize = 10_000;

#[derive(Debug)]
pub(crate) struct OwnBatches {
    /// The batches before this one were there when the operator opened the rollup, and it has not abandoned them.
    inherited_until: BatchId,
    /// Those that it has submitted and not abandoned, each with any tree that it chose.
    submitted: BTreeMap<Sequence, (Epoch, Option<Tree>)>,
}

/// The epoch of the batch that an operator means.
pub(crate) enum Meant {
    Exactly(Epoch),
    /// The latest in which a batch got the number, up to this one.
    AsOf(Epoch),
    /// It knows of no batch with the number.
    Any,
}

impl OwnBatches {
    pub(crate) fn before(next: BatchId) -> Self {
        Self { inherited_until: next, submitted: BTreeMap::new() }
    }

    pub(crate) fn add(&mut self, batch: BatchId, tree: Option<Tree>) {
        self.submitted.insert(batch.sequence, (batch.epoch, tree));
        if self.submitted.len() > MOST_KEPT {
            self.submitted.pop_first();
        }
    }

    pub(crate) fn abandon(&mut self, from: Sequence) {
        self.submitted.split_off(&from);
        self.inherited_until.sequence = self.inherited_until.sequence.min(from);
    }

    pub(crate) fn tree(&self, sequence: Sequence) -> Option<Tree> {
        self.submitted.get(&sequence)?.1
    }

    pub(crate) fn meant_by(&self, sequence: Sequence) -> Meant {
        match (self.submitted.get(&sequence), self.inherited_until) {
            (Some(&(epoch, _)), _) => Meant::Exactly(epoch),
            (None, until) if sequence >= until.sequence => Meant::Any,
            (None, until) if until.epoch.is_first() => Meant::Exactly(until.epoch),
            (None, until) => Meant::AsOf(until.epoch),
        }
    }
}
