//! The arrivals that the log holds for one lease.
//!
//! An arrival is for a request, and not for a proof. A prover can sign for one proof in many ways, and
//! give each coordinator another, so that all have its proof and no majority can vouch for it.

use coppice_proof::{Address, Digest};
use serde::{Deserialize, Serialize};

use crate::{LeaseTime, Quorum, RequestKind};

/// How many arrivals one coordinator may give for a lease. An honest prover signs one request, or
/// another after a restart.
const MAX_ARRIVALS_PER_MEMBER: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Arrivals {
    requests: Vec<ReceivedRequest>,
    /// When a coordinator last gave or renewed an arrival.
    pub renewed_at: LeaseTime,
}

/// A request that the lease's prover has signed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ReceivedRequest {
    pub digest: Digest,
    pub signer: Address,
    pub kind: RequestKind,
    /// When each member received it. A withdrawn arrival stays, with no time, so that it cannot be replayed.
    arrivals: Vec<(Address, Option<LeaseTime>)>,
}

impl ReceivedRequest {
    /// The time on `member`'s arrival, if that stands.
    pub(crate) fn received_at(&self, member: Address) -> Option<LeaseTime> {
        self.arrivals.iter().find(|(by, _)| *by == member)?.1
    }

    /// The earliest time on any arrival that stands.
    pub(crate) fn first_received_at(&self) -> Option<LeaseTime> {
        self.arrivals.iter().filter_map(|&(_, at)| at).min()
    }

    pub(crate) fn is_withdrawn_by(&self, member: Address) -> bool {
        self.arrivals.contains(&(member, None))
    }

    fn mentions(&self, member: Address) -> bool {
        self.arrivals.iter().any(|(by, _)| *by == member)
    }
}

impl Arrivals {
    pub(crate) fn find(&self, request: Digest) -> Option<&ReceivedRequest> {
        self.requests.iter().find(|it| it.digest == request)
    }

    /// Whether a member has spoken of a proof, if only to withdraw its arrival.
    pub(crate) fn mention_a_delivery(&self) -> bool {
        self.requests.iter().any(|it| it.kind == RequestKind::Delivery)
    }

    /// Whether a majority has spoken of one delivery. A verdict then follows, or its checkers are down.
    pub(crate) fn foretell_a_verdict(&self, quorum: &Quorum) -> bool {
        let mut deliveries = self.requests.iter().filter(|it| it.kind == RequestKind::Delivery);
        deliveries.any(|it| quorum.is_met(|member| it.mentions(member)))
    }

    /// The requests for which some arrival stands.
    pub(crate) fn standing(&self) -> impl Iterator<Item = &ReceivedRequest> {
        self.requests.iter().filter(|it| it.first_received_at().is_some())
    }

    /// Whether `member` has yet to speak of this `request`, and still may.
    pub(crate) fn has_place_for(&self, member: Address, request: Digest) -> bool {
        let given = || self.requests.iter().filter(|it| it.mentions(member));
        given().count() < MAX_ARRIVALS_PER_MEMBER && given().all(|it| it.digest != request)
    }

    /// Takes `member`'s arrival, or with no time its withdrawal. A repeat changes nothing.
    pub(crate) fn note(
        &mut self,
        member: Address,
        (digest, signer, kind): (Digest, Address, RequestKind),
        received_at: Option<LeaseTime>,
    ) {
        let is_new = self.has_place_for(member, digest);
        if is_new && self.find(digest).is_none() {
            self.requests.push(ReceivedRequest { digest, signer, kind, arrivals: Vec::new() });
        }
        let Some(request) = self.requests.iter_mut().find(|it| it.digest == digest) else { return };
        match request.arrivals.binary_search_by_key(&member, |&(by, _)| by) {
            Err(place) if is_new => request.arrivals.insert(place, (member, received_at)),
            Ok(place) if received_at.is_none() => request.arrivals[place].1 = None,
            Ok(_) | Err(_) => {}
        }
    }
}
