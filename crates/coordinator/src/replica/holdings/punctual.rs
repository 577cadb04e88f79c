//! What this node tells the market of the deliveries and give-backs that it had in time.
//!
//! | it | when |
//! |---|---|
//! | names a delivery | at its lease's expiry, even if its check is still to come, or the job has been given back since |
//! | names a valid one sooner | if it has failed to pass that on, since its disk may have the only copy |
//! | names a give-back | at once, since its price depends on when it came |
//! | names either again | now and then after the expiry, while somebody still works on it |
//! | takes the name back | if it turns out [late](crate::replica::hindsight) or forged, or the key that signed a give-back is revoked |
//! | abstains | if a backend has failed at the proof, or is still at it at the expiry |

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{
    Abstention, Blob, GiveBack, LeaseId, LeaseOutcome, LeaseRecord, LeaseTime, Market, Name,
    RequestKind, Rules, Signed, Span,
};
use coppice_proof::{Address, Digest, Task};
use coppice_protocol::log::Request;

use super::{Holding, Holdings, MAX_PROOFS_PER_LEASE, Memory};
use crate::replica::Docket;
use crate::replica::hindsight::Past;
use crate::storage::Content;

/// How often a name is renewed. Several renewals may be lost before it runs out.
const RENEWAL_INTERVAL: Span = Span(Name::LIFETIME.0 / 5);
/// What a digest takes on the disk, at most.
const REFUTATION_BYTES: u64 = 96;
/// What is left for a lease's memos, once each of its proofs has had space for a refutation.
pub(crate) const MEMO_BYTES: u64 =
    Rules::MEMO_BYTES_PER_LEASE - MAX_PROOFS_PER_LEASE as u64 * REFUTATION_BYTES;

/// A request that was here before its deadline, or seemed so when it came.
pub(super) struct Punctual {
    pub(super) lease: LeaseId,
    pub(super) kind: RequestKind,
    /// Its lease's, or the end of the grace for a report of running out of time.
    expiry: LeaseTime,
    account: Address,
    signer: Address,
    pub(super) envelope: Bytes,
    /// Nothing for a give-back.
    proof: Option<Blob>,
    received_at: LeaseTime,
    /// When it last came, from its prover or from a coordinator that relays it.
    seen_at: LeaseTime,
    /// The blob from which the next run would learn of it, and that memo's serial.
    pub(super) memo: Option<(Digest, u64)>,
    /// The blob from which the next run would learn that its proof is junk.
    pub(super) refutation: Option<Digest>,
    /// Whether this gateway has sent it round, and found no majority.
    went_in_vain: bool,
    /// Whether it is to be sent round again, since this node or a peer has restarted.
    pub(super) is_asked_for: bool,
}

/// A backend's check of a proof whose lease has been given back meanwhile.
pub(super) struct Orphan {
    abstention: Abstention,
    docket: Arc<Docket>,
    pub(super) expires_at: LeaseTime,
}

impl Punctual {
    fn is_in_time(&self) -> bool {
        self.received_at < self.expiry
    }

    /// Whether a revocation has stopped it. A delivery that was here first still counts.
    ///
    /// It stays void if the key is authorized again. Otherwise a prover could park an early give-back
    /// behind a revocation, stall, and then have it count.
    fn is_void(&self, market: &Market) -> bool {
        self.proof.is_none() && !market.may_work_since(self.account, self.signer, self.received_at)
    }
}

impl Holding {
    /// Notes that its request is here now, with its `proof` if it has one.
    pub(super) fn note_receipt<T>(
        &mut self,
        signed: &Signed<T>,
        lease: LeaseId,
        kind: RequestKind,
        proof: Option<Blob>,
        market: &Market,
    ) {
        let seen_at = market.lease_time();
        let received_at = self.docket.receive(seen_at);
        if let Some(it) = &mut self.punctual {
            (it.received_at, it.seen_at) = (received_at, seen_at);
            return;
        }
        let expiry = market.awaits(lease, kind).filter(|expiry| received_at < *expiry);
        self.punctual = expiry.map(|expiry| Punctual {
            lease,
            kind,
            expiry,
            account: signed.account,
            signer: signed.signer,
            envelope: signed.envelope.clone(),
            proof,
            received_at,
            seen_at,
            memo: None,
            refutation: None,
            went_in_vain: false,
            is_asked_for: false,
        });
    }

    /// Its request, if that came in time and is not known to be a forgery.
    pub(super) fn saves(&self) -> Option<&Punctual> {
        let may_be_valid =
            |it: &Punctual| self.docket.validity().unwrap_or(it.refutation.is_none());
        self.punctual.as_ref().filter(|it| it.is_in_time() && may_be_valid(it))
    }

