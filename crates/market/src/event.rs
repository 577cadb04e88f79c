//! What applying a command caused. Every replica sees the same events in the same order.

use coppice_proof::{Address, BatchId, Epoch, MachineName, Profile, ProofId, Sequence, Tree};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, Assignment, BatchRecord, BatchView, Blob, Entry, LeaseId, LeaseRecord, LeaseTime,
    ObjectionSummary, OrderRecord, Slash, Timestamp,
};

/// Something that happened in the market.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// Money moved.
    Entry(Entry),
    /// An order was applied.
    Order(OrderRecord),
    /// A batch was admitted, marked late, finalized or abandoned.
    Rollup(Box<RollupEvent>),
    /// A batch is final, and these are the proofs from which its final proof is assembled. It comes
    /// just before the [`RollupEvent`] that says so.
    Proved(Box<ProvedBatch>),
    /// How far an abandoned batch came, and all that it refunded. It comes just before `Closed`.
    Unfinished(Box<BatchView>),
    /// A final or abandoned batch's last lease has ended, so the market needs none of its bytes any more.
    Closed(BatchId),
    /// Another process has announced itself as this machine: its daemon restarted, or two have one name.
    TakenOver {
        /// The machine's owner.
        prover: Address,
        /// Its name.
        machine: Option<MachineName>,
        /// The process that has the name now.
        instance: u64,
    },
    /// A job was offered to a prover.
    Offered(Box<Assignment>),
    /// An offer became a lease.
    Claimed {
        /// The lease.
        lease: LeaseId,
        /// Its holder.
        prover: Address,
        /// Which of the holder's machines.
        machine: Option<MachineName>,
        /// When its bond is forfeit.
        expires_at: LeaseTime,
    },
    /// An offer was not claimed in time, and its machine is paused. A late claim may yet succeed.
    Lapsed {
        /// The offer.
        lease: LeaseId,
        /// Whom it was made to.
        prover: Address,
        /// Which of that prover's machines.
        machine: Option<MachineName>,
    },
    /// An offer or lease is over for good. Each ends exactly once.
    Ended(Box<LeaseRecord>),
    /// A prover lost stake.
    Slashed(Box<Slash>),
    /// The amendment with this serial has come into force.
    Amended(u64),
    /// The lease that has just [ended](Event::Ended) as expired was never given back.
    Stalled(LeaseId),
    /// The lease that has just [ended](Event::Ended) by a delivery had been given back before.
    Recanted(LeaseId),
}

/// One step in a rollup's story, as its readers follow it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollupEvent {
    /// Counts the rollup's events from 0, with no gaps.
    pub cursor: u64,
    /// When it happened.
    pub time: Timestamp,
    /// What happened.
    pub change: BatchChange,
    /// The batch, as it stood afterwards.
    pub batch: BatchRecord,
    /// Why provers then said that one of its leaves cannot be proved.
    pub objection: Option<ObjectionSummary>,
}

impl RollupEvent {
    /// The batch's number.
    pub fn sequence(&self) -> Sequence {
        self.batch.admission.batch.sequence
    }
}

/// What a [`RollupEvent`] reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchChange {
    /// The batch was accepted.
    Admitted,
    /// Its deadline passed. It goes on proving.
    Late,
    /// It is proved, and so is every batch before it.
    Final,
    /// Its operator gave it up. It will never be final, and its number is free again.
    Abandoned,
    /// A panel of provers drawn at random could not prove one of its jobs. It goes on proving.
    Failing,
    /// A first prover says that a leaf of the rollup's own program cannot be proved. It may be lying.
    Objected,
}

/// When a batch was abandoned, and what that gave back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandonment {
    /// When.
    pub at: Timestamp,
    /// The epoch that the rollup entered then.
    pub next_epoch: Epoch,
    /// The part of the fee that has been refunded.
    pub refund: Amount,
    /// The part that was kept in escrow for held leases. It is zero once the last has ended.
    pub reserved: Amount,
}

/// When a batch became final, and what that gave back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finality {
    /// When.
    pub at: Timestamp,
    /// The part of the fee that no prover earned.
    pub refund: Amount,
    /// The id of the root's proof.
    pub root: ProofId,
}

/// A final batch's accepted proofs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvedBatch {
    /// The batch.
    pub batch: BatchId,
    /// How it was proved.
    pub profile: Profile,
    /// Its transactions.
    pub data: Blob,
    /// One proof for each job, in the order of [`Tree::positions`]. A job that a span covered has that span's.
    pub proofs: Vec<AcceptedProof>,
    /// The final proof, of which a majority had custody. Releases before 0.3 did not name it.
    pub final_proof: Option<Blob>,
}

impl ProvedBatch {
    /// Its tree, in which each job has one proof.
    pub fn tree(&self) -> Tree {
        Tree::new(self.proofs.len().div_ceil(2) as u16).expect("each job of a tree has a proof")
    }
}

/// The proof that won a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedProof {
    /// Who made it.
    pub prover: Address,
    /// What its parent is bound to.
    pub id: ProofId,
    /// Its bytes.
    pub blob: Blob,
}
