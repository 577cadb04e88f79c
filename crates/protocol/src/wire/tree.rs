//! How a batch's tree travels: as a depth, which is all that release 0.1.0 knows, or as a number of leaves.

use coppice_market::{Admission, QuoteQuery};
use coppice_proof::{Depth, InvalidTree, Tree};

use super::macros::{convert, required};
use super::{Malformed, Wire, field, present};
use crate::proto;

/// The tree that a request has chosen, as a depth or else as a number of leaves.
pub(super) fn choice_to_wire(tree: Option<Tree>) -> (Option<u32>, Option<u32>) {
    match tree {
        Some(tree) if tree.is_uneven() => (None, Some(tree.leaves().into())),
        _ => (tree.map(Tree::depth).to_wire(), None),
    }
}

pub(super) fn choice_from_wire(
    depth: Option<u32>,
    leaves: Option<u32>,
) -> Result<Option<Tree>, Malformed> {
    let depth: Option<Depth> = field("depth", depth)?;
    match (depth, leaves) {
        (Some(_), Some(_)) => Err(Malformed::new("give a depth or a number of leaves, not both")),
        (None, Some(leaves)) => tree_of(leaves).map(Some),
        (depth, None) => Ok(depth.map(Depth::tree)),
    }
}

fn tree_of(leaves: u32) -> Result<Tree, Malformed> {
    leaves.try_into().ok().and_then(Tree::new).ok_or_else(|| Malformed::new(InvalidTree))
}

convert!(
    Admission as proto::Admission,
    |Admission {
         batch,
         admitted_at,
         deadline,
         fee,
         handling_fee,
         start,
         end,
         rewind,
         depth,
         tree,
     }| {
        proto::Admission {
            batch: batch.to_wire(),
            admitted_at: admitted_at.to_wire(),
            deadline: deadline.to_wire(),
            fee: fee.to_wire(),
            handling_fee: handling_fee.to_wire(),
            start: start.to_wire(),
            end: end.to_wire(),
            rewind: rewind.to_wire(),
            depth: depth.to_wire(),
            leaves: tree.leaves().into(),
        }
    },
    |wire| {
        let depth: Depth = field("depth", wire.depth)?;
        Ok(Admission {
            batch: field("batch", wire.batch)?,
            admitted_at: field("admitted_at", wire.admitted_at)?,
            deadline: field("deadline", wire.deadline)?,
            fee: field("fee", wire.fee)?,
            handling_fee: field("handling_fee", wire.handling_fee)?,
            start: field("start", wire.start)?,
            end: field("end", wire.end)?,
            rewind: field("rewind", wire.rewind)?,
            depth,
            tree: if wire.leaves == 0 { depth.tree() } else { tree_of(wire.leaves)? },
        })
    }
);
required!(Admission as proto::Admission);

convert!(
    QuoteQuery as proto::QuoteQuery,
    |QuoteQuery {
         rollup,
         data_bytes,
         witness_bytes,
         sealed_at,
         tree,
         leaves,
         leaf_work,
         merge_work,
         start,
         rewind,
         max_fee,
         exact_start,
     }| {
        let (depth, leaf_count) = choice_to_wire(tree);
        proto::QuoteQuery {
            rollup: rollup.to_wire(),
            data_bytes: data_bytes.to_wire(),
            witness_bytes,
            sealed_at: sealed_at.to_wire(),
            leaves: leaves.to_wire(),
            leaf_work: leaf_work.to_wire(),
            merge_work: merge_work.to_wire(),
            start: start.to_wire(),
            rewind: rewind.to_wire(),
            max_fee: max_fee.to_wire(),
            exact_start,
            depth,
            leaf_count,
        }
    },
    |wire| Ok(QuoteQuery {
        rollup: field("rollup", wire.rollup)?,
        data_bytes: field("data_bytes", wire.data_bytes)?,
        witness_bytes: wire.witness_bytes,
        sealed_at: field("sealed_at", wire.sealed_at)?,
        leaves: field("leaves", wire.leaves)?,
        leaf_work: field("leaf_work", wire.leaf_work)?,
        merge_work: field("merge_work", wire.merge_work)?,
        tree: choice_from_wire(wire.depth, wire.leaf_count)?,
        start: field("start", wire.start)?,
        rewind: field("rewind", wire.rewind)?,
        max_fee: field("max_fee", wire.max_fee)?,
        exact_start: wire.exact_start,
    })
);