    /// Its lease and its proof, if that is junk, and only its bytes would tell the next run so.
    pub(super) fn unrefuted(&self) -> Option<(LeaseId, Blob)> {
        let it =
            self.punctual.as_ref().filter(|it| it.memo.is_some() && it.refutation.is_none())?;
        (self.docket.validity() == Some(false)).then_some((it.lease, it.proof?))
    }

    /// The same, if it also matters to the market.
    pub(super) fn counts(&self, market: &Market) -> Option<&Punctual> {
        let is_awaited = |it: &Punctual| market.awaits(it.lease, it.kind).is_some();
        self.saves().filter(|it| is_awaited(it) && !it.is_void(market))
    }

    /// Its request, if the market has yet to hear of it from this node.
    fn untold(&self, request: Digest, market: &Market, own: Address) -> Option<&Punctual> {
        self.counts(market).filter(|it| market.heeds_name(own, it.lease, request))
    }

    /// What there is to tell the market of it, besides an abstention.
    fn name(&self, request: Digest, market: &Market, own: Address) -> Option<Name> {
        let (it, now) = (self.punctual.as_ref()?, market.lease_time());
        let is_at_risk = it.went_in_vain && self.docket.validity() == Some(true);
        if it.proof.is_some() && now < it.expiry && !is_at_risk {
            return None;
        }
        let received_at = self.counts(market).map(|it| it.received_at);
        // An abstention saves the bond only until the job is given back.
        let abstains = || self.docket.is_unchecked(true) && market.expiry(it.lease).is_some();
        let is_news = match market.named_at(own, it.lease, request) {
            None => self.untold(request, market, own).is_some() && !abstains(),
            Some(_) if received_at.is_none() => true,
            Some(named_at) => {
                now >= named_at.max(it.expiry) + RENEWAL_INTERVAL
                    && (it.seen_at > named_at || self.docket.is_being_checked())
            }
        };
        is_news.then_some(Name { lease: it.lease, request, kind: it.kind, received_at })
    }
}

impl Holdings {
    /// Holds a give-back of a claimed lease, and says whether it did.
    pub(crate) fn admit_give_back(&mut self, signed: &Signed<GiveBack>, market: &Market) -> bool {
        let (request, lease) = (Request::GiveBack(signed.clone()), signed.request.lease);
        let taken =
            market.expiry(lease).and_then(|_| self.take_in(&request, Blob::of(&[]), market));
        let held = taken.and_then(|_| self.find_mut(&request));
        held.map(|held| held.note_receipt(signed, lease, signed.request.kind(), None, market))
            .is_some()
    }

    /// If the request came in time, keeps the blob that `make` makes of its lease, envelope, time
    /// and serial. Gives it and that serial, unless the lease's other memos have left it no space.
    pub(crate) fn keep_memo(
        &mut self,
        request: &Request,
        make: impl FnOnce(LeaseId, &Bytes, LeaseTime, u64) -> Content,
    ) -> Option<(Content, u64)> {
        let account = self.accounts.get_mut(&request.account())?;
        let it = account.holdings.get_mut(&request.digest())?.punctual.as_mut()?;
        let serial = it.memo.map_or(self.next_memo, |(_, serial)| serial);
        let memo = make(it.lease, &it.envelope, it.received_at, serial);
        if it.memo != Some((memo.blob().digest, serial)) {
            let taken = &mut account.deliveries.get_mut(&it.lease)?.memo_bytes;
            let sum = *taken + memo.stored_length();
            *taken = (sum <= MEMO_BYTES).then_some(sum)?;
            it.memo = Some((memo.blob().digest, serial));
            self.next_memo = self.next_memo.max(serial + 1);
        }
        Some((memo, serial))
    }

    /// Notes that this gateway has found no majority for a request.
    pub(crate) fn note_in_vain(&mut self, request: &Request) {
        let punctual = self.find_mut(request).and_then(|held| held.punctual.as_mut());
        punctual.into_iter().for_each(|it| it.went_in_vain = true);
    }

    /// The junk that has a memo, and no refutation yet.
    pub(crate) fn unrefuted(&self) -> Vec<(LeaseId, Blob)> {
        self.all().filter_map(Holding::unrefuted).collect()
    }

    /// Notes that the disk has a `refutation` of this `proof`, in whatever guises that came.
    pub(crate) fn refute(&mut self, lease: LeaseId, proof: Blob, refutation: Digest) {
        let all = self.all_mut().flat_map(|held| &mut held.punctual);
        let guises = all.filter(|it| (it.lease, it.proof) == (lease, Some(proof)));
        guises.for_each(|it| it.refutation = Some(refutation));
    }

    /// Dates anew what came while this node's market was behind.
    pub(crate) fn correct_dates(&mut self, past: &Past) {
        for Holding { punctual, docket, .. } in self.all_mut() {
            if let Some(it) = punctual {
                it.received_at = docket.correct(past).unwrap_or(it.received_at);
            }
        }
    }

