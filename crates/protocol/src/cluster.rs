//! The coordinators' condition, as one of them sees it.

use coppice_market::{Member, Timestamp};
use coppice_proof::Address;
use serde::{Deserialize, Serialize};

use crate::NodeStatus;

/// The coordinators, as one of them heard from the others within the last second or two.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    /// The present members, and those on their way in.
    pub members: Vec<MemberStatus>,
    /// The coordinator that is answering.
    pub seen_by: Address,
}

/// One coordinator, as another sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// Who it is.
    pub member: Member,
    /// What it says of itself, if it answered.
    pub status: Option<NodeStatus>,
    /// Why it may not vote yet after starting.
    pub catching_up: Option<String>,
    /// How many log entries it is behind the leader, or else the furthest on, if it answered.
    pub lag: Option<u64>,
    /// The time by its own clock, in its latest reading that reached the log.
    pub last_reading: Timestamp,
}
