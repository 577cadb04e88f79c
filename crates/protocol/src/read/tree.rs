//! The offers and leases of a batch, or of one of its jobs.

use coppice_market::{BatchView, LeaseRecord, LeaseTime, OpenLease, Timestamp};
use coppice_proof::{JobId, Position};
use serde::{Deserialize, Serialize};

/// What has changed in a tree since the stream's last message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeUpdate {
    /// The batch's progress.
    pub status: BatchView,
    /// The present majority time.
    pub time: Timestamp,
    /// The present lease time.
    pub lease_time: LeaseTime,
    /// Offers and leases that are new or have changed.
    pub open: Vec<OpenLease>,
    /// Those that have ended. Each is told once.
    pub ended: Vec<LeaseRecord>,
    /// Whether more has happened than this message holds.
    pub more: bool,
    /// The jobs that held the batch up, or are holding it up, from the root down to a leaf.
    pub critical_path: Vec<Position>,
}

/// Asks for a page of a job's offers and leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttemptsQuery {
    /// Which job.
    pub job: JobId,
    /// The first attempt wanted.
    pub from: u32,
}

/// Consecutive attempts at one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptPage {
    /// The present lease time.
    pub lease_time: LeaseTime,
    /// Those that have not ended.
    pub open: Vec<OpenLease>,
    /// Those that have.
    pub ended: Vec<LeaseRecord>,
    /// Where the next page starts, unless this is the last.
    pub next: Option<u32>,
}
