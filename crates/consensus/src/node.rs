//! The state that a replica's tasks share.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::bundle::{BundleId, Numbering};
use crate::error::Alarm;
use crate::fork::{Forks, Lineage};
use crate::gate::floor_eras::FloorEras;
use crate::gate::{Freshness, Report, Roster};
use crate::member::Boot;
use crate::peers::complaint_ledger::Complaints;
use crate::peers::refusal::{Answer, Refusal};
use crate::peers::terms::Terms;
use crate::peers::wire::Peers;
use crate::raft::election::LostLeader;
use crate::raft::election::{SeenVotes, Truce};
use crate::raft::transfer::Incoming;
use crate::raft::{LeaderId, Log, LogId, Raft, Snapshots, read_state};
use crate::suspects::Suspects;
use crate::{Config, Doubt, Gate, LogIndex, MembershipCheck, SnapshotCheck, Status};

pub(crate) struct Node {
    pub(crate) config: Config,
    pub(crate) peers: Peers,
    pub(crate) terms: Arc<Terms>,
    pub(crate) log: Log,
    pub(crate) snapshots: Snapshots,
    pub(crate) alarm: Alarm,
    /// What the disk held at boot, which stays true until Raft starts, but for a fence.
    pub(crate) found_on_disk: Report,
    pub(crate) freshness: Mutex<Freshness>,
    /// Unset while the boot gate keeps this node silent.
    pub(crate) raft: OnceLock<Raft>,
    /// While catching up, the least log that a candidate needs for this node's vote.
    pub(crate) log_floor: Mutex<Option<LogId>>,
    pub(crate) floor_eras: Mutex<FloorEras>,
    pub(crate) numbering: Numbering,
    pub(crate) suspects: Suspects,
    pub(crate) complaints: Complaints,
    pub(crate) lost_leader: LostLeader,
    pub(crate) truce: Truce,
    pub(crate) seen_votes: Arc<Mutex<SeenVotes>>,
    /// Keeps a fence from falling between a look at the vote and the change that relies on it.
    pub(crate) voting: tokio::sync::Mutex<()>,
    pub(crate) status: watch::Sender<Status>,
    /// When `status` last named a leader, or when the gate opened if that is later.
    pub(crate) leader_seen: Mutex<Instant>,
    pub(crate) applied: watch::Receiver<LogIndex>,
    pub(crate) lineage: Arc<Mutex<Lineage>>,
    pub(crate) membership_check: Option<Arc<dyn MembershipCheck>>,
    pub(crate) snapshot_check: Option<Arc<dyn SnapshotCheck>>,
    pub(crate) forks: Forks,
    pub(crate) incoming: Mutex<Incoming>,
}

impl Node {
    pub(crate) fn boot(&self) -> Boot {
        self.found_on_disk.boot
    }

    pub(crate) fn next_bundle_id(&self) -> BundleId {
        self.numbering.next(self.config.id, self.boot())
    }

    pub(crate) fn freshness(&self) -> Freshness {
        *self.freshness.lock()
    }

    pub(crate) fn is_open(&self) -> bool {
        self.status.borrow().gate == Gate::Open
    }

    pub(crate) fn may_lead(&self) -> bool {
        self.is_open() && self.peers.transport.may_lead()
    }

    pub(crate) fn set_gate(&self, gate: Gate) {
        if self.status.borrow().gate != gate {
            tracing::info!(node = %self.config.id, "boot gate: {gate}");
            self.status.send_modify(|status| status.gate = gate);
        }
    }

    pub(crate) async fn applied_through(&self, entry: LogId) {
        if self.applied.clone().wait_for(|applied| applied.0 >= entry.index).await.is_err() {
            // The state machine is gone, and our caller's task is about to follow it.
            std::future::pending().await
        }
    }

    /// The vote in the log, which may not be synced yet.
    pub(crate) fn saved_vote(&self) -> Option<LeaderId> {
        Some(self.log.summary().ok()?.vote?.leader_id)
    }

    /// Why this start needs an assurance, if it does.
    pub(crate) fn doubt(&self) -> Option<Doubt> {
        let freshness = match self.freshness() {
            Freshness::Current => Freshness::Current,
            _ if self.found_on_disk.roster.is_none() => Freshness::Unknown,
            _ if self.log.watermark().is_proven_old() => Freshness::Old,
            other => other,
        };
        self.peers.transport.doubt(freshness).filter(|_| !self.config.takes_bare_majority())
    }

    /// Raft's own view includes entries that it has sent to others but not yet synced.
    pub(crate) async fn report(&self) -> Answer<Report> {
        let began_old = self.freshness() == Freshness::Old || self.found_on_disk.roster.is_none();
        let has_lost_data = began_old && !self.is_open();
        let incarnations = self.log.incarnations();
        let Some(raft) = self.raft.get() else {
            let vote = self.found_on_disk.vote.max(self.saved_vote());
            let is_attester = self.freshness() == Freshness::Current && self.doubt().is_none();
            let found = self.found_on_disk.clone();
            return Ok(Report { vote, has_lost_data, incarnations, is_attester, ..found });
        };
        let (boot, log) = (self.boot(), self.log.clone());
        let report = read_state(raft, move |state| Report {
            boot,
            vote: Some(state.vote_ref().leader_id),
            last: state.log_ids.last().copied(),
            roster: Roster::of(
                state.membership_state.effective(),
                state.membership_state.committed(),
            ),
            is_roster_synced: log.has_synced(*state.membership_state.effective().log_id()),
            leading: state.server_state.is_leader(),
            has_lost_data,
            incarnations,
            is_attester: true,
        });
        report.await.ok_or(Refusal::Stopped)
    }
}
