//! What passes between a prover and its coordinator, outside the log.

use bytes::Bytes;
use coppice_market::{Assignment, LeaseId, LeaseRecord, LeaseTime, ProverView, Span};
use coppice_proof::Proof;

use crate::SignedRequest;

/// Opens the work stream of the request's account.
///
/// It carries no time, so that a prover with a wrong clock is not locked out. Whoever replays it
/// sees offers, which are public, and can send heartbeats, which move no expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello {}

/// The leases that a prover is working on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Heartbeat {
    /// One that is left out may be raced sooner.
    pub leases: Vec<LeaseId>,
}

/// What a prover says on its work stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WorkReport {
    /// The first message: a signed [`Hello`].
    Hello(SignedRequest),
    /// Every later one.
    Heartbeat(Heartbeat),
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
}

/// How things stand as a work stream opens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Welcome {
    /// The lease clock.
    pub now: LeaseTime,
    /// How often to send a heartbeat while holding any lease.
    pub heartbeat_interval: Span,
    /// The prover, with its open offers and leases, if it has ever announced itself.
    pub prover: Option<ProverView>,
}

/// What a job is proved from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum JobInputs {
    /// A leaf's range of its batch's data.
    Leaf(Bytes),
    /// A merge's accepted children, the left one first.
    Merge(Box<[Proof; 2]>),
}
