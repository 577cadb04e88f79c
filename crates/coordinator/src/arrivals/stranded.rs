//! Finds the requests that came in time, and that will stay undecided unless this coordinator acts.

use std::sync::Arc;

use bytes::Bytes;
use coppice_market::{Blob, BootId, LeaseRequest, Market, Span};
use coppice_proof::SpanTask;

use crate::replica::{CheckState, Received, Replica};

/// For this long after the expiry, the proof's own gateway may still be gathering verdicts.
const GATHER_TIMEOUT: Span = Span::seconds(30);

/// Says which requests to send again.
#[derive(Default)]
pub(crate) struct Resends {
    /// The members' boots at the last look.
    boots: Vec<Option<BootId>>,
}

impl Resends {
    /// The signed requests to send now, with their proofs:
    ///
    /// - each give-back;
    /// - each delivery that has a majority's arrivals, once its gateway has had its time or its key is revoked;
    /// - each delivery once after any member has started, since that member may have lost it.
    pub(crate) fn due(&mut self, replica: &Replica, market: &Market) -> Vec<(Bytes, Option<Blob>)> {
        let members = market.membership().quorum().members().into_iter();
        let boots = members.map(|member| market.coordinator(member)?.boot).collect();
        let has_member_started = std::mem::replace(&mut self.boots, boots) != self.boots;
        // However short the rules make the wait for a request, most of it is left.
        let timeout = GATHER_TIMEOUT.min(market.rules().longest_slash_delay().scaled(1, 4));
        let is_due = |it: &&Received| {
            let LeaseRequest { lease, digest, account, signer, .. } = it.request;
            let is_forsaken = it.expires_at.max(it.received_at) + timeout <= market.lease_time()
                || market.may_work(account, signer).is_err();
            let is_wanted =
                has_member_started || is_forsaken && market.has_majority_of_arrivals(lease, digest);
            (it.proof.is_none() || is_wanted && it.check_state.is_idle())
                && it.counts(market)
                && market.expiry(lease).is_some()
        };
        let holdings = replica.holdings.lock();
        holdings.received().filter(is_due).map(|it| (it.envelope.clone(), it.proof)).collect()
    }
}

/// The proofs that would save a bond, and that nobody has checked or is checking.
pub(crate) fn unchecked_proofs(
    replica: &Replica,
    market: &Market,
) -> Vec<(SpanTask, Blob, Arc<CheckState>)> {
    let unchecked = |it: &Received| {
        (it.check_state.is_idle() && it.check_state.validity().is_none() && it.counts(market))
            .then_some(())?;
        let top = market.task(it.request.lease, it.children)?;
        Some((market.span_task(it.request.lease, top), it.proof?, it.check_state.clone()))
    };
    replica.holdings.lock().received().filter_map(unchecked).collect()
}
