//! Machines have capabilities, and batches need some. Those of the previous release have none.

use ciborium::Value;
use coppice_proof::Capabilities;

use super::tree::{MACHINES, MARKET, each, insert, read, remove};

/// The indexes of idle machines, which are now kept for each set of capabilities.
const IDLE_INDEXES: [&str; 6] =
    ["by_score", "unknown", "by_ticket", "by_trial", "by_owner", "distrusted"];

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    let none = Value::serialized(&Capabilities::NONE).map_err(|error| error.to_string())?;
    insert(state, &format!("{MACHINES}.capabilities"), &none)?;
    each(state, &format!("{MARKET}.panels.lottery.weights.*"), &mut |weights| {
        *weights = Value::Map(vec![(none.clone(), weights.clone())]);
        Ok(())
    })?;
    each(state, &format!("{MARKET}.scheduler.pools.*"), &mut |pool| {
        insert(pool, "fleet.machines.*.capabilities", &none)?;
        insert(pool, "rollups.*.batches.*.work.needs", &none)?;
        insert(pool, "rollups.*.batches.*.jobs.*.attempts.*.capabilities", &none)?;
        each(pool, "fleet.index", &mut |index| group_idle_machines(index, &none))?;
        each(pool, "calendar", &mut |calendar| {
            for (class, _) in calendar.as_map_mut().ok_or("the calendar is no map")? {
                *class = Value::Array(vec![class.clone(), none.clone()]);
            }
            Ok(())
        })
    })
}

fn group_idle_machines(index: &mut Value, none: &Value) -> Result<(), String> {
    let has_machines = !read::<Vec<Value>>(index, "by_owner")?.is_empty();
    let mut group = Vec::new();
    for name in IDLE_INDEXES {
        group.push((name.into(), read(index, name)?));
        remove(index, name)?;
    }
    let groups = Vec::from_iter(has_machines.then(|| (none.clone(), Value::Map(group))));
    insert(index, "idle", Value::Map(groups))
}
