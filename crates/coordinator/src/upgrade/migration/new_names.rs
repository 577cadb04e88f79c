//! The market's watermarks are now *frontiers*, and the receipts for a lease's requests are *arrivals*.

use super::edits::{MARKET, each_batch, rename};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    rename(state, &format!("{MARKET}.clock.watermarks"), "frontiers")?;
    rename(state, &format!("{MARKET}.clock.frontiers.members.*.watermark"), "frontier")?;
    each_batch(state, &mut |batch| {
        rename(batch, "jobs.*.contest.leases.*.receipts", "arrivals")?;
        rename(batch, "jobs.*.contest.leases.*.arrivals.requests.*.receipts", "arrivals")
    })
}
