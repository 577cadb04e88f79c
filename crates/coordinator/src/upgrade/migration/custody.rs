//! In release 0.2 a proved batch was final as soon as its turn came, so none awaits custody. One that
//! waits for an earlier batch, or for its proof system's resumption, is called for when that comes.

use std::collections::BTreeMap;

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.custodians"), BTreeMap::<(), ()>::new())
}
