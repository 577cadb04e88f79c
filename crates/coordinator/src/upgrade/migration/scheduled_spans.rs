//! The scheduler knows spans.

use super::edits::{MARKET, insert};
use super::tree::Tree;

/// The open batches have only single jobs. The fleet's new indexes are filled when the market is rederived.
pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    let (pools, nothing) = (format!("{MARKET}.scheduler.pools.*"), Vec::<()>::new());
    let batches = format!("{pools}.rollups.*.batches.*");
    for field in ["work.max_height", "longest_span", "span_lag", "lone_leaves"] {
        insert(state, &format!("{batches}.{field}"), 0)?;
    }
    insert(state, &format!("{batches}.proved"), &nothing)?;
    insert(state, &format!("{batches}.gathering"), &nothing)?;
    insert(state, &format!("{batches}.dealt"), None::<()>)?;
    insert(state, &format!("{batches}.jobs.*.goes_alone"), false)?;
    insert(state, &format!("{batches}.jobs.*.attempts.*.part"), None::<()>)?;

    let index = format!("{pools}.fleet.index");
    insert(state, &format!("{index}.sizes"), std::collections::BTreeMap::<u8, u64>::new())
}
