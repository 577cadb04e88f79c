//! What this node tells the market of the deliveries and give-backs that it had in time.
//!
//! | it | when |
//! |---|---|
//! | names a delivery | at its lease's expiry, even if its check is still to come |
//! | names a give-back | at once, since its price depends on when it came |
//! | names either again | now and then after the expiry, while somebody still works on it |
//! | takes the name back | if the proof turns out bad, or the key that signed a give-back is revoked |
//! | abstains | if a backend has failed at the proof, or is still at it at the expiry |

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{
    Abstention, Blob, GiveBack, LeaseId, LeaseOutcome, LeaseRecord, LeaseTime, Market, Name, Rules,
    Signed, Span,
};
use coppice_proof::{Address, Digest};
use coppice_protocol::log::Request;

use super::{Holding, Holdings, lease_of};
use crate::replica::Docket;

/// How often a name is renewed. Several renewals may be lost before it runs out.
const RENEWAL_INTERVAL: Span = Span(Name::LIFETIME.0 / 5);

/// A request that was here before its lease's expiry.
pub(super) struct Punctual {
    pub(super) lease: LeaseId,
    expiry: LeaseTime,
    account: Address,
    signer: Address,
    envelope: Bytes,
    /// Nothing for a give-back.
    proof: Option<Blob>,
    received_at: LeaseTime,
    /// When it last came, from its prover or from a coordinator that relays it.
    seen_at: LeaseTime,
    /// The blob from which the next run would learn of it.
    pub(super) memo: Option<Digest>,
}

/// A backend's check of a proof whose lease has been given back meanwhile.
pub(super) struct Orphan {
    abstention: Abstention,
    docket: Arc<Docket>,
    pub(super) expires_at: LeaseTime,
}

impl Punctual {
    fn has_lost_its_key(&self, market: &Market) -> bool {
        market.may_work(self.account, self.signer).is_err()
    }

    /// Whether a revocation has stopped it. A delivery that was here first still counts.
    fn is_void(&self, market: &Market) -> bool {
        self.proof.is_none() && self.has_lost_its_key(market)
    }
}

impl Holding {
    /// Notes that its request is here now, with its `proof` if it has one.
    pub(super) fn witness<T>(
        &mut self,
        signed: &Signed<T>,
        lease: LeaseId,
        proof: Option<Blob>,
        market: &Market,
    ) {
        let seen_at = market.lease_time();
        let received_at = self.docket.receive(seen_at);
        let (&Signed { account, signer, .. }, envelope) = (signed, signed.envelope.clone());
        let memo = self.punctual.as_ref().and_then(|it| it.memo);
        self.punctual = market.expiry(lease).filter(|expiry| received_at < *expiry).map(|expiry| {
            Punctual { lease, expiry, account, signer, envelope, proof, received_at, seen_at, memo }
        });
    }

    /// Its request, if that came in time and is neither revoked nor known to be a forgery.
    pub(super) fn saves(&self) -> Option<&Punctual> {
        self.punctual.as_ref().filter(|_| !self.is_revoked && self.docket.validity() != Some(false))
    }

    /// The same, if the market would also take its signature.
    fn may_apply(&self, market: &Market) -> Option<&Punctual> {
        self.saves().filter(|it| !it.is_void(market))
    }

    /// Its request, if the market has yet to hear of it from this node.
    fn untold(&self, request: Digest, market: &Market, own: Address) -> Option<&Punctual> {
        self.may_apply(market).filter(|it| {
            market.heeds_name(own, it.lease, request) && market.heeds_abstention(own, it.lease)
        })
    }

    /// What there is to tell the market of it, besides an abstention.
    fn name(&self, request: Digest, market: &Market, own: Address) -> Option<Name> {
        let (it, now) = (self.punctual.as_ref()?, market.lease_time());
        if it.proof.is_some() && now < it.expiry {
            return None;
        }
        let received_at = self.may_apply(market).map(|it| it.received_at);
        let is_news = match market.named_at(own, it.lease, request) {
            None => self.untold(request, market, own).is_some() && !self.docket.is_unchecked(true),
            Some(_) if received_at.is_none() => true,
            Some(named_at) => {
                now >= named_at.max(it.expiry) + RENEWAL_INTERVAL
                    && (it.seen_at > named_at || self.docket.is_being_checked())
            }
        };
        is_news.then_some(Name { lease: it.lease, request, received_at })
    }
}

