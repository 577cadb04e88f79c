//! How an operator gives each leaf of a stand-in batch its own work.
//!
//! A real proof system finds a leaf's work by running its transactions. The stand-in runs nothing,
//! so the operator declares the work in a system transaction at the start of the batch, as an OP
//! Stack sequencer starts each block with one. The work is then a function of the batch's bytes:
//! the operator's signature covers it, and whoever has the transactions can check the final proof.

use crate::{CheckError, InvalidTransactions, Plan, SystemName, Transactions, Tree, Work};

/// What a declaration starts with. A postcard list of each leaf's work in milliseconds follows.
const PREFIX: &[u8] = b"coppice stand-in leaf work\0";

impl Transactions {
    /// These transactions after one more, which gives a stand-in batch's `leaves` their work, from
    /// the left. Submit the result, and check the final proof against it too.
    pub fn with_leaf_work(&self, leaves: &[Work]) -> Result<Self, InvalidTransactions> {
        let declaration = postcard::to_extend(leaves, PREFIX.to_vec());
        let declaration = declaration.expect("a list of integers has an encoding");
        self.after(&declaration)
    }

    /// The work that the first declares for a stand-in batch's leaves, if it is a sound declaration.
    pub fn leaf_work(&self) -> Option<Vec<Work>> {
        let (count, _) =
            postcard::take_from_bytes(self.iter().next()?.strip_prefix(PREFIX)?).ok()?;
        declared_leaf_work(self, Tree::new(count)?).ok()?
    }

    /// Whether the first that is not empty reads as a declaration, though the operator made none.
    pub fn has_stray_declaration(&self) -> bool {
        let first = self.iter().find(|it| !it.is_empty());
        !self.first_is_own && first.is_some_and(|it| it.starts_with(PREFIX))
    }

    /// The batch that these transactions make for `system`, as it is submitted and checked.
    ///
    /// A declaration sets the fee, and a rollup's user can send any bytes. So a stray one gets an
    /// empty transaction before it, and declares nothing. It does even if there are some already,
    /// so that no two lists make one batch.
    pub fn sealed_for(&self, system: SystemName) -> Result<Self, InvalidTransactions> {
        let is_stray = system.is_stand_in() && self.has_stray_declaration();
        if is_stray { self.after(&[]) } else { Ok(self.clone()) }
    }

    fn after(&self, first: &[u8]) -> Result<Self, InvalidTransactions> {
        let mut batch = Self::new([first].into_iter().chain(self.iter()))?;
        batch.first_is_own = true;
        let Some(plan) = self.plan() else { return Ok(batch) };
        batch.with_plan(Plan::even(batch.count(), plan.leaves.iter().map(|leaf| leaf.witness)))
    }
}

/// The work that a batch declares for the leaves of its `tree`, if it has a declaration.
pub(super) fn declared_leaf_work(
    transactions: &Transactions,
    tree: Tree,
) -> Result<Option<Vec<Work>>, CheckError> {
    let Some(list) = transactions.iter().next().and_then(|first| first.strip_prefix(PREFIX)) else {
        return Ok(None);
    };
    let leaves = usize::from(tree.leaves());
    // The count is compared first, so that a long list is never decoded.
    let count = postcard::take_from_bytes::<usize>(list).map(|(count, _)| count);
    match (count == Ok(leaves)).then(|| postcard::take_from_bytes(list)) {
        Some(Ok((work, []))) => Ok(Some(work)),
        _ => Err(CheckError::Rejected(format!(
            "the first transaction must declare the work of exactly {leaves} leaves"
        ))),
    }
}
