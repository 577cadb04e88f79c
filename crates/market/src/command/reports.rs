//! What a coordinator signs for the log.

use coppice_proof::{Address, Digest, JobId, SystemName};
use serde::{Deserialize, Serialize};

use crate::{
    BootId, LeaseId, LeaseRequest, LeaseTime, MonotonicTime, Proposal, Span, Stage, Timestamp,
    Workload,
};

/// A coordinator's signed reading of its clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    /// Who signed.
    pub coordinator: Address,
    /// Its present boot.
    pub boot: BootId,
    /// How many of its readings the market has applied. A reading signed ahead of time, or
    /// replayed, has the wrong number.
    pub serial: u64,
    /// What its wall clock said.
    pub time: Timestamp,
    /// The market's time in its replica, just before it read its wall clock.
    pub market_time: Timestamp,
    /// What its [`crate::MonotonicClock`] said.
    pub monotonic: MonotonicTime,
    /// How its vetting stood.
    pub workload: Workload,
}

/// A coordinator's signed note that heartbeats have stopped. It can only bring a race forward.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// Who signed.
    pub coordinator: Address,
    /// The leases that went silent.
    pub leases: Vec<LeaseId>,
}

/// A coordinator's signed word on its backends' checkers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkup {
    /// Who signed.
    pub coordinator: Address,
    /// The lease clock when it signed, so that an old one cannot be replayed.
    pub signed_at: LeaseTime,
    /// How many of each system's proofs it can check in a second. Zero if its checker is out.
    pub rates: Vec<(SystemName, u32)>,
    /// The proofs that it received in time, and could not check.
    pub abstentions: Vec<Abstention>,
    /// The jobs whose inputs it can get neither from its workers nor from any peer.
    pub missing_inputs: Vec<JobId>,
}

/// A coordinator's word that it received a delivery or a give-back, with all its bytes, before the deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival<R = LeaseRequest> {
    /// The prover's request. In the log it has the prover's signature.
    pub request: R,
    /// When it first came. No time withdraws the arrival for good: the request was late after all, the
    /// proof is bad, or a give-back's key is revoked.
    pub received_at: Option<LeaseTime>,
}

impl Arrival {
    /// For how long arrivals keep an expired lease open. A coordinator that still works on the request
    /// renews its arrival before then. It outlasts a reboot, and a few elections.
    pub const LIFETIME: Span = Span::seconds(150);
}

/// Many arrivals under one coordinator's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrivalBatch<R = LeaseRequest> {
    /// Who signed.
    pub coordinator: Address,
    /// The lease clock when it signed, so that a replay renews nothing.
    pub signed_at: LeaseTime,
    /// The arrivals that it gives, renews or withdraws.
    pub arrivals: Vec<Arrival<R>>,
}

/// One proof that a coordinator could not check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abstention {
    /// The lease under which it came.
    pub lease: LeaseId,
    /// The digest of its bytes.
    pub proof: Digest,
}

/// A coordinator's vote for a change of members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Consent {
    /// The change.
    pub proposal: Proposal,
    /// A time that the market has reached. The signer's later consents replace this one.
    pub signed_at: Timestamp,
    /// The lease clock at that time, or zero. It shows that the time has not stepped back since.
    pub lease_time: LeaseTime,
}

/// A proposed member's signed word that it holds all that was acknowledged before `stage` began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    /// Who signed.
    pub coordinator: Address,
    /// The serial of the proposal.
    pub serial: u64,
    /// The stage that may end.
    pub stage: Stage,
    /// The lease clock when it signed.
    pub time: LeaseTime,
}
