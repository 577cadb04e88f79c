//! No machine of the previous release has conditions, and every batch has the present price.

use ciborium::{Value, cbor};

use super::tree::{MACHINES, MARKET, insert, read};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    let tree = |built: Result<Value, ciborium::value::Error>| built.map_err(|it| it.to_string());
    insert(state, &format!("{MARKET}.dearer_batches"), Value::Null)?;
    let none = tree(cbor!({ "min_price" => 0, "refused_rollups" => [] }))?;
    insert(state, &format!("{MACHINES}.conditions"), none)?;
    insert(state, &format!("{MACHINES}.is_priced_out"), false)?;

    let pools = format!("{MARKET}.scheduler.pools.*");
    let none = tree(cbor!({ "by_machine" => {}, "by_price" => [], "by_rollup" => [] }))?;
    insert(state, &format!("{pools}.fleet.conditions"), none)?;
    let price: u64 = read(state, &format!("{MARKET}.rules.price"))?;
    insert(state, &format!("{pools}.rollups.*.batches.*.work.price"), price)
}
