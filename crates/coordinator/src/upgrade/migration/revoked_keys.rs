//! An account has a filter of the keys that it has revoked. Release 0.2 forgot them, so any key may have
//! signed for a batch of its time. `Market::inherit` notes where each rollup's such batches end.

use super::edits::{MARKET, ROLLUPS, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.accounts.all.*.revoked_keys"), [0u32; 4])?;
    insert(state, &format!("{ROLLUPS}.inherited_until"), None::<()>)
}
