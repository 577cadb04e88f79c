//! The merge program. It belongs to the backend, and is the same for every rollup.

use crate::claim::Domain;
use crate::{Claim, Hash};

/// Why two claims are not the children of one merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// They name different verifying keys.
    Keys,
    /// They belong to different batches.
    Batch,
    /// They are swapped, equal, apart, or on different levels.
    Position,
    /// The right child does not start in the state in which the left child ends.
    State,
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
    if left.level != right.level || !left.index.is_multiple_of(2) || right.index != left.index | 1 {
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

/// The whole of the merge program's `main`. Its inputs are the left claim, the right claim and the
/// prover's address, and then whatever the zkVM needs to verify the left and the right proof.
#[cfg(target_os = "zkvm")]
pub fn run_merge() {
    use crate::vm;

    let (left, right) = (vm::read_claim(), vm::read_claim());
    let prover = vm::read().try_into().expect("an address has 20 bytes");
    let claim = merge_claim(&left, &right, prover).expect("these are not one merge's children");
    for child in [left, right] {
        vm::verify(&child.keys.vm, &child.program_key(), &child.output());
    }
    vm::publish(&claim.output());
}
