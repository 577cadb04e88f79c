//! A coordinator logs which deliveries and give-backs it received in time.

use coppice_proof::{Address, Digest};
use coppice_scheduler::LeaseEvent;

use crate::{
    Arrival, ArrivalBatch, LeaseId, LeaseRequest, LeaseTime, Market, Receipt, Refusal, RequestKind,
};

impl Market {
    /// The deadline for this `kind` of request, if one that came before then could still save the lease's bond.
    /// For a delivery that would be its claim, that is the soonest expiry that the lease could get.
    pub fn awaits(&self, id: LeaseId, kind: RequestKind) -> Option<LeaseTime> {
        let lease = self.rollups.find_lease(id).ok()?.1;
        let deadline = lease.awaits(kind).map(|term| kind.deadline(term, &self.rules));
        lease
            .takes(kind)
            .then(|| deadline.unwrap_or(self.clock.lease_time() + lease.terms.time_allowed))
    }

    /// Whether `coordinator`'s arrival for this `request` would be taken, and has not been.
    pub fn lacks_arrival(&self, coordinator: Address, request: &LeaseRequest) -> bool {
        let Ok((_, lease)) = self.rollups.find_lease(request.lease) else { return false };
        lease.arrivals.has_place_for(coordinator, request.digest) && self.takes_arrivals(request)
    }

    /// The time on `coordinator`'s arrival for this `request`, if that stands and still matters.
    pub fn received_at(
        &self,
        coordinator: Address,
        id: LeaseId,
        request: Digest,
    ) -> Option<LeaseTime> {
        self.rollups.find_lease(id).ok()?.1.awaited_request(request)?.received_at(coordinator)
    }

    /// When an arrival for an open lease was last given or renewed.
    pub fn arrivals_renewed_at(&self, id: LeaseId) -> Option<LeaseTime> {
        Some(self.rollups.find_lease(id).ok()?.1.arrivals.renewed_at)
    }

    /// Whether a majority received this `request` in time, and its lease is still open.
    pub fn has_majority_of_arrivals(&self, id: LeaseId, request: Digest) -> bool {
        let Ok((_, lease)) = self.rollups.find_lease(id) else { return false };
        lease.received_by_majority_at(request, &self.clock).is_some()
    }

    /// Whether `coordinator` may have lost a request for which the others have yet to log their arrivals.
    pub fn has_uncovered_gap(&self, coordinator: Address) -> bool {
        self.clock.frontiers().has_uncovered_gap(coordinator)
    }

    /// The end of the latest period for which `coordinator` cannot say what it received.
    pub fn last_gap_end(&self, coordinator: Address) -> Option<LeaseTime> {
        self.clock.frontiers().gaps(coordinator).last().map(|gap| gap.until)
    }

    /// Whether the log has all that `coordinator` had received when the latest change of members became joint.
    pub fn has_handed_over(&self, coordinator: Address) -> bool {
        self.clock.frontiers().has_handed_over(coordinator)
    }

    /// An arrival takes the vote of each member with a gap, so it counts only for a request that the prover has signed.
    fn takes_arrivals(&self, request: &LeaseRequest) -> bool {
        let Ok((_, lease)) = self.rollups.find_lease(request.lease) else { return false };
        lease.takes(request.kind)
            && request.account == lease.prover
            && self.accounts.may_have_worked(lease.prover, request.signer, lease.terms.offered_at)
    }

    pub(crate) fn note_arrivals(&mut self, batch: ArrivalBatch) -> Result<Receipt, Refusal> {
        let ArrivalBatch { coordinator, signed_at, arrivals } = batch;
        self.check_enrolled(coordinator)?;
        let signed_at = signed_at.min(self.clock.lease_time());
        // A lease may well have ended while its arrival was on the way.
        for arrival in arrivals {
            if self.takes_arrivals(&arrival.request) {
                self.note_arrival(coordinator, arrival, signed_at);
            }
        }
        Ok(Receipt::Applied)
    }

    fn note_arrival(&mut self, coordinator: Address, arrival: Arrival, signed_at: LeaseTime) {
        let LeaseRequest { lease: id, digest, signer, kind, .. } = arrival.request;
        let (lease, now) = (self.rollups.lease_mut(id), self.clock.lease_time());
        let before = lease.received_by_majority_at(digest, &self.clock);
        let arrivals = &mut lease.arrivals;
        arrivals.note(coordinator, (digest, signer, kind), arrival.received_at);
        if arrivals.find(digest).is_some_and(|it| it.received_at(coordinator).is_some()) {
            arrivals.renewed_at = arrivals.renewed_at.max(signed_at);
        }
        let event = match (kind, before, lease.received_by_majority_at(digest, &self.clock)) {
            // A liar's date may lie in the future, where no verdict would overtake it.
            (RequestKind::Delivery, None, Some(at)) => LeaseEvent::Received(at.min(now)),
            (RequestKind::Delivery, Some(_), None) => LeaseEvent::Withdrawn,
            _ => return,
        };
        if event != LeaseEvent::Withdrawn {
            self.claim_by_delivery(id);
        }
        self.scheduler.lease_changed(id, event);
    }
}
