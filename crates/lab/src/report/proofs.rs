//! What final proofs cost their readers.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::history::{Fact, Observation};

/// The dearest of one proof system's final proofs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ProofCost {
    /// The size of the largest.
    pub bytes: u64,
    /// The longest check against a batch's transactions, in real milliseconds.
    pub check_ms: f64,
}

pub(super) fn observe(costs: &mut BTreeMap<String, ProofCost>, observation: &Observation) {
    let Fact::ProofMeasured { system, bytes, check } = observation.fact else { return };
    let cost = costs.entry(system.to_string()).or_default();
    cost.bytes = cost.bytes.max(bytes);
    cost.check_ms = cost.check_ms.max(check.as_micros() as f64 / 1000.0);
}
