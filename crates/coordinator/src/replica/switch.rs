//! The switch: the entry of the log at which a majority raises the version of the rules.
//!
//! An entry is only ever applied under its own rules. So a replica stops at the switch, and the
//! next release goes on from its state.

use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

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
}
