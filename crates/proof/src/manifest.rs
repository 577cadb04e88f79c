//! All that the market needs to know of a batch's contents.

use std::ops::{Index, Range};

use serde::{Deserialize, Serialize};

use crate::{
    BatchId, CheckError, Digest, Mismatch, PlannedLeaf, Position, State, Statement, Transactions,
    Tree, Work,
};

/// A batch as its proof system describes it on admission.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Manifest<Leaves = Vec<Leaf>, Digests = Vec<Digest>> {
    /// The state before the batch's first transaction.
    pub start: State,
    /// Every leaf, from the left. In a small batch some have no transactions.
    pub leaves: Leaves,
    /// The commitment to each merge's transactions, in the order of [`Tree::positions`], for a
    /// system whose circuits have a hash of their own. Empty if [`Statement::merge`]'s will do.
    pub merges: Digests,
    /// The plain digest of each leaf's bytes. Empty if the leaves' commitments are just that.
    /// A backend leaves it empty, and its caller [fills it in](Manifest::with_input_digests).
    pub inputs: Digests,
    /// How many transactions the batch has.
    pub transaction_count: u32,
    /// What each merge takes to prove. Ask [`Manifest::work`].
    pub merge_work: Work,
}

/// What holds a manifest's leaves or digests. The market keeps them in pages, so that a reader of one
/// leaf checks no others.
pub trait List<T>: Index<usize, Output = T> {
    /// How many items it has.
    fn length(&self) -> usize;

    /// The item at `index`, if there is one.
    fn item(&self, index: usize) -> Option<&T> {
        (index < self.length()).then(|| &self[index])
    }
}

impl<T> List<T> for Vec<T> {
    fn length(&self) -> usize {
        self.len()
    }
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
    /// What it takes to prove. Ask [`Manifest::work`].
    pub work: Work,
}

impl Manifest {
    /// Describes a batch by its plan, without running anything. `commit` hashes one leaf's bytes,
    /// and `work` prices its budget. Each leaf starts where the one before it ends.
    pub fn from_plan(
        start: State,
        transactions: &Transactions,
        commit: impl Fn(&[u8]) -> Digest,
        work: impl Fn(&PlannedLeaf) -> Work,
        merge_work: Work,
    ) -> Result<Self, CheckError> {
        let incomplete =
            || CheckError::rejected("this proof system needs a plan with each leaf's end state");
        transactions.plan().ok_or_else(incomplete)?;
        let leaves = transactions.planned_leaves().map(|(planned, range)| {
            let (after, input_end) = (planned.after?, range.end as u32);
            let transactions = commit(&transactions.bytes()[range]);
            Some(Leaf { transactions, after, input_end, work: work(planned) })
        });
        let leaves = leaves.collect::<Option<_>>().ok_or_else(incomplete)?;
        let (merges, inputs, transaction_count) = (Vec::new(), Vec::new(), transactions.count());
        Ok(Self { start, leaves, merges, inputs, transaction_count, merge_work })
    }

    /// Whether it has the leaves and the end states that the batch's plan states, if there is a plan.
    pub fn follows_plan_of(&self, transactions: &Transactions) -> bool {
        let mut pairs = transactions.planned_leaves().zip(&self.leaves);
        transactions.plan().is_none_or(|plan| plan.leaves.len() == self.leaves.len())
            && pairs.all(|((planned, range), leaf)| {
                range.end == leaf.input_end as usize
                    && planned.after.is_none_or(|after| after == leaf.after)
            })
    }

    /// Notes the digests of its leaves' bytes, which must lie within `transactions`.
    #[must_use]
    pub fn with_input_digests(self, transactions: &Transactions) -> Self {
        let digest = |index| Digest::of(&transactions.bytes()[self.input_range(index as u16)]);
        let inputs: Vec<_> = (0..self.leaves.len()).map(digest).collect();
        let are_known = self.leaves.iter().map(|leaf| &leaf.transactions).eq(&inputs);
        Self { inputs: if are_known { Vec::new() } else { inputs }, ..self }
    }

    /// The state after the batch, in which the rollup's next batch starts.
    pub fn end(&self) -> State {
        self.leaves.last().map_or(self.start, |leaf| leaf.after)
    }

    /// Commits to every field.
    pub fn digest(&self) -> Digest {
        Digest::of_value("manifest", self)
    }

    /// The same manifest in other kinds of list.
    pub fn into_lists<Leaves: FromIterator<Leaf>, Digests: FromIterator<Digest>>(
        self,
    ) -> Manifest<Leaves, Digests> {
        let Manifest { start, leaves, merges, inputs, transaction_count, merge_work } = self;
        let (leaves, [merges, inputs]) =
            (Leaves::from_iter(leaves), [merges, inputs].map(Digests::from_iter));
        Manifest { start, leaves, merges, inputs, transaction_count, merge_work }
    }
}

