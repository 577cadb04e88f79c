//! Release 0.1 had no programs and no plans.

use ciborium::Value;
use coppice_market::BatchPlan;

use super::tree::{each_batch, insert};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    each_batch(state, &mut |batch| insert(batch, "plan", BatchPlan::default()))
}
