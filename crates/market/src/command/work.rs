//! What a prover says about its machines and its leases.

use coppice_proof::{Address, Capabilities, Digest, MachineName, ProofId, SystemName};
use serde::{Deserialize, Serialize};

use crate::{Blob, Conditions, LeaseId, Objection, Signed};

/// One machine's capacity. Announcing also lifts the pause that follows a lapsed offer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announcement {
    /// Must grow from one of the machine's announcements to the next, so that an old one cannot be replayed.
    pub serial: u64,
    /// How many jobs it can hold at once, counting those that it holds now. Zero stops offers.
    pub slots: u32,
    /// The proof systems that it runs.
    pub systems: Vec<SystemName>,
    /// Which of the prover's machines it is. A prover with one machine needs no name for it.
    pub machine: Option<MachineName>,
    /// A random number that the process drew as it started, or zero. The latest to announce itself
    /// has the name, so two processes that were given one name find that out.
    pub instance: u64,
    /// What it can do. It is offered no job that needs anything else.
    pub capabilities: Capabilities,
    /// The work that it will not take.
    pub conditions: Conditions,
}

impl Announcement {
    /// The announcement of a machine with no name, no instance and no capabilities.
    pub fn new(serial: u64, slots: u32, systems: Vec<SystemName>) -> Announcement {
        let (machine, instance, capabilities) = Default::default();
        Announcement {
            serial,
            slots,
            systems,
            machine,
            instance,
            capabilities,
            conditions: Default::default(),
        }
    }
}

/// A prover's report that it cannot prove the job of an offer or lease.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GiveBack {
    /// The offer or lease.
    pub lease: LeaseId,
    /// As in the [`Claim`], or in [`Claim::unclaimed`].
    pub terms: Option<Digest>,
    /// What went wrong.
    pub cause: FailureCause,
    /// Only for a leaf of a rollup's own program, which the prover has run.
    pub objection: Option<Objection>,
}

/// Why a prover cannot prove a job. It informs the operator, and decides nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::Display, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureCause {
    /// None of the others.
    #[default]
    #[display("the proof system failed")]
    Other,
    /// The job needs more memory than the machine has.
    #[display("out of memory")]
    OutOfMemory,
    /// The job would not be done before the lease's expiry.
    #[display("out of time")]
    OutOfTime,
    /// The inputs do not give the statement.
    #[display("invalid input")]
    InvalidInput,
    /// The job's bond is more than the prover will ever risk.
    #[display("the bond is too high")]
    BondTooHigh,
    /// No coordinator can get the inputs. A majority of the coordinators says so, and not a panel.
    #[display("its inputs are lost")]
    InputsLost,
}

/// A finished proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Delivery {
    /// The lease under which it was made.
    pub lease: LeaseId,
    /// As in the [`Claim`].
    pub terms: Option<Digest>,
    /// The proof's bytes.
    pub proof: Blob,
    /// For a span, the ids of the two proofs that its top merges. They complete the task that is checked,
    /// and they are signed, or a gateway could have an honest prover slashed.
    pub children: Option<[ProofId; 2]>,
}

/// The requests by which a prover answers for a lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RequestKind {
    /// It brings a proof.
    Delivery,
    /// It brings none.
    GiveBack,
    /// A give-back for lack of time, which may come later than the others.
    OutOfTime,
}

impl GiveBack {
    /// Which kind of give-back it is.
    pub fn kind(&self) -> RequestKind {
        match self.cause {
            FailureCause::OutOfTime => RequestKind::OutOfTime,
            _ => RequestKind::GiveBack,
        }
    }
}

/// What a signed delivery or give-back is about, and who signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseRequest {
    /// The lease.
    pub lease: LeaseId,
    /// What the request is.
    pub kind: RequestKind,
    /// See [`Signed::digest`].
    pub digest: Digest,
    /// The account that it acts for.
    pub account: Address,
    /// The key that signed it.
    pub signer: Address,
}

impl From<&Signed<Delivery>> for LeaseRequest {
    fn from(signed: &Signed<Delivery>) -> LeaseRequest {
        let &Signed { account, signer, digest, ref request, .. } = signed;
        LeaseRequest { lease: request.lease, kind: RequestKind::Delivery, digest, account, signer }
    }
}

impl From<&Signed<GiveBack>> for LeaseRequest {
    fn from(signed: &Signed<GiveBack>) -> LeaseRequest {
        let &Signed { account, signer, digest, ref request, .. } = signed;
        LeaseRequest { lease: request.lease, kind: request.kind(), digest, account, signer }
    }
}
