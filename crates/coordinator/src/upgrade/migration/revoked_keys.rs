//! An account has a filter of the keys that it has revoked. Release 0.2 forgot them, so it may be any.

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.accounts.all.*.revoked_keys"), [u32::MAX; 4])
}
