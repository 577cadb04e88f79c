//! Which memos the [journal](crate::arrivals) has written, and what a node that starts has read back from it.
//!
//! Memos are numbered, and the boot gate's watermark says which of them the next run must find.

use std::ops::Range;

use bytes::Bytes;
use coppice_market::{Blob, JournalLoss, LeaseId, LeaseTime, Market, Rules};
use coppice_protocol::log::Request;

use super::{Holdings, lease_of};
use crate::storage::Content;

/// How much a node knows of what it received before it started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JournalState {
    Unread,
    /// The journal may lack memos, and the market has yet to hear of that.
    Incomplete(JournalLoss),
    /// The journal lacks nothing, or the market has a gap for what it may lack.
    Complete,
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
        self.find_mut(request)?.received.as_mut().map(|it| it.is_recalled = true)
    }

    /// If the request came in time, keeps the blob that `make` makes of its lease, envelope, time
    /// and serial. Gives it and that serial, unless the lease's other memos have left it no space.
    pub(crate) fn keep_memo(
        &mut self,
        request: &Request,
        make: impl FnOnce(LeaseId, &Bytes, LeaseTime, u64) -> Content,
    ) -> Option<(Content, u64)> {
        let account = self.accounts.get_mut(&request.account())?;
        let it = account.holdings.get_mut(&request.digest())?.received.as_mut()?;
        let serial = it.memo.map_or(self.next_memo, |(_, serial)| serial);
        let memo = make(it.request.lease, &it.envelope, it.received_at, serial);
        if it.memo != Some((memo.blob().digest, serial)) {
            let taken = &mut account.deliveries.get_mut(&it.request.lease)?.memo_bytes;
            let sum = *taken + memo.stored_length();
            *taken = (sum <= Rules::MEMO_BYTES_PER_LEASE).then_some(sum)?;
            it.memo = Some((memo.blob().digest, serial));
            self.next_memo = self.next_memo.max(serial + 1);
        }
        Some((memo, serial))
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
        (self.journal == JournalState::Complete).then(|| self.written.clone())
    }

    /// Whether it cannot yet tell if `request` came in time, since an earlier run may have had it.
    pub(crate) fn has_yet_to_recall(&self, request: &Request, market: &Market) -> bool {
        let expiry = lease_of(request).and_then(|lease| market.expiry(lease));
        self.journal == JournalState::Unread
            && expiry.is_some_and(|expiry| expiry <= market.lease_time())
    }
}
