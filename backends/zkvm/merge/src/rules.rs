//! How the claim of a merge follows from the claims of its children.

use crate::claim::Domain;
use crate::{Claim, Hash};

/// Why two claims are not the children of one merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// They name different verifying keys.
    Keys,
    /// They belong to different batches.
    Batch,
    /// They are not the left and the right child of one merge.
    Position,
    /// The right child does not start in the state in which the left child ends.
    State,
}

/// The commitment to a leaf's transactions, each of which follows its length.
pub fn leaf_commitment(transactions: &[u8]) -> Hash {
    Domain::LeafTransactions.hash(transactions)
}

/// The commitment to the transactions below a merge.
pub fn merge_commitment(left: Hash, right: Hash) -> Hash {
    Domain::MergeTransactions.hash([left, right].as_flattened())
}

/// The claim that follows from the claims of two children. Only `prover` is free to choose.
pub fn merge_claim(left: &Claim, right: &Claim, prover: [u8; 20]) -> Result<Claim, Mismatch> {
    if left.keys != right.keys {
        return Err(Mismatch::Keys);
    }
    if left.batch != right.batch {
        return Err(Mismatch::Batch);
    }
    if !are_siblings(left, right) {
        return Err(Mismatch::Position);
    }
    if left.after != right.before {
        return Err(Mismatch::State);
    }
    Ok(Claim {
        keys: left.keys,
        batch: left.batch,
        level: left.level.checked_add(1).ok_or(Mismatch::Position)?,
        index: left.index / 2,
        transactions: merge_commitment(left.transactions, right.transactions),
        before: left.before,
        after: right.after,
        children: [left.id(), right.id()],
        prover,
    })
}

/// Whether `right` starts at the first leaf after `left`, and has the same parent.
///
/// A job with no right sibling moves up unchanged. So at the right edge of a tree the right child
/// may be on a lower level than the left child.
fn are_siblings(left: &Claim, right: &Claim) -> bool {
    let levels_below = left.level.checked_sub(right.level);
    let width = levels_below.and_then(|levels| 2_u16.checked_pow(levels.into()));
    left.index.is_multiple_of(2)
        && width.and_then(|width| width.checked_mul(left.index | 1)) == Some(right.index)
}