impl Holdings {
    /// Holds a give-back of a claimed lease, and says whether it did.
    pub(crate) fn admit_give_back(&mut self, signed: &Signed<GiveBack>, market: &Market) -> bool {
        let (request, lease) = (Request::GiveBack(signed.clone()), signed.request.lease);
        let taken =
            market.expiry(lease).and_then(|_| self.take_in(&request, Blob::of(&[]), market));
        let held = taken.and_then(|_| self.find_mut(&request));
        held.map(|held| held.witness(signed, lease, None, market)).is_some()
    }

    /// Holds a request again that an earlier run had at `received_at`.
    pub(crate) fn recall(&mut self, request: &Request, received_at: LeaseTime, market: &Market) {
        let blob = request.blob().unwrap_or_else(|| Blob::of(&[]));
        let Some(docket) = self.hold(request, blob, market) else { return };
        docket.receive(received_at);
        match request {
            Request::GiveBack(signed) => _ = self.admit_give_back(signed, market),
            _ => _ = self.admit(request, blob, market),
        }
    }

    pub(crate) fn finish_recall(&mut self) {
        self.has_recalled = true;
    }

    /// Whether it cannot yet tell if `request` came in time, since an earlier run may have had it.
    pub(crate) fn has_yet_to_recall(&self, request: &Request, market: &Market) -> bool {
        let expiry = lease_of(request).and_then(|lease| market.expiry(lease));
        !self.has_recalled && expiry.is_some_and(|expiry| expiry <= market.lease_time())
    }

    /// Vouches no more for the give-backs of `account`'s former hot key. Otherwise a prover could park
    /// an early one behind a revocation, stall, and then authorize the key again.
    pub(crate) fn note_revocation(&mut self, account: Address, market: &Market) {
        let holdings = self.accounts.get_mut(&account).into_iter();
        for held in holdings.flat_map(|it| it.holdings.values_mut()) {
            held.is_revoked |= held.punctual.as_ref().is_some_and(|it| it.is_void(market));
        }
    }

    /// If the request came in time, keeps the blob that `make` makes of its lease, envelope and time.
    pub(crate) fn keep_memo<T>(
        &mut self,
        request: &Request,
        make: impl FnOnce(LeaseId, &Bytes, LeaseTime) -> (Digest, T),
    ) -> Option<T> {
        let it = self.find_mut(request)?.punctual.as_mut()?;
        let (digest, memo) = make(it.lease, &it.envelope, it.received_at);
        it.memo = Some(digest);
        Some(memo)
    }

    fn find_mut(&mut self, request: &Request) -> Option<&mut Holding> {
        self.accounts.get_mut(&request.account())?.holdings.get_mut(&request.digest())
    }

    fn by_request(&self) -> impl Iterator<Item = (Digest, &Holding)> {
        let all = self.accounts.values().flat_map(|account| &account.holdings);
        all.map(|(request, held)| (*request, held))
    }

    /// See [`coppice_market::Workload::cleared_until`]. It waits only until the market has heard of a request.
    pub(crate) fn cleared_until(&self, market: &Market, own: Address) -> LeaseTime {
        if !self.has_recalled {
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
    /// key is revoked does not wait, since its prover will not send it again.
    pub(crate) fn stranded(&self, market: &Market, after: Span) -> Vec<(Bytes, Option<Blob>)> {
        let stranded = |(request, held): (Digest, &Holding)| {
            let it = held.may_apply(market).filter(|it| market.expiry(it.lease).is_some())?;
            let is_stranded = it.proof.is_none()
                || (it.expiry + after <= market.lease_time() || it.has_lost_its_key(market))
                    && market.is_named_by_majority(it.lease, request)
                    && !held.docket.is_being_checked()
                    && !held.docket.is_unchecked(false);
            is_stranded.then(|| (it.envelope.clone(), it.proof))
        };
        self.by_request().filter_map(stranded).collect()
    }

    /// The punctual proofs that a backend has not been able to check.
    pub(crate) fn unchecked(&self, now: LeaseTime) -> impl Iterator<Item = Abstention> {
        let held = self.all().filter_map(move |held| {
            let it = held.punctual.as_ref()?;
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
