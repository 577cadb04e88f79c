//! In release 0.2 a proved batch was final as soon as its turn came, so none awaits custody. One that
//! waits for an earlier batch, or for its proof system's resumption, is called for when that comes.

use ciborium::Value;

use super::tree::{MARKET, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    insert(state, &format!("{MARKET}.custodians"), Value::Map(Vec::new()))
}
