//! What coordinators say of the bytes that travel beside the log: a batch's data, or a proof.
//!
//! A [`Preview`] says what the bytes must be checked against. Each coordinator that has checked and
//! synced them says what it found in a [`Vote`].

use bytes::Bytes;
use coppice_proof::{Address, Digest, JobId, Manifest, Profile, ProofId, RollupName, State};
use serde::{Deserialize, Serialize};

use crate::{Blob, Delivery, LeaseId, LeaseTime, Receipt, Signed, Submission};

/// What a coordinator learns before it spends disk or CPU on a request's bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Preview<T> {
    /// The request would be accepted as things stand. Check its bytes against this.
    Check(T),
    /// The request has been applied already, with this result.
    Answered(Receipt),
}

/// What a batch's bytes are checked against, to give a [`BatchFinding`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchTask {
    /// The rollup's profile, with the batch's depth.
    pub profile: Profile,
    /// The state after the rollup's previous batch.
    pub start: State,
}

impl BatchTask {
    /// Whether `finding` describes a batch under these terms, with a leaf for each position.
    pub(crate) fn matches(&self, finding: &BatchFinding) -> bool {
        finding.profile == self.profile
            && finding.manifest.start == self.start
            && finding.manifest.fits(self.profile.depth)
            && finding.manifest.has_valid_witness_sizes()
    }
}

/// One coordinator's word on some bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    /// Who signed.
    pub coordinator: Address,
    /// The vote dies with this boot, since the disk may not have come back. A receipt does not.
    pub boot: BootId,
    /// What it says.
    pub subject: Subject,
}

/// What a [`Vote`] says. Each but the first two also says that the bytes are synced, and a vote on a
/// proof implies a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Subject {
    /// A receipt: all the bytes of a proof have come, and match the digest that its prover signed.
    Received {
        /// The lease under which it came.
        lease: LeaseId,
        /// Its bytes.
        proof: Blob,
    },
    /// A proof fails its check, and the voter has no space to keep it as evidence. That takes back
    /// its receipt, and decides nothing.
    Discarded {
        /// The lease under which it came.
        lease: LeaseId,
        /// Its bytes.
        proof: Blob,
    },
    /// A proof is valid. The voter has checked its delivery's signer and terms, so replicas have
    /// no signature to recover.
    Valid {
        /// The lease under which it came.
        lease: LeaseId,
        /// Its bytes.
        proof: Blob,
        /// The digest of the [`coppice_proof::Task`] against which it was checked.
        task: Digest,
        /// What its parent will be bound to.
        id: ProofId,
        /// Its part of the final proof. Empty if the proof is short, or its system is recursive.
        seal: Bytes,
    },
    /// A proof fails its check.
    Forged {
        /// The prover's signed delivery, which becomes the evidence.
        delivery: Box<Signed<Delivery>>,
        /// The digest of the task against which it was checked.
        task: Digest,
        /// The voter's signature on just this, for outsiders. The market keeps it unread.
        attestation: Bytes,
    },
    /// A batch is well formed.
    Batch {
        /// The operator's request.
        submission: Box<Signed<Submission>>,
        /// What there is to prove.
        finding: Box<BatchFinding>,
        /// After this, the voter may have deleted the bytes.
        expires_at: LeaseTime,
    },
    /// A leaf's witness matches the digest in its batch, and is synced.
    Witness {
        /// The leaf.
        job: JobId,
        /// Its witness.
        witness: Blob,
    },
    /// The voter was asked for a job's inputs, and neither its workers nor any peer had them.
    InputsMissing {
        /// The job.
        job: JobId,
    },
    /// A rollup's guest program matches the digest in its declaration, and is synced.
    Program {
        /// The rollup.
        rollup: RollupName,
        /// After this, the voter may have deleted the bytes.
        expires_at: LeaseTime,
    },
}

/// A batch is well formed, and this is what there is to prove.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchFinding {
    /// The profile under which it was described.
    pub profile: Profile,
    /// Its leaves and their work.
    pub manifest: Manifest,
}

/// Drawn at random each time a coordinator starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub u64);
