//! A panel waits until its batch's deadline, and asks about machines as well as provers.

use super::edits::{MARKET, insert, remove};
use super::tree::Tree;

/// No machine is known to have tried a job, or to have restarted. A late batch's panel waits afresh.
pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let panels = format!("{MARKET}.panels.open.*");
    remove(state, &format!("{panels}.began_at"))?;
    insert(state, &format!("{panels}.waits_until"), None::<u64>)?;
    insert(state, &format!("{panels}.tried_on"), Vec::<()>::new())?;
    remove(state, &format!("{panels}.seats.*.stake"))?;
    insert(state, &format!("{panels}.seats.*.is_reminded"), false)?;
    insert(state, &format!("{panels}.seats.*.has_stalled"), false)?;

    let machines = format!("{MARKET}.provers.by_address.*.machines.*");
    insert(state, &format!("{machines}.started_at"), 0)?;
    insert(state, &format!("{machines}.dropped_system_at"), None::<u64>)
}
