//! In release 0.1 every batch had the terms that its rollup registered.

use ciborium::Value;
use coppice_market::{Span, TermsVersion};

use super::tree::{MARKET, ROLLUPS, each, insert, read};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    insert(state, &format!("{ROLLUPS}.versions"), Vec::<TermsVersion>::new())?;
    each(state, &format!("{MARKET}.scheduler.pools.*.rollups.*"), &mut |rollup| {
        let window: Span = read(rollup, "terms.window")?;
        insert(rollup, "batches.*.window", window)
    })
}
