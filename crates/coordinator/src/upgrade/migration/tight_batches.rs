//! Tight batches have servers on standby, and pass the queue for the coordinators.

use std::collections::BTreeMap;

use super::edits::{MARKET, insert, remove};
use super::tree::Tree;

/// That starts with each rollup's next batch. The idle machines are listed again when the market is rederived.
pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let (pools, nothing) = (format!("{MARKET}.scheduler.pools.*"), Vec::<()>::new());
    insert(state, &format!("{MARKET}.backpressure.express_until"), 0)?;
    insert(state, &format!("{pools}.standby_wanted"), 0)?;
    insert(state, &format!("{pools}.shares.tight_turns"), &nothing)?;
    insert(state, &format!("{pools}.shares.active.*.burst.on_standby"), 0)?;
    insert(state, &format!("{pools}.shares.active.*.burst.is_tight"), false)?;
    insert(state, &format!("{pools}.fleet.machines.*.on_standby_since"), None::<()>)?;
    insert(state, &format!("{pools}.fleet.machines.*.record.inherited_score"), None::<()>)?;

    let index = format!("{pools}.fleet.index");
    insert(state, &format!("{index}.standby"), BTreeMap::from([("slots", 0)]))?;
    insert(state, &format!("{index}.standby.servers"), &nothing)?;
    remove(state, &format!("{index}.idle"))?;
    insert(state, &format!("{index}.idle"), BTreeMap::<u8, u8>::new())
}
