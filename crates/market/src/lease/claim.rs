//! The request by which a prover takes an offer, or keeps it open.

use coppice_proof::{Digest, Task};

use crate::{Assignment, Blob, Delivery, LeaseId, Span};

/// A prover's promise to deliver the job that it was offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The offer.
    pub lease: LeaseId,
    /// The [terms](Assignment::terms) as the prover was told them. If they are stated, a gateway
    /// that lied about them gets the request refused instead of the prover slashed.
    pub terms: Option<Digest>,
    /// The [size of the inputs](Assignment::input_bytes) that it has reckoned with. If that is stated
    /// and false, the claim is refused too.
    pub input_bytes: Option<u64>,
    /// Likewise the [digest](Assignment::input_digest) by which it has checked them.
    pub input_digest: Option<Digest>,
    /// Makes it no promise yet. The offer is only kept open while its inputs are fetched.
    pub is_renewal: bool,
    /// In a renewal, how much longer the offer should wait. Otherwise how much later the lease should
    /// expire, so that lost inputs can be fetched again: at most [`Claim::most_extra_time`].
    pub extra_time: Option<Span>,
}

impl Claim {
    /// The most extra time for so many `input_bytes`, a leaf's program among them: two downloads on the
    /// slowest line that can upload to a coordinator, which has 16 kB a second.
    pub fn most_extra_time(input_bytes: u64) -> Span {
        Span::seconds(input_bytes / 8_000)
    }

    /// The delivery of `proof` under the same lease and terms.
    pub fn deliver(self, proof: Blob) -> Delivery {
        Delivery { lease: self.lease, terms: self.terms, proof, children: None }
    }

    /// The terms for a single job's delivery that is its claim too. They name only the `task`, so the delivery can
    /// be signed before the offer is made. It is refused if the offer is for any other task.
    pub fn by_delivery(lease: LeaseId, task: &Task) -> Claim {
        Claim { terms: Some(task.digest()), ..lease.into() }
    }

    /// The same for an offer or a notice of any height. A span's terms also name its row's inputs, since a proof
    /// that was made of other inputs would be slashed as a forgery.
    pub fn by_delivery_of(offer: &Assignment) -> Claim {
        if offer.span.is_none() {
            return Claim::by_delivery(offer.lease, &offer.task);
        }
        let terms = Digest::of_value("span claim", &(offer.task.digest(), offer.input_digest));
        Claim { terms: Some(terms), ..offer.lease.into() }
    }

    /// The terms for a [`GiveBack`](crate::GiveBack) that holds only while the offer is unclaimed. A gateway could keep
    /// any other until its prover has taken the offer after all, and so have it slashed.
    pub fn unclaimed(self) -> Claim {
        Claim { terms: self.terms.map(|terms| Digest::of_value("unclaimed", &terms)), ..self }
    }
}

/// Binds the prover to these terms and no others.
impl From<&Assignment> for Claim {
    fn from(assignment: &Assignment) -> Claim {
        Claim { terms: Some(assignment.terms()), ..assignment.lease.into() }
    }
}

/// Binds the prover to whatever terms the market has.
impl From<LeaseId> for Claim {
    fn from(lease: LeaseId) -> Claim {
        Claim {
            lease,
            terms: None,
            input_bytes: None,
            input_digest: None,
            is_renewal: false,
            extra_time: None,
        }
    }
}
