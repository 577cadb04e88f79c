//! A claim now states its extra time. Open leases have theirs in `time_allowed` already.

use ciborium::Value;

use super::tree::{each_batch, each_lease, insert, remove};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    each_batch(state, &mut |batch| remove(batch, "jobs.*.contest.longest_fetch"))?;
    each_lease(state, &mut |lease| insert(lease, "is_in_extra_time", false))
}
