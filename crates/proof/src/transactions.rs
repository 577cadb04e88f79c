//! A batch's transactions, and how they are shared out among its leaves.

use std::{fmt, iter, ops::Range, sync::Arc};

use bytes::Bytes;

use crate::plan::even_shares;
use crate::{Digest, Plan, PlannedLeaf, Tree};

const PREFIX: usize = size_of::<u32>();
/// Stands between the transactions and their plan. No transaction is long enough to have this prefix.
const PLAN_MARKER: [u8; PREFIX] = [0xff; PREFIX];

/// Bytes that are not a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidTransactions {
    /// There is nothing to prove.
    #[error("a batch needs at least one transaction")]
    Empty,
    /// The last transaction is shorter than its prefix says.
    #[error("the batch ends in the middle of a transaction")]
    Truncated,
    /// Offsets into the batch would not fit 32 bits.
    #[error("a batch must be smaller than 4 GiB")]
    TooLarge,
    /// The plan breaks this requirement.
    #[error("a batch's plan must {0}")]
    Plan(&'static str),
}

/// One or more opaque transactions in their canonical encoding: each one's length as four
/// big-endian bytes, then the transaction. The operator's [`Plan`] may follow. Cheap to clone.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Transactions {
    encoded: Bytes,
    count: u32,
    /// The plan, and where in the encoding the transactions end.
    plan: Option<(Arc<Plan>, usize)>,
    /// Whether the first is the operator's own, and so may be taken as it reads.
    pub(crate) first_is_own: bool,
}

impl Transactions {
    /// Encodes `transactions`, in order.
    pub fn new(
        transactions: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Self, InvalidTransactions> {
        let mut encoded = Vec::new();
        for transaction in transactions {
            let transaction = transaction.as_ref();
            encoded.extend(narrow(transaction.len())?.to_be_bytes());
            encoded.extend_from_slice(transaction);
        }
        Self::decode(encoded.into())
    }

    /// Takes on bytes that are already encoded, without copying them.
    pub fn decode(encoded: Bytes) -> Result<Self, InvalidTransactions> {
        narrow(encoded.len())?;
        let (count, end) = spans(&encoded).fold((0, 0), |(count, _), span| (count + 1, span.end));
        let plan = match encoded[end..].strip_prefix(&PLAN_MARKER) {
            Some(plan) => {
                Some((Arc::new(Plan::decode(plan, count).map_err(InvalidTransactions::Plan)?), end))
            }
            None if end == encoded.len() => None,
            None => return Err(InvalidTransactions::Truncated),
        };
        if count == 0 {
            return Err(InvalidTransactions::Empty);
        }
        Ok(Self { encoded, count, plan, first_is_own: false })
    }

    /// The same for the bytes of a batch that was [sealed](Self::sealed_for), which sealing leaves as they are.
    pub fn decode_sealed(encoded: Bytes) -> Result<Self, InvalidTransactions> {
        Ok(Self { first_is_own: true, ..Self::decode(encoded)? })
    }

    /// These transactions under `plan`. The batch's digest, and so its signature, covers the plan.
    pub fn with_plan(&self, plan: Plan) -> Result<Self, InvalidTransactions> {
        let encoded = [self.without_plan().bytes(), &PLAN_MARKER[..], &plan.encode()].concat();
        Ok(Self { first_is_own: self.first_is_own, ..Self::decode(encoded.into())? })
    }

    /// The transactions alone, which are what a final proof covers.
    #[must_use]
    pub fn without_plan(&self) -> Self {
        let end = self.plan.as_ref().map_or(self.encoded.len(), |(_, end)| *end);
        Self { encoded: self.encoded.slice(..end), plan: None, ..*self }
    }

    /// The operator's plan, if the batch has one.
    pub fn plan(&self) -> Option<&Plan> {
        self.plan.as_ref().map(|(plan, _)| &**plan)
    }

    /// The tree that has a leaf for each of the plan's, if the batch has a plan.
    pub fn planned_tree(&self) -> Option<Tree> {
        Tree::new(self.plan()?.leaves.len() as u16)
    }

    /// Each leaf of the plan, with its range of the encoding. Empty if there is no plan.
    pub(crate) fn planned_leaves(&self) -> impl Iterator<Item = (&PlannedLeaf, Range<usize>)> {
        let leaves = self.plan().map_or(&[][..], |plan| &plan.leaves);
        leaves.iter().zip(self.ranges(leaves.iter().map(|leaf| leaf.transactions)))
    }

    /// The canonical encoding, with the plan if there is one.
    pub fn bytes(&self) -> &Bytes {
        &self.encoded
    }

    /// The hash of the canonical encoding.
    pub fn digest(&self) -> Digest {
        Digest::of(&self.encoded)
    }

    /// How many transactions there are.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Each transaction, in order.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        spans(&self.encoded).map(|span| &self.encoded[span])
    }

    /// Each leaf's range of the encoding, from the left. Their counts of transactions differ by one
    /// at most, so with fewer transactions than leaves some ranges are empty.
    pub fn split(&self, tree: Tree) -> impl Iterator<Item = Range<usize>> {
        self.ranges(even_shares(self.count, tree.leaves().into()))
    }

    /// The consecutive ranges of the encoding that hold so many transactions each.
    fn ranges(&self, shares: impl Iterator<Item = u32>) -> impl Iterator<Item = Range<usize>> {
        let mut spans = spans(&self.encoded);
        let mut end = 0;
        shares.map(move |share| {
            let start = end;
            end = spans.by_ref().take(share as usize).last().map_or(start, |span| span.end);
            start..end
        })
    }
}

impl fmt::Debug for Transactions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} transactions in {} bytes", self.count, self.encoded.len())
    }
}

fn narrow(length: usize) -> Result<u32, InvalidTransactions> {
    u32::try_from(length).map_err(|_| InvalidTransactions::TooLarge)
}

/// Where each whole transaction lies in `encoded`, without its prefix.
fn spans(encoded: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut offset = 0;
    iter::from_fn(move || {
        let (prefix, rest) = encoded[offset..].split_first_chunk()?;
        let transaction = rest.get(..u32::from_be_bytes(*prefix) as usize)?;
        let start = offset + PREFIX;
        offset = start + transaction.len();
        Some(start..offset)
    })
}
