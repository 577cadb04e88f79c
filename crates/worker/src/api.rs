//! What a coordinator and its worker ask of each other, and how workers reach each other.

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_market::{Assignment, Blob, FarmSize, LeaseTime, Receipt, Span};
use coppice_proof::{Address, JobId, MachineName, ProofId, SpanTask};
use coppice_protocol::{ApiError, BackendStatus, JobInputs, SignedRequest};
use serde::{Deserialize, Serialize};

use crate::blobs::Lookup;
use crate::blobs::{Content, DiskLoad, Needs};
use crate::{CheckLoad, Duty};

/// A worker, as its coordinator sees it.
#[async_trait]
pub trait Worker: Send + Sync {
    /// Returns once the worker has all the bytes of `blob`, and they match its digest. Bytes that
    /// are not stored stay in memory for a few seconds.
    async fn fetch(&self, blob: Blob, origin: Origin) -> Result<(), Abstention>;

    /// Returns once `blob` would survive a power cut. The blob stays at least `until` then, and
    /// afterwards for as long as each [`Sweep`] names it.
    async fn store(&self, blob: Blob, origin: Origin, until: LeaseTime) -> Result<(), Abstention>;

    /// Checks that `blob` proves `task`, and gives the proof's id unless the proof is forged. Nothing
    /// is stored. Dropping the future skips a check that is still queued. Unless the `origin` names the bulk
    /// lane, the check has the turns of a tight batch.
    async fn check(&self, blob: Blob, origin: Origin, task: Box<SpanTask>) -> Checked;

    /// Sends a blob that the worker has to another worker, and returns once the blob has arrived.
    /// Says how long the blob waited behind earlier pushes.
    async fn push(&self, blob: Blob, to: Source, lane: Lane) -> Result<Span, Abstention>;

    /// As much of `range` as the blob has, if the worker has the blob.
    async fn read(&self, blob: Blob, range: Range<usize>) -> Lookup<Bytes>;

    /// Prunes what is not needed. Says for each of [`Needs::blobs`] whether the worker has synced it.
    /// A "no" means that the worker counts as no copy, and not that the blob is absent.
    ///
    /// A worker deletes nothing between sweeps, and only sweeps end a drain. So a worker that gets
    /// none keeps every blob.
    async fn sweep(&self, sweep: Sweep) -> Result<Vec<bool>, Abstention>;

    /// Names every worker of every member, for [`Transport::set_peers`].
    async fn introduce(&self, peers: Vec<Source>);

    /// Has the worker keep its [tight](Lane::Tight) connections open and warm, from now on.
    async fn keep_warm(&self);

    /// The latest status that the worker has reported.
    fn status(&self) -> WorkerStatus;
}

/// A coordinator, as one of its workers sees it.
#[async_trait]
pub trait Coordinator: Send + Sync {
    /// The account behind a staked prover's `hello`, and how much that account has at stake.
    async fn recognize(&self, hello: SignedRequest) -> Option<(Address, FarmSize)>;

    /// Whether `signer` is known to have lost the right to work for `account`.
    async fn is_revoked(&self, account: Address, signer: Address) -> bool;

    /// Whether the market awaits the program or the witness that `request` names.
    async fn screen_upload(
        &self,
        demand: Option<String>,
        request: SignedRequest,
    ) -> Result<Answer<Screening>, ApiError>;

    /// Reports that a delivery or an upload has come with the bytes of `blob`, which the worker keeps in memory
    /// until the market has decided. The coordinator dates the request: a worker's clock decides
    /// nothing. `demand` is the client's [era header](coppice_protocol::era_header).
    async fn received(
        &self,
        demand: Option<String>,
        request: SignedRequest,
        blob: Blob,
    ) -> Result<Answer<Receipt>, ApiError>;

    /// What a job is proved from. A long leaf's transactions come only once the worker `has_room`.
    async fn inputs(
        &self,
        demand: Option<String>,
        job: JobId,
        has_room: bool,
    ) -> Result<Answer<LocatedInputs>, ApiError>;

    /// The next inputs for the machine whose work stream began with `hello`, if they can be found.
    /// A call that never `waits` only asks for pushes from now on.
    async fn next_push(
        &self,
        demand: Option<String>,
        hello: SignedRequest,
        waits: bool,
    ) -> Result<Answer<Option<LocatedPush>>, ApiError>;
}

