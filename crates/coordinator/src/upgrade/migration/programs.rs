//! Release 0.1 had no programs and no plans.

use ciborium::Value;
use coppice_market::{BatchPlan, ProgramVersion};

use super::tree::{ROLLUPS, each_batch, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    insert(state, &format!("{ROLLUPS}.programs"), Vec::<ProgramVersion>::new())?;
    each_batch(state, &mut |batch| insert(batch, "plan", BatchPlan::default()))
}
