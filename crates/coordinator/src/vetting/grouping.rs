//! How each kind of case is gathered into groups.
//!
//! A group costs each member that vets it a call and a signature, and its entry costs every member
//! calls and syncs. That is far more than a witness adds, so witnesses go in groups as large as their batches allow.

use std::time::Duration;

use coppice_protocol::log::MAX_GROUP;

use crate::machine::Lane;

/// The rules of one queue.
#[derive(Clone, Copy)]
pub(super) struct Grouping {
    /// That of the parcels.
    pub(super) lane: Lane,
    /// Whether bonds depend on the cases.
    pub(super) is_for_proofs: bool,
    /// Whether every moment counts, so that no group waits to grow when the node is under strain.
    pub(super) is_tight: bool,
    pub(super) most_cases: usize,
    /// A group stops growing at this size.
    pub(super) most_bytes: u64,
    /// The next group sets out once a majority has reported on the last, or after this long. Whatever
    /// arrives meanwhile shares its signatures and syncs, so groups grow with the load.
    pub(super) spacing: Duration,
    /// How much longer than usual the members on duty may take, before the group is [widened](super::widening).
    pub(super) slack: Duration,
}

impl Grouping {
    pub(super) const PROOFS: Grouping = Grouping {
        lane: Lane::Proofs,
        is_for_proofs: true,
        is_tight: false,
        most_cases: MAX_GROUP,
        most_bytes: 2 << 20,
        spacing: Duration::from_millis(25),
        slack: Duration::from_millis(150),
    };

    pub(super) const TIGHT_PROOFS: Grouping =
        Grouping { is_tight: true, spacing: Duration::from_millis(5), ..Grouping::PROOFS };

    /// A batch's finding lists its every leaf, so only a few go in one report.
    pub(super) const BATCHES: Grouping =
        Grouping { lane: Lane::Bulk, is_for_proofs: false, most_cases: 8, ..Grouping::PROOFS };

    /// For programs, and for the witnesses of batches that are not tight. No lease waits for them, and to widen a
    /// group doubles its copies just when the workers are busiest.
    pub(super) const UPLOADS: Grouping = Grouping {
        most_cases: MAX_GROUP,
        most_bytes: 16 << 20,
        spacing: Duration::from_millis(200),
        slack: Duration::from_secs(2),
        ..Grouping::BATCHES
    };

    /// They wait behind no other rollup's witnesses, which come in bursts of hundreds of megabytes, and their
    /// parcels behind no batch. A group is as late as its slowest witness, so it has at most about a row.
    pub(super) const TIGHT_WITNESSES: Grouping = Grouping {
        lane: Lane::Proofs,
        is_tight: true,
        most_bytes: 6 << 20,
        spacing: Duration::from_millis(10),
        ..Grouping::UPLOADS
    };
}
