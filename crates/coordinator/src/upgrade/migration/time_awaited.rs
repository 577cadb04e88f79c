//! A job may stop counting on a lease before that expires. In release 0.2 it waited for all the time allowed.

use super::edits::{each, each_batch, insert, read};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    each_batch(state, &mut |batch| {
        each(batch, "jobs.*.contest.leases.*", &mut |lease| {
            let time_allowed: u64 = read(lease, "time_allowed")?;
            insert(lease, "time_awaited", time_allowed)
        })
    })
}
