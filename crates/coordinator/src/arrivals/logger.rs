//! Logs this coordinator's arrivals, many under one signature.
//!
//! | an arrival is | when |
//! |---|---|
//! | given for a delivery | it is undecided after [`ARRIVAL_DELAY`], even if its check is still to come; or its vetting has failed |
//! | given for a give-back | at once, since its price depends on when it came |
//! | renewed | now and then after the deadline, while somebody still works on the request |
//! | withdrawn | the request turns out late or forged, or the key that signed a give-back is revoked |
//!
//! A withdrawal is logged even if no arrival went before it. Otherwise a memo that outlasts its
//! proof's bytes would get junk an arrival after the next restart.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coppice_market::{Arrival, ArrivalBatch, Market, Span};
use coppice_protocol::SignedRequest;
use coppice_protocol::log::{MAX_GROUP, Record};
use futures::future::join_all;
use tokio::time::sleep;

use crate::log::{Identity, Log};
use crate::replica::{Received, Replica};

/// A delivery that is decided sooner needs no arrival. That is nearly every one, until checks queue up.
const ARRIVAL_DELAY: Span = Span(250);
/// The pause between two rounds of arrivals.
const BATCH_INTERVAL: Duration = Duration::from_millis(200);
/// Bounds the share of an overloaded log that arrivals take. The oldest go first, so the frontier moves.
const MAX_ARRIVALS_PER_ROUND: usize = 8 * MAX_GROUP;
/// Several renewals may be lost before an arrival runs out.
const RENEWAL_INTERVAL: Span = Span(Arrival::LIFETIME.0 / 5);

pub(crate) struct ArrivalLogger {
    pub(crate) identity: Arc<Identity>,
    pub(crate) log: Arc<Log>,
    pub(crate) replica: Arc<Replica>,
}

impl ArrivalLogger {
    pub(crate) async fn run(self) {
        loop {
            sleep(BATCH_INTERVAL).await;
            self.replica.until_in_service_is(true).await;
            let (signed_at, due) = self.replica.look(|it| (it.lease_time(), self.due(it))).await;
            let commit = async |arrivals: &[_]| {
                let (coordinator, arrivals) = (self.replica.own, arrivals.to_vec());
                let batch = ArrivalBatch { coordinator, signed_at, arrivals };
                // Whatever does not reach the log is still due in the next round.
                _ = self.log.commit(&Record::Arrivals(self.identity.sign(batch))).await;
            };
            join_all(due.chunks(MAX_GROUP).map(commit)).await;
        }
    }

    /// The arrivals to give, to renew and to withdraw.
    fn due(&self, market: &Market) -> Vec<Arrival<SignedRequest>> {
        self.replica.correct_dates(market);
        let holdings = self.replica.holdings.lock();
        let mut due = Vec::from_iter(holdings.received().filter(|it| self.is_due(it, market)));
        due.sort_by_key(|it| it.received_at);
        let arrival = |it: &Received| {
            let request = SignedRequest::decode(it.envelope.clone()).ok()?;
            Some(Arrival { request, received_at: it.counts(market).then_some(it.received_at) })
        };
        due.into_iter().take(MAX_ARRIVALS_PER_ROUND).filter_map(arrival).collect()
    }

    fn is_due(&self, it: &Received, market: &Market) -> bool {
        let (own, lease, now) = (self.replica.own, it.request.lease, market.lease_time());
        let may_be_decided_soon =
            it.proof.is_some() && !it.check_state.lacks_majority.load(Ordering::Relaxed);
        if may_be_decided_soon && now < it.expires_at.min(it.received_at + ARRIVAL_DELAY) {
            return false;
        }
        if market.received_at(own, lease, it.request.digest).is_none() {
            return market.lacks_arrival(own, &it.request);
        }
        let needs_renewal = market.arrivals_renewed_at(lease).is_some_and(|renewed_at| {
            now >= renewed_at.max(it.expires_at) + RENEWAL_INTERVAL
                && (it.seen_at > renewed_at || it.check_state.is_being_checked())
        });
        needs_renewal || !it.counts(market)
    }
}
