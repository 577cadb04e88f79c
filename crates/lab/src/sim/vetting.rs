//! The proofs that coordinators have in hand, and what their readings say of them.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_market::{LeaseId, LeaseTime, Workload};

use super::World;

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
}

impl World<'_> {
    /// Sends the coordinators a proof that takes `storing` to reach their disks.
    pub(super) fn vet(&mut self, lease: LeaseId, storing: Duration) -> Docket {
        *self.dockets.entry(lease).or_insert_with(|| Docket {
            received: self.now + storing,
            checked: self.now
                + storing
                + self.delays.check(self.now, self.cluster.quorum_workers()),
            beats: self.market.assignment(lease).and_then(|held| held.expires_at),
        })
    }

    pub(super) fn workload(&mut self) -> Workload {
        let rules = self.market.rules();
        let lifetime: Duration = rules.verdict_lifetime.into();
        self.dockets.retain(|_, docket| self.now < docket.checked + lifetime);
        let expiries = self.dockets.values().filter_map(|docket| docket.beats);
        let backlog_limit = rules.check_backlog_limit().into();
        Workload {
            cleared_until: expiries.fold(self.market.lease_time(), LeaseTime::min),
            checks_per_second: self.delays.checks_per_second(
                self.now,
                self.cluster.quorum_workers(),
                backlog_limit,
            ),
            ..Workload::default()
        }
    }
}
