//! No rollup of release 0.1 has a program, so nobody has objected to a leaf.

use ciborium::{Value, cbor};

use super::tree::{MARKET, each_batch, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    let objections = cbor!({ "by_leaf" => {}, "is_announced" => false }).expect("it is a constant");
    let bars = cbor!({ "objections" => {}, "suspensions" => {} }).expect("it is a constant");
    each_batch(state, &mut |batch| insert(batch, "objections", &objections))?;
    insert(state, &format!("{MARKET}.scheduler.pools.*.rollups.*.bars"), bars)?;
    insert(state, &format!("{MARKET}.scheduler.objectors"), Value::Map(Vec::new()))
}