    pub(super) fn all_mut(&mut self) -> impl Iterator<Item = &mut Holding> {
        self.accounts.values_mut().flat_map(|account| account.holdings.values_mut())
    }

    pub(super) fn find_mut(&mut self, request: &Request) -> Option<&mut Holding> {
        self.accounts.get_mut(&request.account())?.holdings.get_mut(&request.digest())
    }

    pub(super) fn by_request(&self) -> impl Iterator<Item = (Digest, &Holding)> {
        let all = self.accounts.values().flat_map(|account| &account.holdings);
        all.map(|(request, held)| (*request, held))
    }

    /// See [`coppice_market::Workload::cleared_until`]. It waits only until the market has heard of a request.
    pub(crate) fn cleared_until(&self, market: &Market, own: Address) -> LeaseTime {
        if self.memory != Memory::Whole {
            return market.coordinator(own).unwrap_or_default().workload.cleared_until;
        }
        let now = market.lease_time();
        let has_expired =
            |held: &Holding| held.punctual.as_ref().is_some_and(|it| it.expiry <= now);
        let expired = self.by_request().filter(|(_, held)| has_expired(held));
        let untold = expired.filter_map(|(request, held)| held.untold(request, market, own));
        untold.map(|it| it.expiry).fold(now, LeaseTime::min)
    }

    /// The names to give, to renew and to take back.
    pub(crate) fn names(&self, market: &Market, own: Address) -> impl Iterator<Item = Name> {
        self.by_request().filter_map(move |(request, held)| held.name(request, market, own))
    }

    /// The signed requests to send again, with their proofs: each give-back, and each delivery that a
    /// majority has named and that the log still lacks so long `after` its lease's expiry. One whose
    /// key is revoked does not wait, since its prover will not send it again. After a restart of
    /// this node or a peer each goes once in any case, so that nobody need stay in doubt.
    pub(crate) fn stranded(&mut self, market: &Market, after: Span) -> Vec<(Bytes, Option<Blob>)> {
        let stranded = |(request, held): (Digest, &Holding)| {
            let it = held.counts(market).filter(|it| market.expiry(it.lease).is_some())?;
            let is_overdue = it.expiry + after <= market.lease_time()
                || market.may_work(it.account, it.signer).is_err();
            let is_stranded = it.proof.is_none()
                || (it.is_asked_for
                    || is_overdue && market.is_named_by_majority(it.lease, request))
                    && held.docket.is_idle();
            is_stranded.then(|| (it.envelope.clone(), it.proof))
        };
        let stranded = self.by_request().filter_map(stranded).collect();
        self.all_mut().flat_map(|held| &mut held.punctual).for_each(|it| it.is_asked_for = false);
        stranded
    }

    /// The proofs that would save a bond, and that nobody has checked or is checking.
    pub(crate) fn unjudged(&self, market: &Market) -> Vec<(Task, Blob, Arc<Docket>)> {
        let unjudged = |held: &Holding| {
            let it = held.counts(market)?;
            (held.docket.is_idle() && held.docket.validity().is_none()).then_some(())?;
            Some((market.task(it.lease)?, it.proof?, held.docket.clone()))
        };
        self.all().filter_map(unjudged).collect()
    }

    /// The punctual proofs that a backend has not been able to check.
    pub(crate) fn unchecked(&self, now: LeaseTime) -> impl Iterator<Item = Abstention> {
        let held = self.all().filter_map(move |held| {
            let it = held.saves()?;
            let abstention = Abstention { lease: it.lease, proof: it.proof?.digest };
            held.docket.is_unchecked(it.expiry <= now).then_some(abstention)
        });
        let failed = self.orphans.iter().filter(|it| it.docket.is_unchecked(false));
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
            let docket = held.docket.is_unchecked(true).then(|| held.docket.clone())?;
            Some(Orphan { abstention, docket, expires_at })
        };
        self.orphans.extend(requests.filter_map(|it| account.holdings.get(it)).filter_map(orphan));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_that_fails_after_its_lease_was_given_back_is_still_an_abstention() {
        let (prover, lease) = (Address([1; 20]), "kestrel/0/0.0/0".parse().unwrap());
        let mut holdings = Holdings::with_limit(1);
        let account = holdings.accounts.entry(prover).or_default();
        let held = Holding { arrived: Some(Digest::ZERO), ..Holding::new(1, LeaseTime(60)) };
        let docket = account.add(Digest::ZERO, held, 1).unwrap();
        account.deliveries.entry(lease).or_default().all.push(Digest::ZERO);
        docket.refer_to_backend();

        let now = LeaseTime(1);
        holdings.keep_orphans(&LeaseRecord {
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
        docket.form_opinion(|| None);
        assert!(holdings.unchecked(now).eq([Abstention { lease, proof: Digest::ZERO }]));
    }
}
