//! What a batcher tells its operator.

use std::fmt;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use alloy_consensus::Header;
use coppice_market::{AbandonReceipt, Admission, Failing, ObjectionSummary};
use coppice_proof::BatchId;

/// One step in a batch's life.
#[derive(Clone, Debug)]
pub enum Report {
    /// The network has accepted a batch.
    Submitted {
        /// On these terms.
        admission: Admission,
        /// The numbers of its blocks.
        blocks: RangeInclusive<u64>,
        /// The EVM's transactions in them.
        transactions: usize,
        /// The sum of its leaves' budgets.
        cycles: u64,
        /// The sum of its witnesses' sizes.
        witness_bytes: usize,
    },
    /// So many of the oldest open batch's jobs are proved, out of so many.
    Progress(BatchId, usize, usize),
    /// Provers have executed one of a batch's leaves, and say why it cannot be proved.
    Objection(BatchId, ObjectionSummary),
    /// No prover can prove one of a batch's jobs.
    Failing(BatchId, Failing),
    /// A reorg has removed blocks of open batches.
    Abandoned(AbandonReceipt),
    /// A reorg has removed blocks of this batch, which is final.
    Orphaned(BatchId),
    /// A final proof cannot be checked here, for this reason.
    Unverified(BatchId, String),
    /// A final proof has passed this machine's own check.
    Verified {
        /// The batch.
        batch: BatchId,
        /// Where the proof is.
        file: PathBuf,
        /// The header whose hash the proof ends in, as the transition computed it.
        proved: Box<Header>,
        /// The node's header at that height.
        mined: Box<Header>,
    },
    /// A step failed, and will be tried again.
    Retrying(String),
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Submitted { admission, blocks, transactions, cycles, witness_bytes } => {
                let (batch, leaves) = (admission.batch, admission.tree.leaves());
                write!(f, "{batch} is submitted: blocks {} to {}, ", blocks.start(), blocks.end())?;
                write!(f, "{transactions} transactions, {leaves} leaves, {cycles} cycles, ")?;
                write!(f, "{witness_bytes} bytes of witnesses")?;
                admission.rewind.map_or(Ok(()), |it| write!(f, ", rewound to {}", it.state))
            }
            Self::Progress(batch, proved, jobs) => {
                write!(f, "{batch}: {proved} of {jobs} jobs are proved")
            }
            Self::Objection(batch, ObjectionSummary { position, reason, .. }) => {
                write!(f, "{batch}: provers object to leaf {position}: {reason}")
            }
            Self::Failing(batch, Failing { position, cause }) => {
                write!(f, "{batch}: provers keep giving back job {position} ({cause:?})")
            }
            Self::Abandoned(AbandonReceipt { next, count, .. }) => {
                write!(f, "reorg: abandoned {count} open batches; the next is {next}")
            }
            Self::Orphaned(batch) => {
                write!(f, "reorg: {batch} is final, and no longer on the chain")
            }
            Self::Unverified(batch, reason) => write!(f, "{batch} cannot be verified: {reason}"),
            Self::Verified { batch, file, proved, mined } => {
                writeln!(
                    f,
                    "{batch} is verified up to block {}: {}",
                    proved.number,
                    file.display()
                )?;
                writeln!(f, "  block hash, proved:       {}", proved.hash_slow())?;
                writeln!(f, "  block hash, at the node:  {}", mined.hash_slow())?;
                writeln!(f, "  state root, proved:       {}", proved.state_root)?;
                write!(f, "  state root, at the node:  {}", mined.state_root)
            }
            Self::Retrying(error) => write!(f, "trying again after an error: {error}"),
        }
    }
}
