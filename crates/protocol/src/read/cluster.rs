//! The coordinators' condition, as each sees itself and the others.

use coppice_market::{BalanceSheet, Member, Span, Timestamp};
use coppice_proof::{Address, MachineName, SystemName};
use serde::{Deserialize, Serialize};

use crate::NetworkId;

/// One coordinator's view of itself, which may be out of date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The network that it belongs to.
    pub network: NetworkId,
    /// The address of its key.
    pub coordinator: Address,
    /// Whether it has caught up and is in touch with a majority.
    pub ready: bool,
    /// Whom it takes to be the leader.
    pub leader: Option<Address>,
    /// The latest Raft term that it knows of.
    pub term: u64,
    /// The index of the last log entry that it has applied.
    pub applied: u64,
    /// The release that it runs, and after a `+` the commit, if its program knows that.
    pub version: String,
    /// What it lacks a copy of and is fetching from its peers, if anything.
    pub repairing: Option<String>,
    /// Its checker for each proof system that is a separate program.
    pub backends: Vec<BackendStatus>,
    /// How far its wall clock is ahead of the market's time, in milliseconds. Negative if behind.
    pub clock_skew_ms: i64,
    /// The disk space that it has left for new batches. At zero it is short of space.
    pub spare_bytes: u64,
    /// The serial of the last change of members in its trust anchor.
    pub anchor: u64,
    /// Whose forks of the committed history it has refused in the last ten minutes, if any.
    pub fork: Option<String>,
    /// The worker processes that have a link to it.
    pub workers: Vec<LinkedWorker>,
    /// The S3 store to which its old history moves, if it has one.
    pub history_store: Option<HistoryStoreStatus>,
    /// What it has written off, because no member has a copy, if anything.
    pub lost: Option<String>,
    /// Why it cannot read Ethereum, or why the bridge's contract keeps it from serving.
    pub ethereum: Option<String>,
    /// Whether some rollup's window is short, and its kernel has no BBR for its sockets.
    pub lacks_bbr: bool,
    /// The short hash of the contract's latest sheet, if it has committed another under that number, or
    /// has caught up and has none.
    pub denied_sheet: Option<[u8; 27]>,
    /// The number under which its Ethereum node shows that sheet.
    pub denied_number: Option<u64>,
    /// The bridge's settled sheet and its pending one, as far as it has applied the log.
    pub sheets: Vec<BalanceSheet>,
}

/// The condition of one coordinator's history store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStoreStatus {
    /// The bytes of history in the store.
    pub stored_bytes: u64,
    /// The bytes that history takes on the coordinator's own disk.
    pub local_bytes: u64,
    /// The most that it should take there.
    pub local_bound: u64,
    /// How many reads have found an object missing or altered, since the coordinator started.
    pub failed_checks: u64,
    /// Why history cannot be moved to the store, or read from it.
    pub trouble: Option<String>,
}

/// One worker process, as its coordinator last heard from it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkedWorker {
    /// The name in its credential.
    pub name: MachineName,
    /// Its public port, as `host:port`.
    pub address: String,
    /// Why it is given no new blobs, or cannot check some proofs.
    pub trouble: Option<String>,
    /// The disk space that it has left for blobs.
    pub free_bytes: u64,
    /// How long its oldest check has waited.
    pub check_backlog: Span,
}

/// How one coordinator's checker for one proof system stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackendStatus {
    /// The proof system.
    pub system: SystemName,
    /// Why it cannot check just now, if it cannot. The coordinator abstains meanwhile.
    pub outage: Option<String>,
    /// How many checks have come to no opinion since the coordinator started.
    pub abstentions: u64,
}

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
