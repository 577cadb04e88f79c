//! A batch as the circuits see it.

use bytes::Bytes;
use coppice_proof::{
    BatchId, CheckError, Depth, Leaf, Manifest, State, Statement, Transactions, Work,
};

use crate::circuit::leaf::{self, BLOCK_BYTES, BLOCKS};
use crate::circuit::{Domain, compress, from_digest, to_digest};

/// On one core. A circuit has a fixed size, so an empty leaf takes as long as a full one.
const LEAF_WORK: Work = Work(2_500);
const MERGE_WORK: Work = Work(5_000);

pub(crate) fn check_state(state: State) -> Result<(), CheckError> {
    from_digest(state.0).map(drop).ok_or_else(not_a_state)
}

fn not_a_state() -> CheckError {
    CheckError::rejected(
        "a state must be four little-endian 64-bit words, each below 2^64 - 2^32 + 1",
    )
}

/// Rejects exactly the batches that the circuits cannot prove.
pub(crate) fn describe(
    depth: Depth,
    start: State,
    transactions: &Transactions,
) -> Result<Manifest, CheckError> {
    let mut state = from_digest(start.0).ok_or_else(not_a_state)?;
    let (mut leaves, mut commitments) = (Vec::new(), Vec::new());
    for range in transactions.split(depth.tree()) {
        let input_end = u32::try_from(range.end).expect("a batch is smaller than 4 GiB");
        let share = Share::decode(transactions.bytes().slice(range))?;
        let (commitment, after) = leaf::execute(state, &share.transactions());
        state = after;
        commitments.push(commitment);
        let (transactions, after) = (to_digest(commitment), State(to_digest(after)));
        leaves.push(Leaf { transactions, after, input_end, work: LEAF_WORK });
    }
    // Listed level by level, the children of the nth merge are the nth pair.
    for merge in 0..leaves.len() - 1 {
        let (left, right) = (commitments[2 * merge], commitments[2 * merge + 1]);
        commitments.push(compress(Domain::Merge, left, right));
    }
    Ok(Manifest {
        start,
        merges: commitments[leaves.len()..].iter().copied().map(to_digest).collect(),
        leaves,
        inputs: Vec::new(),
        transaction_count: transactions.count(),
        merge_work: MERGE_WORK,
    })
}

/// What the root of a batch has to prove.
pub(crate) fn root_statement(batch: BatchId, depth: Depth, manifest: &Manifest) -> Statement {
    Statement {
        job: batch.job(depth.tree().root()),
        transactions: *manifest.merges.last().unwrap_or(&manifest.leaves[0].transactions),
        before: manifest.start,
        after: manifest.end(),
    }
}

/// One leaf's transactions, which fit in its circuit. There may be none.
pub(crate) struct Share(Option<Transactions>);

impl Share {
    pub(crate) fn decode(input: Bytes) -> Result<Self, CheckError> {
        if input.is_empty() {
            return Ok(Self(None));
        }
        let transactions = Transactions::decode(input).map_err(CheckError::rejected)?;
        let needed: usize = transactions.iter().map(leaf::blocks).sum();
        if needed > BLOCKS {
            return Err(CheckError::Rejected(format!(
                "a leaf holds {BLOCKS} blocks of {BLOCK_BYTES} bytes, and one would need {needed}: \
                 send fewer or smaller transactions, or register a deeper tree"
            )));
        }
        Ok(Self(Some(transactions)))
    }

    pub(crate) fn transactions(&self) -> Vec<&[u8]> {
        self.0.iter().flat_map(Transactions::iter).collect()
    }
}
