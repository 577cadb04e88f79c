//! What passes between a prover and its coordinator, outside the log.

use bytes::Bytes;
use coppice_market::{Assignment, LeaseId, LeaseRecord, LeaseTime, ProverView, Receipt, Span};
use coppice_proof::{Digest, GuestProgram, JobId, LeafInput, MachineName, Proof, Task};

use crate::{ApiError, ProofUpload, SignedRequest};

/// The longest proof that a stream call may carry. A longer one would hold up the heartbeats behind it.
pub const MAX_STREAM_CALL_PROOF_BYTES: usize = 8 << 10;
/// The most inputs in one update. On a thin link, more would hold up the news behind them.
pub const MAX_ENCLOSED_BYTES: u64 = 32 << 10;
/// The longest inputs that are pushed. Longer ones take many round trips to send anyway, and need a
/// download that can move to another coordinator.
pub const MAX_PUSHED_BYTES: u64 = 8 << 20;
/// The most that a [`Notice::Slowdown`] may ask for.
pub const MAX_SLOWDOWN: u32 = 8;

/// The leases that a prover is working on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heartbeat {
    /// One that is left out may be raced sooner.
    pub leases: Vec<LeaseId>,
}

/// What a prover says on its work stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WorkReport {
    /// The first message: a signed [`Hello`](crate::Hello).
    Hello(SignedRequest),
    /// What it is working on.
    Heartbeat(Heartbeat),
    /// A call.
    Errand(Errand),
}

/// A stream call: one that is made on the work stream, which spares it the headers, tasks and wake-ups of its own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Errand {
    /// What its [`Reply`] will quote.
    pub number: u64,
    /// What it asks.
    pub call: Call,
}

/// The calls that a stream call can make.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call {
    /// An order, an announcement, a claim or a give-back.
    Send(SignedRequest),
    /// A proof of at most [`MAX_STREAM_CALL_PROOF_BYTES`].
    Deliver(ProofUpload),
}

/// The answer to an [`Errand`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    /// The stream call's number.
    pub number: u64,
    /// What the call by itself would have returned.
    pub answer: Result<Receipt, ApiError>,
}

/// The inputs of a job, sent along with its offer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Enclosure {
    /// The job.
    pub job: JobId,
    /// What it is proved from.
    pub inputs: JobInputs,
}

/// The inputs of a job of a tight batch, on one coordinator's word. They have a stream of their own.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PushedInputs {
    /// The job.
    pub job: JobId,
    /// What it is proved from.
    pub inputs: JobInputs,
    /// The offer that it will probably get, if it is a merge whose children are not in the log yet.
    pub notice: Option<Box<Assignment>>,
}

/// What a coordinator says on a work stream. It is empty if there is no news.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WorkUpdate {
    /// The next notices, in order.
    pub notices: Vec<Notice>,
    /// Answers to stream calls, in any order.
    pub replies: Vec<Reply>,
    /// For those offers among the notices whose inputs are small and at hand.
    pub enclosures: Vec<Enclosure>,
    /// Set when the prover's worker changes.
    pub worker: Option<WorkerPlace>,
    /// Set once on a stream, when some rollup's batches may be tight.
    pub has_short_window: bool,
    /// The offers among the notices whose inputs come as [`PushedInputs`].
    pub pushed: Vec<JobId>,
    /// For the jobs of those offers whose inputs are on another worker than the prover's.
    pub input_sources: Vec<InputSource>,
}

/// Says which worker of the stream's coordinator has a job's inputs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InputSource {
    /// The job.
    pub job: JobId,
    /// Reading them here saves the network a copy.
    pub worker: WorkerPlace,
}

/// The worker to which a prover may take its long proofs and inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WorkerPlace {
    /// The name in the worker's certificate. Unset if there is no such worker any more.
    pub name: Option<MachineName>,
    /// The worker's public port, as `host:port`.
    pub address: String,
}

/// News for one prover.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The first notice after each connection. It replaces all that came before.
    Welcome(Welcome),
    /// A job to start on, and to claim.
    Offered(Box<Assignment>),
    /// An offer was not claimed in time, and the prover is paused. A late claim may yet succeed.
    Lapsed(LeaseId),
    /// An offer or lease is over for good.
    Ended(Box<LeaseRecord>),
    /// Pulses and heartbeats come so many times less often from now on, up to [`MAX_SLOWDOWN`].
    /// With thousands of provers they are most of a coordinator's work, and it has none to spare.
    Slowdown(u32),
}

/// How things stand as a work stream opens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Welcome {
    /// The lease clock.
    pub now: LeaseTime,
    /// How often to send a heartbeat while holding any lease.
    pub heartbeat_interval: Span,
    /// The machine, with its open offers and leases, if its prover has ever announced itself.
    pub prover: Option<ProverView>,
    /// How many stream calls may be unanswered at once on this stream.
    pub max_errands: u32,
}

/// What a job is proved from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum JobInputs {
    /// A leaf's range of its batch's data.
    Leaf(Bytes),
    /// A merge's accepted children, the left one first.
    Merge(Box<[Proof; 2]>),
    /// A leaf of a batch that has a plan.
    PlannedLeaf {
        /// Its range of its batch's data.
        transactions: Bytes,
        /// Empty if it has none.
        witness: Bytes,
        /// The hard limit on its execution.
        budget: u64,
    },
}

impl JobInputs {
    /// The parts that are whole blobs, in order.
    pub fn blobs_mut(&mut self) -> Vec<&mut Bytes> {
        match self {
            JobInputs::Leaf(_) => Vec::new(),
            JobInputs::PlannedLeaf { witness, .. } => vec![witness],
            JobInputs::Merge(children) => children.iter_mut().map(|it| &mut it.bytes).collect(),
        }
    }

    /// How many bytes they have.
    pub fn size(&self) -> u64 {
        (match self {
            JobInputs::Leaf(input) => input.len(),
            JobInputs::PlannedLeaf { transactions, witness, .. } => {
                transactions.len() + witness.len()
            }
            JobInputs::Merge(children) => children.iter().map(|child| child.bytes.len()).sum(),
        }) as u64
    }

    /// What a proof system is given, if these are a leaf's inputs and its rollup has this `program`.
    pub fn leaf_input(&self, program: Option<GuestProgram>) -> Option<LeafInput> {
        match self.clone() {
            JobInputs::Leaf(transactions) => Some(LeafInput { program, ..transactions.into() }),
            JobInputs::PlannedLeaf { transactions, witness, budget } => {
                Some(LeafInput { transactions, witness, budget, program })
            }
            JobInputs::Merge(_) => None,
        }
    }

    /// What the [assignment](Assignment::input_digest) says, if these are its inputs.
    pub fn digest(&self) -> Digest {
        match self {
            JobInputs::Leaf(input) => Digest::of(input),
            JobInputs::PlannedLeaf { transactions, witness, budget } => {
                LeafInput::planned_digest(Digest::of(transactions), Digest::of(witness), *budget)
            }
            JobInputs::Merge(children) => Task::digest_of_children(
                children.each_ref().map(|child| (&child.task, Digest::of(&child.bytes))),
            ),
        }
    }
}
