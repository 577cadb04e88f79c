//! The proofs that coordinators have in hand, and what their receipts and readings say of them.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{
    Command, LeaseId, LeaseRequest, LeaseTime, MAX_CLOCK_SKEW, ReceiptBatch, RequestKind,
    RequestReceipt, Span, Workload,
};
use coppice_proof::Digest;

use super::{TIMELINE, World};

/// A coordinator gives a proof 250 ms to be decided, and then logs its receipt with the next batch.
const RECEIPT_DELAY: Duration = Duration::from_millis(350);

/// What the coordinators remember of each open lease's proof, so that a resend is neither late
/// nor checked again.
pub(super) type Dockets = BTreeMap<LeaseId, Docket>;

#[derive(Clone, Copy)]
pub(super) struct Docket {
    /// When a majority had the bytes.
    pub(super) received: Duration,
    /// When they will have checked them.
    pub(super) checked: Duration,
    /// The lease's expiry, if the proof came before it.
    beats: Option<LeaseTime>,
    is_valid: bool,
    /// Its receipt, if it came in time.
    receipt: Option<RequestReceipt>,
    /// A bit for each node whose receipt stands in the log.
    logged_by: u64,
}

impl Docket {
    /// The receipt that every node should have in the log by `now`.
    fn standing_receipt(&self, now: Duration) -> Option<RequestReceipt> {
        self.receipt.filter(|_| self.is_valid || now < self.checked)
    }
}

impl World<'_> {
    /// From a gateway's having `bytes` until it could have a majority's verdicts, checks aside.
    ///
    /// No member signs while the market's time trails its own clock by more than a tolerance. On long
    /// links that happens in every round of readings, and lasts until the next round is applied.
    pub(super) fn storing(&mut self, bytes: u64) -> Duration {
        let (rtt, interval) = (self.scenario.network.rtt, self.market.rules().reading_interval);
        let lag = TIMELINE.timestamp(self.now + rtt / 2) - self.market.now();
        let stale_for = Duration::from(lag - MAX_CLOCK_SKEW - interval.scaled(2, 1));
        self.delays.store(bytes, self.cluster.serving.len()) + stale_for.min(2 * rtt)
    }

    /// Sends the coordinators a proof that takes `storing` to reach their disks.
    pub(super) fn vet(&mut self, lease: LeaseId, storing: Duration, is_valid: bool) -> Docket {
        let bytes = if self.market.is_tight(lease.job.batch) { self.proof_bytes() } else { 0 };
        *self.dockets.entry(lease).or_insert_with(|| {
            let received_at = Some(self.market.lease_time() + Span::from(storing));
            let held = self
                .market
                .assignment(lease)
                .filter(|it| it.expires_at.is_none() || received_at < it.expires_at);
            let (kind, digest) = (RequestKind::Delivery, Digest::ZERO);
            let request = |account| LeaseRequest { lease, kind, digest, account, signer: account };
            let checking = self.delays.check(self.now, self.cluster.quorum_workers(), bytes);
            Docket {
                received: self.now + storing,
                checked: self.now + storing + checking,
                beats: self.market.assignment(lease).and_then(|held| held.expires_at),
                is_valid,
                receipt: held
                    .map(|it| RequestReceipt { request: request(it.prover()), received_at }),
                logged_by: 0,
            }
        })
    }

    /// Logs the receipts that `node` has to give or to withdraw, and returns its watermark.
    /// No node has gaps here, so that waits for an unlogged proof only at its lease's expiry.
    fn log_receipts(&mut self, node: usize) -> LeaseTime {
        let (signed_at, bit) = (self.market.lease_time(), 1 << node);
        let (mut receipts, mut watermark) = (Vec::new(), signed_at);
        for docket in self.dockets.values_mut() {
            let received_at = docket.standing_receipt(self.now).and_then(|it| it.received_at);
            if self.now < docket.received + RECEIPT_DELAY {
                watermark = docket.beats.map_or(watermark, |at| at.min(watermark));
            } else if received_at.is_some() != (docket.logged_by & bit != 0) {
                docket.logged_by ^= bit;
                receipts.extend(docket.receipt.map(|it| RequestReceipt { received_at, ..it }));
            }
        }
        if !receipts.is_empty() {
            let coordinator = self.cluster.nodes[node].address;
            let batch = ReceiptBatch { coordinator, signed_at, receipts };
            self.apply(Command::Receipts(batch)).expect("every node is in the genesis");
        }
        watermark
    }

    pub(super) fn workload(&mut self, node: usize) -> Workload {
        let cleared_until = self.log_receipts(node);
        let rules = self.market.rules();
        let lifetime: Duration = rules.verdict_lifetime.into();
        self.dockets.retain(|_, docket| self.now < docket.checked + lifetime);
        let backlog_limit = rules.check_backlog_limit().into();
        Workload {
            cleared_until,
            checks_per_second: self.delays.checks_per_second(
                self.now,
                self.cluster.quorum_workers(),
                backlog_limit,
            ),
            ..Workload::default()
        }
    }
}