/// Carries blobs between workers, and vouches for who is at each end. A call may take for ever.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Gives `bytes` to that worker's [`crate::LocalWorker::take_push`]. Says whether they arrived.
    async fn push(&self, to: &Source, bytes: Bytes, lane: Lane) -> bool;

    /// What that worker's [`Worker::read`] gives for the whole of `blob`. The caller checks the digest.
    async fn get(&self, from: &Source, blob: Blob, lane: Lane) -> Option<Bytes>;

    /// Learns every worker of every member, this worker and the built-in ones included. Connections
    /// to them stay open. Nobody else may push or get.
    fn set_peers(&self, _peers: &[Source]) {}

    /// See [`Worker::keep_warm`].
    fn keep_warm(&self) {}

    /// How many of those peers cannot be reached just now.
    fn unreachable(&self) -> usize {
        0
    }

    /// How many unsent bytes keep one connection full. A transport drops the bytes of a push once it
    /// has sent them, and the next push then leaves its queue.
    fn unsent_limit(&self) -> u32 {
        4 << 20
    }
}

/// A class of transfers. A transfer in one lane never waits behind a transfer in another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Proofs for which a lease or a prover waits.
    Proofs,
    /// Repair, and long uploads that are not proofs.
    Bulk,
    /// The witnesses and proofs of tight batches.
    Tight,
}

impl Lane {
    pub(crate) const COUNT: usize = 3;
}

/// Where a worker gets the bytes of a blob that it lacks.
#[derive(Clone, Debug)]
pub enum Origin {
    /// The caller has them.
    Given(Content),
    /// Another worker is pushing them.
    Pushed,
    /// These workers have them, best first. A tight blob is also synced before the others that wait.
    Pulled(Vec<Source>, Lane),
}

impl Origin {
    /// For a blob that the worker should have already.
    pub const NONE: Origin = Origin::Pulled(Vec::new(), Lane::Proofs);
}

/// A worker, as other workers reach it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Source {
    /// The coordinator that signed the worker's certificate.
    pub coordinator: Address,
    /// The name in that certificate. The built-in worker has none, and shows its coordinator's.
    pub worker: Option<MachineName>,
    /// The worker's public port, as `host:port`. For the built-in worker, its coordinator's peer port.
    pub address: String,
}

/// The id of a valid proof, nothing for a forgery, or why the worker cannot tell.
pub type Checked = Result<Option<ProofId>, Abstention>;

/// Tells a worker what to keep.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
    /// What open work needs.
    pub needs: Needs,
    /// Blobs that open work needs no more, and the end of their retention.
    pub retained: Vec<(Vec<Blob>, LeaseTime)>,
    /// Set when the coordinator has lost track of why this worker has its blobs. They all stay until
    /// a sweep that `releases` them, and for at least this long.
    pub inherits: Option<Span>,
    /// Whether the coordinator knows every reason to keep a blob again.
    pub releases: bool,
    /// This worker's share of the space that open work has reserved.
    pub duty: Option<Duty>,
    /// What amendments have changed.
    pub amended: crate::Amended,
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
    /// Whether the worker is about to stop, so that its blobs must move to other workers.
    pub is_draining: bool,
    /// The disk space that is left for blobs.
    pub free_bytes: u64,
    /// The part of that space which new work may reserve.
    pub spare_bytes: u64,
    /// How long the oldest unfinished read or write has waited for the disk.
    pub disk_delay: Span,
    /// Set once its disk has been saturated.
    pub disk_load: Option<DiskLoad>,
    /// How long the oldest pull of a proof has waited behind other pulls.
    pub pull_delay: Span,
    /// The load of each of the worker's checkers.
    pub checks: Vec<CheckLoad>,
    /// The worker's checker for each proof system that is a separate program.
    pub backends: Vec<BackendStatus>,
}

/// A coordinator's confirmed answer to a client, which a worker passes on unchanged.
#[derive(Clone, Debug, PartialEq)]
pub struct Answer<T> {
    /// The answer's [era header](coppice_protocol::era_header).
    pub era: String,
    /// What the coordinator's own port would have answered.
    pub outcome: Result<T, ApiError>,
}

/// What a coordinator makes of an upload, before any of its bytes are read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Screening {
    /// The upload has been applied before.
    Answered(Receipt),
    /// The market awaits this blob from this account, which has so much at stake.
    Awaited(Blob, Address, FarmSize),
}

/// A job's inputs, less the long blobs, which the worker gets by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocatedInputs {
    /// The first of its [blobs](JobInputs::blobs_mut) are empty, one for each of `blobs`. Unset
    /// if the worker must first make room.
    pub inputs: Option<JobInputs>,
    /// Each blob that was left out, and the workers that have it.
    pub blobs: Vec<(Blob, Vec<Source>)>,
    /// The length of the whole inputs, in bytes.
    pub size: u64,
}

/// Inputs to push to a prover, less the long blobs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LocatedPush {
    /// Their job.
    pub job: JobId,
    /// The inputs.
    pub inputs: LocatedInputs,
    /// As in [`coppice_protocol::PushedInputs`].
    pub notice: Option<Box<Assignment>>,
}
