//! The deliveries and give-backs that this node received in time. [`crate::arrivals`] tells the log of them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{
    Abstention, Blob, Delivery, GiveBack, LeaseId, LeaseOutcome, LeaseRecord, LeaseRequest,
    LeaseTime, Market, RequestKind, Rules, Signed, is_long,
};
use coppice_proof::{Address, Digest, ProofId};
use coppice_protocol::log::Request;
use tokio::time::Instant;

use super::{Holding, Holdings};
use crate::replica::{CheckState, Clearance, Replica};

/// A request that was here before its deadline, or seemed so when it came.
pub(crate) struct Received {
    pub(crate) request: LeaseRequest,
    pub(crate) envelope: Bytes,
    /// Nothing for a give-back.
    pub(crate) proof: Option<Blob>,
    /// What completes the task against which a span's proof is checked.
    pub(crate) children: Option<[ProofId; 2]>,
    /// The end of the lease's time to make good, or of the grace for a report of running out of time.
    pub(crate) deadline: LeaseTime,
    /// The lease's expiry, from which the market asks what has become of the request.
    pub(crate) expires_at: LeaseTime,
    pub(crate) received_at: LeaseTime,
    /// When it last came, from its prover or from a coordinator that relays it.
    pub(crate) seen_at: LeaseTime,
    pub(crate) check_state: Arc<CheckState>,
    /// The blob from which the next run would learn of it, and that memo's serial.
    pub(super) memo: Option<(Digest, u64)>,
    /// Whether an earlier run received it.
    pub(super) is_recalled: bool,
}

/// A backend's check of a proof whose lease has been given back meanwhile.
pub(super) struct Orphan {
    abstention: Abstention,
    check_state: Arc<CheckState>,
    pub(super) expires_at: LeaseTime,
}

impl Received {
    /// Whether it came in time and is not known to be a forgery.
    pub(super) fn may_save_bond(&self) -> bool {
        self.received_at < self.deadline && self.check_state.validity() != Some(false)
    }

    /// Whether it deserves an arrival: it may save the bond, and the market still awaits it.
    ///
    /// A revocation voids a give-back, even if the key is authorized again. Otherwise a prover could
    /// park an early give-back behind a revocation, stall, and then have it count.
    pub(crate) fn counts(&self, market: &Market) -> bool {
        let LeaseRequest { lease, kind, account, signer, .. } = self.request;
        self.may_save_bond()
            && market.awaits(lease, kind).is_some()
            && (self.proof.is_some() || market.may_work_since(account, signer, self.received_at))
    }
}

impl Holding {
    /// Notes that its `request` is at the coordinator `own` now, and is this `delivery` if it is one.
    pub(super) fn note_received(
        &mut self,
        own: Address,
        (request, envelope): (LeaseRequest, &Bytes),
        delivery: Option<Delivery>,
        market: &Market,
    ) {
        let seen_at = market.lease_time();
        if let Some(it) = &mut self.received {
            (it.received_at, it.seen_at) = (self.check_state.receive(seen_at), seen_at);
            return;
        }
        // The log remembers what a lost disk has forgotten, and a late resend must not undo that.
        if let Some(logged) = market.received_at(own, request.lease, request.digest) {
            self.check_state.recall(logged);
        }
        let received_at = self.check_state.receive(seen_at);
        let deadline = market.awaits(request.lease, request.kind).filter(|it| received_at < *it);
        self.received = deadline.map(|deadline| Received {
            request,
            envelope: envelope.clone(),
            proof: delivery.map(|it| it.proof),
            children: delivery.and_then(|it| it.children),
            deadline,
            expires_at: market.expiry(request.lease).unwrap_or(deadline),
            received_at,
            seen_at,
            check_state: self.check_state.clone(),
            memo: None,
            is_recalled: false,
        });
    }

    /// Its request, if that may save a bond.
    pub(super) fn saves(&self) -> Option<&Received> {
        self.received.as_ref().filter(|it| it.may_save_bond())
    }
}

impl Replica {
    /// Dates anew what came while this node's `market` was behind.
    pub(crate) fn correct_dates(&self, market: &Market) {
        let past = self.hindsight.lock().past(market);
        let mut holdings = self.holdings.lock();
        let all = holdings.accounts.values_mut().flat_map(|account| account.holdings.values_mut());
        for it in all.filter_map(|held| held.received.as_mut()) {
            it.received_at = it.check_state.correct(&past).unwrap_or(it.received_at);
        }
    }
}

impl Holdings {
    /// Holds a give-back of a claimed lease, and says whether it did.
    pub(crate) fn admit_give_back(&mut self, signed: &Signed<GiveBack>, market: &Market) -> bool {
        let (request, own) = (Request::GiveBack(signed.clone()), self.own);
        let awaited = market.awaits(signed.request.lease, RequestKind::GiveBack);
        let taken = awaited.and_then(|_| self.take_in(&request, Blob::of(&[]), market));
        let held = taken.and_then(|_| self.find_mut(&request));
        held.map(|it| it.note_received(own, (signed.into(), &signed.envelope), None, market))
            .is_some()
    }

