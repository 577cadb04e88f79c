//! How an operator gives each leaf of a stand-in batch its own work, and its witness.
//!
//! A real proof system finds a leaf's work by running its transactions. The stand-in runs nothing,
//! so the operator declares the work in a system transaction at the start of the batch, as an OP
//! Stack sequencer starts each block with one. The work is then a function of the batch's bytes:
//! the operator's signature covers it, and whoever has the transactions can check the final proof.
//! The witnesses are named in the same way. With both, the two come first in either order.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Blob, CheckError, Depth, InvalidTransactions, Transactions, Work};

/// A kind of system transaction: its prefix, and then a postcard list with an item for each leaf.
struct Kind {
    prefix: &'static [u8],
    declares: &'static str,
}

/// Each item is a number of milliseconds.
const WORK: Kind = Kind { prefix: b"coppice stand-in leaf work\0", declares: "work" };
/// Each item is the byte 0, or the byte 1, a digest and a size.
const WITNESSES: Kind = Kind { prefix: b"coppice stand-in witnesses\0", declares: "witnesses" };

impl Transactions {
    /// These transactions after one more, which gives a stand-in batch's `leaves` their work, from
    /// the left. Submit the result, and check the final proof against it too.
    pub fn with_leaf_work(&self, leaves: &[Work]) -> Result<Self, InvalidTransactions> {
        WORK.prepend(leaves, self)
    }

    /// The same for the witness of each of a stand-in batch's `leaves`.
    pub fn with_witnesses(&self, leaves: &[Option<Blob>]) -> Result<Self, InvalidTransactions> {
        WITNESSES.prepend(leaves, self)
    }
}

/// The work that a batch declares for the leaves of a tree of `depth`, if it does.
pub(super) fn declared_leaf_work(
    transactions: &Transactions,
    depth: Depth,
) -> Result<Option<Vec<Work>>, CheckError> {
    WORK.read(transactions, depth)
}

/// The witness of each leaf of a tree of `depth`.
pub(super) fn declared_witnesses(
    transactions: &Transactions,
    depth: Depth,
) -> Result<Vec<Option<Blob>>, CheckError> {
    Ok(WITNESSES.read(transactions, depth)?.unwrap_or_else(|| vec![None; depth.leaves().into()]))
}

impl Kind {
    fn prepend(
        &self,
        leaves: &[impl Serialize],
        transactions: &Transactions,
    ) -> Result<Transactions, InvalidTransactions> {
        let declaration = postcard::to_extend(leaves, self.prefix.to_vec());
        let declaration = declaration.expect("a list of integers and digests has an encoding");
        Transactions::new([&declaration[..]].into_iter().chain(transactions.iter()))
    }

    fn read<T: DeserializeOwned>(
        &self,
        transactions: &Transactions,
        depth: Depth,
    ) -> Result<Option<Vec<T>>, CheckError> {
        let kinds = [WORK, WITNESSES];
        let is_system = |it: &&[u8]| kinds.iter().any(|kind| it.starts_with(kind.prefix));
        let mut leading = transactions.iter().take(kinds.len()).take_while(is_system);
        let Some(list) = leading.find_map(|it| it.strip_prefix(self.prefix)) else {
            return Ok(None);
        };
        let leaves = usize::from(depth.leaves());
        // The count is compared first, so that a long list is never decoded.
        let count = postcard::take_from_bytes::<usize>(list).map(|(count, _)| count);
        match (count == Ok(leaves)).then(|| postcard::take_from_bytes(list)) {
            Some(Ok((items, []))) => Ok(Some(items)),
            _ => Err(CheckError::Rejected(format!(
                "the batch must declare the {} of exactly {leaves} leaves",
                self.declares
            ))),
        }
    }
}
