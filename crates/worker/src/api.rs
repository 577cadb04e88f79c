//! What a coordinator and its worker ask of each other.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, FarmSize, LeaseTime, Receipt};
use coppice_proof::{Address, Digest, ProofId, Task};
use coppice_protocol::{ApiError, SignedRequest, WorkerStatus};
use serde::{Deserialize, Serialize};

use crate::Content;

/// Tells a worker to store a blob, and perhaps to check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// The blob.
    pub blob: Blob,
    /// What it has to be a proof of. Without a task it is only stored.
    pub task: Option<Task>,
    /// It stays at least until then, and from then on for as long as the [`Needs`] name it.
    pub keep_until: LeaseTime,
    /// Whether there is space to keep a forgery as evidence.
    pub keeps_forgery: bool,
    /// Whether readers will ask this holder first, so that the blob is worth keeping in memory.
    pub is_read_first: bool,
}

/// What came of an [`Order`]. It is given only once the bytes are synced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// There was no task.
    Stored,
    /// The proof passed its check.
    Valid {
        /// What the check returned.
        id: ProofId,
        /// The first [`coppice_proof::ProofSystem::seal_bytes`] of the proof.
        seal: Bytes,
    },
    /// The proof failed its check.
    Forged,
}

/// Why there is no [`Finding`]. This is never a verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    /// The disk is full.
    #[error("the worker is short of disk space")]
    NoSpace,
    /// The proof failed its check, and forgeries may not be kept.
    #[error("the proof is a forgery, and there is no space to keep it as evidence")]
    Discarded,
    /// The proof system cannot tell just now.
    #[error("the worker's checker is out: {0}")]
    Checker(String),
    /// The bytes were neither given, staged nor on the disk.
    #[error("the worker does not have the bytes")]
    NoBytes,
    /// The link is down, or the worker has stopped.
    #[error("the worker cannot be reached")]
    Unreachable,
}

/// The blobs that a coordinator needs its workers to keep.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    /// The lease clock, read from the same state of the market as `blobs`.
    pub now: LeaseTime,
    /// Their digests.
    pub blobs: Vec<Digest>,
}

/// A worker, as its coordinator sees it.
#[async_trait]
pub trait Worker: Send + Sync {
    /// Syncs and checks a blob. Without `content`, the bytes are those that an upload has staged,
    /// or those on the disk. Dropping the future skips a check that is still queued.
    async fn store(&self, order: Order, content: Option<Content>) -> Result<Finding, Failure>;

    /// As much of `range` as the blob has, if it is staged or on the disk.
    async fn read(&self, blob: Blob, range: Range<usize>) -> Option<Bytes>;

    /// Prunes what is not needed. Says for each needed blob whether it is on the disk and intact.
    async fn sweep(&self, needs: Needs) -> Result<Vec<bool>, Failure>;

    /// The latest that is known of it.
    fn status(&self) -> WorkerStatus;
}

/// A coordinator's answer to the request at the head of an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The market has decided this request already.
    Answered(Receipt),
    /// The upload may go ahead.
    Open {
        /// Whose it is.
        account: Address,
        /// How much that account has at stake.
        farm: FarmSize,
        /// The bytes to read, unless the coordinator has them already.
        blob: Option<Blob>,
    },
}

/// A coordinator, as one of its workers sees it.
#[async_trait]
pub trait Coordinator: Send + Sync {
    /// Decides whether a request's bytes are worth reading.
    async fn admit(&self, request: SignedRequest) -> Result<Admission, ApiError>;

    /// Hears that the bytes are staged, or were not wanted, and returns at the market's decision.
    /// They stay staged until this returns or they are synced, even if the client has gone.
    async fn uploaded(&self, request: SignedRequest) -> Result<Receipt, ApiError>;

    /// The account behind a request, if it has something at stake. For admission control.
    async fn recognize(&self, request: SignedRequest) -> Option<(Address, FarmSize)>;
}