    /// Whether this node holds no proof of the lease that a verdict may yet call forged. If so, it starts
    /// no check of one during the `pause`.
    pub(crate) fn clear_give_back(
        &mut self,
        prover: Address,
        lease: LeaseId,
        now: LeaseTime,
        pause: Duration,
    ) -> Clearance {
        let strictest = self.accounts.get(&prover).and_then(|account| {
            let requests = account.deliveries.get(&lease).into_iter().flat_map(|it| &it.all);
            let proofs = requests.filter_map(|it| account.holdings.get(it));
            let held = proofs.filter(|it| it.arrived.is_some() && it.expires_at >= now);
            held.map(|it| it.check_state.clearance()).max()
        });
        let clearance = strictest.unwrap_or(Clearance::Given);
        self.cleared
            .extend((clearance == Clearance::Given).then(|| (lease, Instant::now() + pause)));
        clearance
    }

    pub(super) fn find_mut(&mut self, request: &Request) -> Option<&mut Holding> {
        self.accounts.get_mut(&request.account())?.holdings.get_mut(&request.digest())
    }

    pub(crate) fn received(&self) -> impl Iterator<Item = &Received> {
        self.all().filter_map(|held| held.received.as_ref())
    }

    /// The long, undecided proofs of earlier runs. This run has not seen which workers took them.
    pub(crate) fn recalled_proofs(&self, market: &Market) -> impl Iterator<Item = Blob> {
        let recalled = self.received().filter(|it| it.is_recalled && it.counts(market));
        recalled.filter_map(|it| it.proof).filter(|proof| is_long(*proof))
    }

    /// Those that deserve an arrival, which the log lacks.
    pub(crate) fn unlogged(&self, market: &Market) -> impl Iterator<Item = &Received> {
        self.received()
            .filter(|it| market.lacks_arrival(self.own, &it.request) && it.counts(market))
    }

    /// The date of each delivery that this gateway has in its queues, and has yet to admit.
    pub(crate) fn queued_since(&self) -> impl Iterator<Item = LeaseTime> {
        self.all()
            .filter(|held| held.received.is_none())
            .filter_map(|it| it.check_state.queued_since())
    }

    /// The punctual proofs that a backend has not been able to check.
    pub(crate) fn unchecked(&self, now: LeaseTime) -> impl Iterator<Item = Abstention> {
        let held = self.all().filter_map(move |held| {
            let it = held.saves()?;
            let abstention = Abstention { lease: it.request.lease, proof: it.proof?.digest };
            let due_at = if it.received_at < it.expires_at { it.expires_at } else { it.deadline };
            held.check_state.is_unchecked(due_at <= now).then_some(abstention)
        });
        let failed = self.orphans.iter().filter(|it| it.check_state.is_unchecked(false));
        held.chain(failed.map(|it| it.abstention))
    }

    /// Goes on watching the checks of a lease that has ended by a give-back.
    pub(crate) fn keep_orphans(&mut self, ended: &LeaseRecord) {
        let Some(account) = self.accounts.get(&ended.prover) else { return };
        let is_given_back = ended.outcome == LeaseOutcome::GivenBack;
        let deliveries = account.deliveries.get(&ended.lease).filter(|_| is_given_back);
        let requests = deliveries.into_iter().flat_map(|it| &it.all);
        let orphan = |held: &Holding| {
            let abstention = Abstention { lease: ended.lease, proof: held.arrived? };
            let expires_at = ended.ended_at + Rules::ABSTENTION_WAIT;
            let check_state =
                held.check_state.is_unchecked(true).then(|| held.check_state.clone())?;
            Some(Orphan { abstention, check_state, expires_at })
        };
        self.orphans.extend(requests.filter_map(|it| account.holdings.get(it)).filter_map(orphan));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dated_upload_holds_the_frontier_until_it_is_admitted_or_dropped() {
        let mut holdings = Holdings::with_limit(Address([2; 20]), 1);
        let account = holdings.accounts.entry(Address([1; 20])).or_default();
        let check_state = account.add(Digest::ZERO, Holding::new(1, LeaseTime(60)), 1).unwrap();
        let [call, case, resend] = [(); 3].map(Arc::new);
        check_state.note_queued(LeaseTime(1), &call);
        check_state.keep_queued(&case);
        check_state.note_queued(LeaseTime(2), &resend);
        drop(call);
        assert!(holdings.queued_since().eq([LeaseTime(1)]), "its case outlives its caller");
        drop(case);
        assert!(holdings.queued_since().eq([LeaseTime(2)]));
        check_state.note_dequeued();
        assert_eq!(holdings.queued_since().count(), 0);
    }

    #[test]
    fn a_check_that_fails_after_its_lease_was_given_back_is_still_an_abstention() {
        let (prover, lease) = (Address([1; 20]), "kestrel/0/0.0/0".parse().unwrap());
        let mut holdings = Holdings::with_limit(Address([2; 20]), 1);
        let account = holdings.accounts.entry(prover).or_default();
        let held = Holding { arrived: Some(Digest::ZERO), ..Holding::new(1, LeaseTime(60)) };
        let check_state = account.add(Digest::ZERO, held, 1).unwrap();
        account.deliveries.entry(lease).or_default().all.push(Digest::ZERO);
        check_state.refer_to_backend();

        let now = LeaseTime(1);
        holdings.keep_orphans(&LeaseRecord {
            height: 0,
            children: None,
            lease,
            prover,
            machine: None,
            offered_at: now,
            term: None,
            ended_at: now,
            outcome: LeaseOutcome::GivenBack,
            proof: None,
        });
        holdings.release_lease(prover, lease);
        assert_eq!(holdings.unchecked(now).count(), 0, "its check may yet succeed");
        check_state.form_opinion(|| None);
        assert!(holdings.unchecked(now).eq([Abstention { lease, proof: Digest::ZERO }]));
    }
}
