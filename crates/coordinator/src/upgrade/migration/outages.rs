//! The clock can be in doubt, and each claimed lease has its batch's deadline on the lease clock.

use coppice_market::{LeaseTime, Timestamp};

use super::edits::{MARKET, each, each_batch, insert, read};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.clock.doubt"), None::<()>)?;
    let now: Timestamp = read(state, &format!("{MARKET}.clock.wall.now"))?;
    let lease_time: LeaseTime = read(state, &format!("{MARKET}.clock.lease_time"))?;
    each_batch(state, &mut |batch| {
        let due_at = lease_time + (read::<Timestamp>(batch, "record.admission.deadline")? - now);
        each(batch, "jobs.*.contest.leases.*.state", &mut |state| {
            let mut claimed = ["Held", "Expired", "GivenBack", "Uncleared"].into_iter();
            claimed.try_for_each(|it| insert(state, &format!("{it}.claimed.batch_due_at"), due_at))
        })
    })
}
