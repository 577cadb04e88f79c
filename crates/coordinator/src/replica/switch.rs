//! The switch: the entry of the log at which a majority raises the version of the rules.
//!
//! An entry is only ever applied under its own rules. So a replica stops at the switch, and the
//! next release goes on from its state.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};

use super::Snapshot;

/// What one release leaves to the next.
#[derive(Serialize, Deserialize)]
pub(crate) struct Handover {
    /// The replica after the switch.
    pub(crate) snapshot: Snapshot,
    /// The first entry whose history is not known to be on a majority's disks.
    pub(crate) uncaptured: u64,
}

/// What a replica has learnt about rules other than its own.
#[derive(Default)]
pub(crate) struct Switch {
    /// Set once the replica has applied the switch.
    pub(crate) reached: SetOnce<Handover>,
    /// Set once a leader has offered a later release's snapshot: its log has dropped the switch.
    pub(crate) missed: SetOnce<()>,
    /// The log began under earlier rules, and the replica has no state from after their end.
    pub(crate) awaits_state: watch::Sender<bool>,
    /// The last entry that it has been given meanwhile, or `u64::MAX` for a leader's earlier snapshot.
    passed_over: AtomicU64,
}

impl Switch {
    /// Whether the next entry is under this release's rules.
    pub(crate) fn is_under_own_rules(&self) -> bool {
        !*self.awaits_state.borrow() && !self.reached.initialized()
    }

    /// Waits until the replica has a state of this release.
    pub(crate) async fn until_taken_over(&self) {
        let _ = self.awaits_state.subscribe().wait_for(|awaits| !awaits).await;
    }

    /// Whether a leader has sent something that only an earlier release can apply. The entries
    /// that were `found_on_disk` show nothing, since a snapshot may be about to replace them.
    pub(crate) fn was_sent_earlier_rules(&self, found_on_disk: u64) -> bool {
        self.passed_over.load(Relaxed) > found_on_disk
    }

    /// Notes an entry that this replica has not applied.
    pub(crate) fn pass_over(&self, index: u64) {
        self.passed_over.fetch_max(index, Relaxed);
    }
}