impl<Leaves: List<Leaf>, Digests: List<Digest>> Manifest<Leaves, Digests> {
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

    /// What the merge of two of this batch's jobs has to prove.
    pub fn merge_statement(
        &self,
        left: &Statement,
        right: &Statement,
    ) -> Result<Statement, Mismatch> {
        let merged = Statement::merge(left, right)?;
        let transactions = self.commitment(merged.job.position).unwrap_or(merged.transactions);
        Ok(Statement { transactions, ..merged })
    }

    /// Its tree. Panics unless the manifest [fits](Manifest::fits) some tree.
    pub fn tree(&self) -> Tree {
        let tree = self.leaves.length().try_into().ok().and_then(Tree::new);
        tree.expect("the manifest fits a tree")
    }

    /// Whether it describes this `tree`.
    pub fn fits(&self, tree: Tree) -> bool {
        let leaves = usize::from(tree.leaves());
        self.leaves.length() == leaves && [0, leaves - 1].contains(&self.merges.length())
    }

    /// The bytes of the batch's encoding that leaf `index` proves. Panics if there is no such leaf.
    pub fn input_range(&self, index: u16) -> Range<usize> {
        let start = self.left_of(index).map_or(0, |left| left.input_end);
        start as usize..self.leaves[usize::from(index)].input_end as usize
    }

    /// The plain digest of those bytes. Panics if there is no such leaf.
    pub fn input_digest(&self, index: u16) -> Digest {
        let index = usize::from(index);
        self.inputs.item(index).copied().unwrap_or(self.leaves[index].transactions)
    }

    /// What the job at `position` takes to prove. Panics if there is no such leaf.
    pub fn work(&self, position: Position) -> Work {
        if position.is_leaf() {
            self.leaves[usize::from(position.index)].work
        } else {
            self.merge_work
        }
    }

    fn commitment(&self, merge: Position) -> Option<Digest> {
        let tree = Tree::new(self.leaves.length().try_into().ok()?)?;
        self.merges.item(tree.slot(merge)?.checked_sub(self.leaves.length())?).copied()
    }

    fn left_of(&self, index: u16) -> Option<&Leaf> {
        index.checked_sub(1).map(|left| &self.leaves[usize::from(left)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leaf_s_input_digest_is_of_its_bytes_whatever_the_system_commits_to() {
        let transactions = Transactions::new(["one", "two"]).unwrap();
        let (start, bytes) = (State(Digest::ZERO), transactions.bytes());
        let leaf =
            |input_end| Leaf { transactions: Digest::ZERO, after: start, input_end, work: Work(1) };
        let manifest = Manifest {
            start,
            leaves: vec![leaf(7), leaf(14)],
            merges: Vec::new(),
            inputs: Vec::new(),
            transaction_count: 2,
            merge_work: Work(1),
        };
        let manifest = manifest.with_input_digests(&transactions);
        let digests = [0, 1].map(|index| manifest.input_digest(index));
        assert_eq!(digests, [&bytes[..7], &bytes[7..]].map(Digest::of));
    }

    #[test]
    fn a_merge_takes_the_systems_own_commitment_if_there_is_one() {
        let (batch, start) = ("kestrel/0".parse().unwrap(), State(Digest::ZERO));
        let leaf = Leaf { transactions: Digest::ZERO, after: start, input_end: 0, work: Work(1) };
        let mut manifest = Manifest {
            start,
            leaves: vec![leaf; 4],
            merges: Vec::new(),
            inputs: Vec::new(),
            transaction_count: 1,
            merge_work: Work(1),
        };
        let [a, b, c, d] = [0, 1, 2, 3].map(|index| manifest.leaf_statement(batch, index));
        assert_eq!(manifest.merge_statement(&a, &b), Statement::merge(&a, &b));

        manifest.merges = vec![Digest([1; 32]), Digest([2; 32]), Digest([3; 32])];
        let left = manifest.merge_statement(&a, &b).unwrap();
        let right = manifest.merge_statement(&c, &d).unwrap();
        let root = manifest.merge_statement(&left, &right).unwrap();
        assert_eq!(manifest.merges, [left, right, root].map(|merge| merge.transactions));
        assert_eq!(manifest.merge_statement(&b, &c), Err(Mismatch::Position));

        let tree = Tree::new(4).unwrap();
        assert!(manifest.fits(tree));
        manifest.merges.pop();
        assert!(!manifest.fits(tree));
    }
}
