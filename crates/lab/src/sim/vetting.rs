//! The proofs that coordinators have in hand, and what their arrivals and readings say of them.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{
    Arrival, ArrivalBatch, Command, LeaseId, LeaseRequest, LeaseTime, MAX_CLOCK_SKEW, RequestKind,
    Span, Workload,
};
use coppice_proof::Digest;

use super::hosts::Line;
use super::{TIMELINE, World};

/// A coordinator gives a proof 250 ms to be decided, and then logs its arrival with the next batch.
const ARRIVAL_DELAY: Duration = Duration::from_millis(350);

/// What the coordinators remember of each open lease's proof, so that a resend is neither late
/// nor checked again.
pub(super) type CheckStates = BTreeMap<LeaseId, CheckState>;

#[derive(Clone, Copy)]
pub(super) struct CheckState {
    /// When a majority had the bytes.
    pub(super) received: Duration,
    /// When they will have checked them.
    pub(super) checked: Duration,
    /// The lease's expiry, if the proof came before it.
    beats: Option<LeaseTime>,
    is_valid: bool,
    /// Its arrival, if it came in time.
    arrival: Option<Arrival>,
    /// A bit for each node whose arrival stands in the log.
    logged_by: u64,
}

impl CheckState {
    /// The arrival that every node should have in the log by `now`.
    fn standing_arrival(&self, now: Duration) -> Option<Arrival> {
        self.arrival.filter(|_| self.is_valid || now < self.checked)
    }
}

impl World<'_> {
    /// From a gateway's having `bytes` until it could have a majority's verdicts, checks aside.
    ///
    /// No member signs while the market's time trails its own clock by more than a tolerance. On long
    /// links that happens in every round of readings, and lasts until the next round is applied.
    pub(super) fn storing(&mut self, line: Line, bytes: u64, copies: usize) -> Duration {
        let (rtt, interval) =
            (self.scenario.network.longest_route().rtt, self.market.rules().reading_interval);
        let lag = TIMELINE.timestamp(self.now + rtt / 2) - self.market.now();
        let stale_for = Duration::from(lag - MAX_CLOCK_SKEW - interval.scaled(2, 1));
        self.store(line.gateway, bytes, copies) + stale_for.min(2 * rtt)
    }

    /// Sends the coordinators a proof that takes `storing` to reach their disks.
    pub(super) fn vet(&mut self, lease: LeaseId, storing: Duration, is_valid: bool) -> CheckState {
        let is_tight = self.market.is_tight(lease.job.batch);
        let bytes = if is_tight { self.proof_bytes(lease.job) } else { 0 };
        *self.check_states.entry(lease).or_insert_with(|| {
            let received_at = Some(self.market.lease_time() + Span::from(storing));
            let held = self
                .market
                .assignment(lease)
                .filter(|it| it.expires_at.is_none() || received_at < it.expires_at);
            let (kind, digest) = (RequestKind::Delivery, Digest::ZERO);
            let request = |account| LeaseRequest { lease, kind, digest, account, signer: account };
            let checking = self.delays.check(self.now, self.cluster.quorum_workers(), bytes);
            CheckState {
                received: self.now + storing,
                checked: self.now + storing + checking,
                beats: self.market.assignment(lease).and_then(|held| held.expires_at),
                is_valid,
                arrival: held.map(|it| Arrival { request: request(it.prover()), received_at }),
                logged_by: 0,
            }
        })
    }

    /// Logs the arrivals that `node` has to give or to withdraw, and returns its frontier.
    /// No node has gaps here, so that waits for an unlogged proof only at its lease's expiry.
    fn log_arrivals(&mut self, node: usize) -> LeaseTime {
        let (signed_at, bit) = (self.market.lease_time(), 1 << node);
        let (mut arrivals, mut frontier) = (Vec::new(), signed_at);
        for check_state in self.check_states.values_mut() {
            let received_at = check_state.standing_arrival(self.now).and_then(|it| it.received_at);
            if self.now < check_state.received + ARRIVAL_DELAY {
                frontier = check_state.beats.map_or(frontier, |at| at.min(frontier));
            } else if received_at.is_some() != (check_state.logged_by & bit != 0) {
                check_state.logged_by ^= bit;
                arrivals.extend(check_state.arrival.map(|it| Arrival { received_at, ..it }));
            }
        }
        if !arrivals.is_empty() {
            let coordinator = self.cluster.nodes[node].address;
            let batch = ArrivalBatch { coordinator, signed_at, arrivals };
            self.apply(Command::Arrivals(batch)).expect("every node is in the genesis");
        }
        frontier
    }

    pub(super) fn workload(&mut self, node: usize) -> Workload {
        let cleared_until = self.log_arrivals(node);
        let rules = self.market.rules();
        let lifetime: Duration = rules.verdict_lifetime.into();
        self.check_states.retain(|_, check_state| self.now < check_state.checked + lifetime);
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
