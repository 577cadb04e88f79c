//! How a node that starts learns what came in time during its earlier runs.
//!
//! It reads its own memos first. They are numbered, and the watermark says which of them must be there.
//! If some are not, or a reboot has erased the watermark, its disk may be old, empty or damaged. It then
//! asks what the others have, and tells the market that it is in doubt wherever it lacks that. Only
//! then does it clear any further expiry, or count as recovered.
//!
//! It may also have lost a proof that nobody else has yet. So if a memo is missing, or its own last
//! reading tells of a longer log than it found, it denies no proof for the leases of that time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use coppice_market::{Blob, Doubt, LeaseId, LeaseTime, Market, RequestKind};
use coppice_proof::{Address, Digest};
use coppice_protocol::SignedRequest;
use coppice_protocol::log::Request;

use super::{Holding, Holdings, lease_of};

/// One signed request of each lease and kind.
pub(crate) type Exhibits = BTreeMap<(LeaseId, RequestKind), SignedRequest>;

/// How much a node knows of what came in time before it started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Memory {
    Unread,
    /// What its disk had.
    Own,
    /// The same, and the disk is known to have lost something from before this time.
    Partial(LeaseTime),
    /// The disk has lost nothing, or the market has heard of all that it may have lost.
    Whole,
}

impl Holdings {
    /// Holds a request again that an earlier run had at `received_at`. Gives nothing if it cannot.
    pub(crate) fn recall(
        &mut self,
        request: &Request,
        received_at: LeaseTime,
        market: &Market,
    ) -> Option<()> {
        let blob = request.blob().unwrap_or_else(|| Blob::of(&[]));
        self.hold(request, blob, market)?.recall(received_at);
        match request {
            Request::GiveBack(signed) => _ = self.admit_give_back(signed, market),
            _ => _ = self.admit(request, blob, market),
        }
        self.find_mut(request)?.punctual.as_mut().map(|it| it.is_asked_for = true)
    }

    /// Notes that the memo with this `serial` is on the disk, or never will be.
    pub(crate) fn note_memo(&mut self, serial: u64) {
        self.written.end = self.written.end.max(serial + 1);
    }

    /// Lets the next run do without the memos that matter no more, and so may be swept.
    pub(crate) fn forget_memos(&mut self) {
        let serials = self.all().filter_map(|held| Some(held.saves()?.memo?.1));
        self.written.start = serials.fold(self.written.end, u64::min);
    }

    /// The memos that the next run must find to know all that this one does, once that is all.
    pub(crate) fn needed_memos(&self) -> Option<Range<u64>> {
        (self.memory == Memory::Whole).then(|| self.written.clone())
    }

    /// See [`coppice_market::Workload::synced`]. A loss must show until the market has heard of it.
    pub(crate) fn synced_to_report(&self, synced: u64, market: &Market, own: Address) -> u64 {
        match self.memory {
            Memory::Unread | Memory::Own => {
                market.coordinator(own).unwrap_or_default().workload.synced
            }
            Memory::Partial(_) => u64::MAX,
            Memory::Whole => synced,
        }
    }

    /// Whether it cannot yet tell if `request` came in time, since an earlier run may have had it.
    pub(crate) fn has_yet_to_recall(&self, request: &Request, market: &Market) -> bool {
        let expiry = lease_of(request).and_then(|lease| market.expiry(lease));
        self.memory == Memory::Unread && expiry.is_some_and(|expiry| expiry <= market.lease_time())
    }

    /// Each request that this node had in time and that the log lacks, for a peer that has started.
    pub(crate) fn list_for_peer(&mut self, market: &Market) -> Vec<(Doubt, Digest)> {
        self.all_mut().flat_map(|held| &mut held.punctual).for_each(|it| it.is_asked_for = true);
        let list = self.by_request().filter_map(|(request, held)| {
            held.counts(market).map(|it| {
                (
                    Doubt { lease: it.lease, kind: it.kind, witness: None, is_inherited: false },
                    request,
                )
            })
        });
        list.collect()
    }

    /// Of the requests that this node had in time and that `are_wanted`, those whose like the log has yet to show.
    pub(crate) fn exhibits(
        &self,
        market: &Market,
        are_wanted: impl Fn(LeaseId, Digest) -> bool,
    ) -> Exhibits {
        let exhibit = |(request, held): (Digest, &Holding)| {
            let it = held.counts(market).filter(|it| market.lacks_exhibit(it.lease, it.kind))?;
            are_wanted(it.lease, request).then_some(())?;
            Some(((it.lease, it.kind), SignedRequest::decode(it.envelope.clone()).ok()?))
        };
        self.by_request().filter_map(exhibit).collect()
    }

    /// The doubts that the market has yet to hear, given what the peers have `listed`.
    pub(crate) fn doubts(
        &self,
        listed: &[(Doubt, Digest)],
        market: &Market,
        own: Address,
    ) -> BTreeSet<Doubt> {
        let held = self.by_request().filter_map(|(request, held)| {
            let it = held.punctual.as_ref()?;
            Some([Some(request), None].map(|request| (it.lease, it.kind, request)))
        });
        let held: BTreeSet<_> = held.flatten().collect();
        // All who had a request may have lost it, one after another. Then their doubts are in the log.
        let heard = listed.iter().map(|&(it, request)| (it, Some(request))).chain(market.rumours());
        let heard = heard.filter(|(it, _)| !market.lacks_exhibit(it.lease, it.kind));
        let lacked = heard.filter(|(it, request)| !held.contains(&(it.lease, it.kind, *request)));
        let lost_at = if let Memory::Partial(time) = self.memory { Some(time) } else { None };
        let earlier = lost_at.into_iter().flat_map(|time| market.claimed_by(time));
        let earlier = earlier.map(|lease| Doubt {
            lease,
            kind: RequestKind::Delivery,
            witness: None,
            is_inherited: false,
        });
        let since = match self.memory {
            Memory::Whole => LeaseTime::default(),
            // What an earlier run has cleared, it has said all about.
            _ => self.cleared_until(market, own),
        };
        let is_recent = |it: &Doubt| market.awaits(it.lease, it.kind) >= Some(since);
        let is_inherited = self.memory == Memory::Whole;
        let doubts = lacked.map(|(doubt, _)| Doubt { is_inherited, ..doubt }).chain(earlier);
        doubts.filter(|doubt| is_recent(doubt) && market.heeds_doubt(own, *doubt)).collect()
    }
}
