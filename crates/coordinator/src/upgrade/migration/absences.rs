//! A machine knows since when it has been out of service. For one that is, that time starts now.

use serde::de::IgnoredAny;

use super::edits::{MARKET, each, insert, read};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let now: u64 = read(state, &format!("{MARKET}.clock.lease_time"))?;
    each(state, &format!("{MARKET}.provers.by_address.*.machines.*"), &mut |machine| {
        let is_paused = read::<Option<IgnoredAny>>(machine, "paused_by")?.is_some();
        let is_absent = is_paused || read::<u32>(machine, "slots")? == 0;
        insert(machine, "absent_since", is_absent.then_some(now))
    })
}
