//! Release 0.1 chained its digests of the whole market, and had a budget for them. It also kept
//! give-backs that are forgotten at one time in the order of their arrival.

use ciborium::Value;
use coppice_market::{LeaseId, LeaseTime};

use super::tree::{MARKET, insert, read, remove};

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    remove(state, "snapshot.trail.states")?;
    remove(state, "snapshot.trail.owed_bytes")?;
    let path = format!("{MARKET}.given_back.ends");
    let mut ends: Vec<(LeaseTime, LeaseId)> = read(state, &path)?;
    ends.sort();
    ends.dedup();
    remove(state, &path)?;
    insert(state, &path, ends)
}
