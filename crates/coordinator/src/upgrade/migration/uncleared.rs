//! A lease knows whether its give-back lacked a majority's clearance. Those of release 0.2 needed none.

use super::edits::{each_batch, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    each_batch(state, &mut |batch| {
        insert(batch, "jobs.*.contest.leases.*.uncleared", None::<()>)?;
        insert(batch, "jobs.*.contest.leases.*.quit_at", 0)?;
        insert(batch, "jobs.*.contest.leases.*.withdrawn_as", None::<()>)
    })
}
