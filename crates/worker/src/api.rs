//! What a coordinator and its worker ask of each other.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Blob, FarmSize, LeaseTime, Receipt, Span};
use coppice_proof::{Address, MachineName, ProofId, Task};
use coppice_protocol::{ApiError, BackendStatus, SignedRequest};
use serde::{Deserialize, Serialize};

use crate::blobs::{Content, Needs};

/// A worker, as its coordinator sees it.
#[async_trait]
pub trait Worker: Send + Sync {
    /// Syncs and checks a blob. Without `content`, the worker uses the bytes that it has, or pulls
    /// them from [`Store::sources`]. Dropping the future skips a check that is still queued.
    async fn store(&self, store: Store, content: Option<Content>) -> Result<Stored, Abstention>;

    /// As much of `range` as the blob has, if the worker has the blob.
    async fn read(&self, blob: Blob, range: Range<usize>) -> Option<Bytes>;

    /// Prunes what is not needed. Says for each of [`Needs::blobs`] whether the worker has it.
    /// A worker deletes nothing between sweeps, so a worker without its link keeps every blob.
    async fn sweep(&self, needs: Needs) -> Result<Vec<bool>, Abstention>;

    /// The latest status that the worker has reported.
    fn status(&self) -> WorkerStatus;
}

/// A coordinator, as one of its workers sees it.
#[async_trait]
pub trait Coordinator: Send + Sync {
    /// Decides whether the bytes of an upload are worth reading.
    async fn admit(&self, request: SignedRequest) -> Result<Admission, ApiError>;

    /// Reports that all the bytes have come and match their digest, or were not wanted. Returns
    /// the market's decision. The coordinator dates the request: a worker's clock decides nothing.
    async fn received(&self, request: SignedRequest) -> Result<Receipt, ApiError>;
}

/// Tells a worker to store a blob, and perhaps to check it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Store {
    /// The blob.
    pub blob: Blob,
    /// The workers that have the bytes, best first.
    pub sources: Vec<Source>,
    /// The task that the blob must prove. Without a task, the blob is only stored.
    pub task: Option<Task>,
    /// Whether to keep a valid proof. A late proof is kept only as the evidence of a forgery.
    pub keeps_valid: bool,
    /// Whether there is space to keep a forgery.
    pub keeps_forged: bool,
    /// The blob stays at least until then, and afterwards for as long as the [`Needs`] name it.
    pub keep_until: LeaseTime,
}

/// A worker from which a blob can be pulled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The coordinator that signed the worker's certificate.
    pub coordinator: Address,
    /// The name in that certificate.
    pub worker: MachineName,
    /// The worker's public port, as `host:port`.
    pub address: String,
}

/// The result of a [`Store`]. Any bytes that are to be kept were synced before it is given.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stored {
    /// There was no task.
    Unchecked,
    /// The proof passed its check.
    Valid(ProofId),
    /// The proof failed its check.
    Forged,
}

/// Why a worker has no result. A worker's failure is never a verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Abstention {
    /// The bytes cannot be kept.
    #[error("the worker is short of disk space")]
    NoSpace,
    /// The proof system cannot tell just now.
    #[error("the worker's checker is out: {0}")]
    Checker(String),
    /// The bytes were not given, and neither the worker nor a source has them.
    #[error("the worker cannot get the bytes")]
    NoBytes,
    /// The link is down, or the worker has stopped.
    #[error("the worker cannot be reached")]
    Unreachable,
}

/// A worker's report of its own load.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// The name in the worker's certificate. It is unique among one coordinator's workers.
    pub name: MachineName,
    /// The worker's public port, as `host:port`. The built-in worker shares its coordinator's.
    pub address: Option<String>,
    /// The disk space that is left for blobs.
    pub free_bytes: u64,
    /// How long the oldest queued check or pull has waited.
    pub delay: Span,
    /// The worker's checker for each proof system that is a separate program.
    pub backends: Vec<BackendStatus>,
}

/// A coordinator's answer to the request at the head of an upload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// The market has decided this request already.
    Answered(Receipt),
    /// The upload may go ahead.
    Open {
        /// The account that uploads.
        account: Address,
        /// How much that account has at stake.
        farm: FarmSize,
        /// The bytes to read, unless the coordinator has them already.
        blob: Option<Blob>,
    },
}
