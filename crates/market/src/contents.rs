//! What a batch's bytes say of its price, for a coordinator that has not read them.

use coppice_proof::{Transactions, Work};

use crate::LeafPlans;

/// Far more than any leaf may have. At six bytes each, the largest tree's fit in a short message.
const MOST_STATED_WORK: Work = Work(1 << 41);

/// An operator's own word on its batch. It decides only what a draft is told.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BatchContents {
    /// Whether it gives the stand-in's leaves their own work, in place of the registered work.
    pub declares_work: bool,
    /// That work, from the left. A leaf that is left out has none.
    pub leaves: Vec<Work>,
    /// The size of its witnesses.
    pub witness_bytes: u64,
}

impl BatchContents {
    /// No batch costs less than one with these.
    pub(crate) const LEAST: Self =
        Self { declares_work: true, leaves: Vec::new(), witness_bytes: 0 };

    /// Those of `transactions`, as they are submitted.
    pub fn of(transactions: &Transactions) -> Self {
        let declared = transactions.leaf_work();
        Self {
            declares_work: declared.is_some(),
            leaves: declared.into_iter().flatten().map(|it| it.min(MOST_STATED_WORK)).collect(),
            witness_bytes: LeafPlans::of(transactions.plan()).witness_bytes(),
        }
    }
}
