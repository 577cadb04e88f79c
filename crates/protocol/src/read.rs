//! Questions and answers that the market has no type of its own for.

use bytes::Bytes;
use coppice_market::{Entry, Headroom, LeaseTime, Slash, Supply, Timestamp};
use coppice_proof::{Address, RollupName, SystemName};
use serde::{Deserialize, Serialize};

use crate::page::page_size;
use crate::{MAX_PAGE, NetworkId};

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
    /// The version of its software.
    pub version: String,
    /// What it lacks a copy of and is fetching from its peers, if anything.
    pub repairing: Option<String>,
    /// Its checker for each proof system that is a separate program.
    pub backends: Vec<BackendStatus>,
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

/// The market at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarketStatus {
    /// Majority time.
    pub time: Timestamp,
    /// The lease clock.
    pub lease_time: LeaseTime,
    /// The fleet against the load.
    pub headroom: Headroom,
    /// The ledger's totals.
    pub supply: Supply,
}

/// Where to start following a rollup.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WatchQuery {
    /// Which one.
    pub rollup: RollupName,
    /// The first event wanted.
    pub cursor: u64,
}

/// Where to start reading the ledger. The default is all of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LedgerQuery {
    /// The first serial wanted.
    pub from: u64,
    /// Only the entries that touch this account.
    pub account: Option<Address>,
    /// The most entries in a page, or zero for as many as are allowed.
    pub limit: u32,
}

impl LedgerQuery {
    /// How many entries a page may hold.
    pub fn page_size(&self) -> usize {
        page_size(self.limit, MAX_PAGE)
    }
}

/// Ledger entries in order of serial.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerPage {
    /// The entries.
    pub entries: Vec<Entry>,
    /// Every matching entry below this serial has been given.
    pub next: u64,
}

/// A slash, and the bytes that its evidence names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlashReport {
    /// The slash.
    pub slash: Slash,
    /// For a forgery, the bad proof.
    pub proof: Option<Bytes>,
    /// For a forgery, the coordinators' signed verdicts on it, cut from a record of the log.
    pub verdicts: Option<Bytes>,
}
