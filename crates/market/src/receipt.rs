//! The answers to commands that were accepted.

use coppice_proof::{BatchId, Depth, State, Tree};
use serde::{Deserialize, Serialize};

use crate::{Amount, LeaseOutcome, LeaseTime, Rewind, Timestamp};

/// What an accepted command did. A repeat of the command gets the same receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Receipt {
    /// The order, announcement, reading or hint has been applied.
    Applied,
    /// The claim made a lease.
    Leased {
        /// When its bond is forfeit.
        expires_at: LeaseTime,
    },
    /// The claim came after the job had stopped wanting a prover. The prover should drop the job.
    /// Or an abandon was not made void, because its batch has come.
    NotNeeded,
    /// The batch is accepted and will be proved.
    Admitted(Admission),
    /// The delivery ended its lease: won, discharged or forged.
    Delivered(LeaseOutcome),
    /// The batches are abandoned, and will never be final.
    Abandoned(AbandonReceipt),
}

/// What an [`Abandon`](crate::Abandon) did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AbandonReceipt {
    /// The number and epoch that the rollup's next batch must carry.
    pub next: BatchId,
    /// How many batches were abandoned.
    pub count: u32,
    /// What was refunded at once.
    pub refund: Amount,
    /// What stays in escrow for held leases. What they do not earn is refunded when they end.
    pub reserved: Amount,
}

/// The terms on which a batch was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The batch.
    pub batch: BatchId,
    /// When it was accepted.
    pub admitted_at: Timestamp,
    /// When it becomes late.
    pub deadline: Timestamp,
    /// What was escrowed.
    pub fee: Amount,
    /// What was burnt besides, for its bytes and checks.
    pub handling_fee: Amount,
    /// The rollup's state before it.
    pub start: State,
    /// The rollup's state after it.
    pub end: State,
    /// Set if it starts from an earlier final state, and not where the batch before it ends.
    pub rewind: Option<Rewind>,
    /// The depth of its tree.
    pub depth: Depth,
    /// Its tree.
    #[serde(rename = "leaves")]
    pub tree: Tree,
}
