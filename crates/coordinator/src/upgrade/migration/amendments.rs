//! The previous release had no amendments, so every batch and lease was made under the present rules.

use ciborium::Value;

use super::tree::{MARKET, each_batch, each_lease, insert, read};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    let lists = ["amendments", "pledges", "retired", "suspended"];
    let governance = lists.map(|name| (name.into(), Value::Array(Vec::new())));
    insert(state, &format!("{MARKET}.governance"), Value::Map(governance.into()))?;

    let mut rule = |name: &str| read::<Value>(state, &format!("{MARKET}.rules.{name}"));
    let (minimum_stake, mut tariff) = (rule("minimum_stake")?, Vec::new());
    for name in ["price", "storage_price", "max_proof_bytes"] {
        tariff.push((name.into(), rule(name)?));
    }
    each_batch(state, &mut |batch| insert(batch, "tariff", Value::Map(tariff.clone())))?;
    each_lease(state, &mut |lease| insert(lease, "minimum_stake", &minimum_stake))
}
