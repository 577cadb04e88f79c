//! Logs this coordinator's receipts, many under one signature.
//!
//! | a receipt is | when |
//! |---|---|
//! | given for a delivery | it is undecided after [`RECEIPT_DELAY`], even if its check is still to come; or its vetting has failed |
//! | given for a give-back | at once, since its price depends on when it came |
//! | renewed | now and then after the deadline, while somebody still works on the request |
//! | withdrawn | the request turns out late or forged, or the key that signed a give-back is revoked |
//!
//! A withdrawal is logged even if no receipt went before it. Otherwise a memo that outlasts its
//! proof's bytes would get junk a receipt after the next restart.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coppice_market::{Market, ReceiptBatch, RequestReceipt, Span};
use coppice_protocol::SignedRequest;
use coppice_protocol::log::{MAX_GROUP, Record};
use futures::future::join_all;
use tokio::time::sleep;

use crate::log::{Identity, Log};
use crate::replica::{Received, Replica};

/// A delivery that is decided sooner needs no receipt. That is nearly every one, until checks queue up.
const RECEIPT_DELAY: Span = Span(250);
/// The pause between two rounds of receipts.
const BATCH_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the share of an overloaded log that receipts take. The oldest go first, so the watermark moves.
const MAX_RECEIPTS_PER_ROUND: usize = 8 * MAX_GROUP;
/// Several renewals may be lost before a receipt runs out.
const RENEWAL_INTERVAL: Span = Span(RequestReceipt::LIFETIME.0 / 5);

pub(crate) struct ReceiptLogger {
    pub(crate) identity: Arc<Identity>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
}

impl ReceiptLogger {
    pub(crate) async fn run(self) {
        loop {
            sleep(BATCH_INTERVAL).await;
            self.replica.until_in_service_is(true).await;
            let (signed_at, due) = self.replica.look(|it| (it.lease_time(), self.due(it))).await;
            let commit = async |receipts: &[_]| {
                let (coordinator, receipts) = (self.replica.own, receipts.to_vec());
                let batch = ReceiptBatch { coordinator, signed_at, receipts };
                // Whatever does not reach the log is still due in the next round.
                _ = self.log.commit(&Record::Receipts(self.identity.seal(batch))).await;
            };
            join_all(due.chunks(MAX_GROUP).map(commit)).await;
        }
    }

    /// The receipts to give, to renew and to withdraw.
    fn due(&self, market: &Market) -> Vec<RequestReceipt<SignedRequest>> {
        self.replica.correct_dates(market);
        let holdings = self.replica.holdings.lock();
        let mut due = Vec::from_iter(holdings.received().filter(|it| self.is_due(it, market)));
        due.sort_by_key(|it| it.received_at);
        let receipt = |it: &Received| {
            let request = SignedRequest::decode(it.envelope.clone()).ok()?;
            Some(RequestReceipt {
                request,
                received_at: it.counts(market).then_some(it.received_at),
            })
        };
        due.into_iter().take(MAX_RECEIPTS_PER_ROUND).filter_map(receipt).collect()
    }

    fn is_due(&self, it: &Received, market: &Market) -> bool {
        let (own, lease, now) = (self.replica.own, it.request.lease, market.lease_time());
        let may_be_decided_soon =
            it.proof.is_some() && !it.docket.lacks_majority.load(Ordering::Relaxed);
        if may_be_decided_soon && now < it.expires_at.min(it.received_at + RECEIPT_DELAY) {
            return false;
        }
        if market.received_at(own, lease, it.request.digest).is_none() {
            return market.lacks_receipt(own, &it.request);
        }
        let needs_renewal = market.receipts_renewed_at(lease).is_some_and(|renewed_at| {
            now >= renewed_at.max(it.expires_at) + RENEWAL_INTERVAL
                && (it.seen_at > renewed_at || it.docket.is_being_checked())
        });
        needs_renewal || !it.counts(market)
    }
}
