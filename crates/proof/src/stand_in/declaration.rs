//! How an operator gives each leaf of a stand-in batch its own work.
//!
//! A real proof system finds a leaf's work by running its transactions. The stand-in runs nothing,
//! so the operator declares the work in a system transaction at the start of the batch, as an OP
//! Stack sequencer starts each block with one. The work is then a function of the batch's bytes:
//! the operator's signature covers it, and whoever has the transactions can check the final proof.

use crate::{CheckError, Depth, InvalidTransactions, Transactions, Work};

/// What a declaration starts with. A postcard list of each leaf's work in milliseconds follows.
const PREFIX: &[u8] = b"coppice stand-in leaf work\0";

impl Transactions {
    /// These transactions after one more, which gives a stand-in batch's `leaves` their work, from
    /// the left. Submit the result, and check the final proof against it too.
    pub fn with_leaf_work(&self, leaves: &[Work]) -> Result<Self, InvalidTransactions> {
        let declaration = postcard::to_extend(leaves, PREFIX.to_vec());
        let declaration = declaration.expect("a list of integers has an encoding");
        Self::new([&declaration[..]].into_iter().chain(self.iter()))
    }
}

/// The work that a batch declares for the leaves of a tree of `depth`, if it has a declaration.
pub(super) fn declared_leaf_work(
    transactions: &Transactions,
    depth: Depth,
) -> Result<Option<Vec<Work>>, CheckError> {
    let Some(list) = transactions.iter().next().and_then(|first| first.strip_prefix(PREFIX)) else {
        return Ok(None);
    };
    let leaves = usize::from(depth.leaves());
    // The count is compared first, so that a long list is never decoded.
    let count = postcard::take_from_bytes::<usize>(list).map(|(count, _)| count);
    match (count == Ok(leaves)).then(|| postcard::take_from_bytes(list)) {
        Some(Ok((work, []))) => Ok(Some(work)),
        _ => Err(CheckError::Rejected(format!(
            "the first transaction must declare the work of exactly {leaves} leaves"
        ))),
    }
}
