//! All that the market needs to know of a batch's contents.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BatchId, Digest, Position, State, Statement, Work};

/// A batch as its proof system describes it on admission.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Manifest {
    /// The state before the batch's first transaction.
    pub start: State,
    /// Every leaf, from the left. In a small batch some have no transactions.
    pub leaves: Vec<Leaf>,
    /// How many transactions the batch has.
    pub transaction_count: u32,
    /// What one leaf takes to prove.
    pub leaf_work: Work,
    /// What one merge takes to prove.
    pub merge_work: Work,
}

/// One leaf's share of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Leaf {
    /// The commitment to its transactions.
    pub transactions: Digest,
    /// The state after them, in which the next leaf starts.
    pub after: State,
    /// Where they end in the batch's encoding, and the next leaf's begin.
    pub input_end: u32,
}

impl Manifest {
    /// What leaf `index` has to prove. Panics if there is no such leaf.
    pub fn leaf_statement(&self, batch: BatchId, index: u16) -> Statement {
        let leaf = &self.leaves[usize::from(index)];
        Statement {
            job: batch.job(Position::leaf(index)),
            transactions: leaf.transactions,
            before: self.left_of(index).map_or(self.start, |left| left.after),
            after: leaf.after,
        }
    }

    /// The bytes of the batch's encoding that leaf `index` proves. Panics if there is no such leaf.
    pub fn input_range(&self, index: u16) -> Range<usize> {
        let start = self.left_of(index).map_or(0, |left| left.input_end);
        start as usize..self.leaves[usize::from(index)].input_end as usize
    }

    /// The state after the batch, in which the rollup's next batch starts.
    pub fn end(&self) -> State {
        self.leaves.last().map_or(self.start, |leaf| leaf.after)
    }

    /// Commits to every field.
    pub fn digest(&self) -> Digest {
        Digest::of_value("manifest", self)
    }

    /// What the job at `position` takes to prove.
    pub fn work(&self, position: Position) -> Work {
        if position.is_leaf() { self.leaf_work } else { self.merge_work }
    }

    fn left_of(&self, index: u16) -> Option<&Leaf> {
        index.checked_sub(1).map(|left| &self.leaves[usize::from(left)])
    }
}
