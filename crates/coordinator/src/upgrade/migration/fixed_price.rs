//! The price follows the load only once an amendment raises its ceiling.

use std::collections::BTreeMap;

use coppice_market::Rules;

use super::edits::{MARKET, insert};
use super::tree::Tree;

pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.rules.price_ceiling"), Rules::FIXED_PRICE)?;
    insert(state, &format!("{MARKET}.meters"), BTreeMap::<(), ()>::new())
}
