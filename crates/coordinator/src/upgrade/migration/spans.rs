//! Every lease so far is a span of one job, and no other is offered until an amendment allows it.
//! Every proof system's work counts in full.

use std::collections::BTreeMap;

use coppice_market::{AcceptedProof, Rules};
use coppice_proof::{ProofId, Statement};
use serde::Serialize;

use super::edits::{MARKET, ROLLUPS, each, each_batch, insert, read, remove};
use super::tree::Tree;

#[derive(Serialize)]
struct Accepted {
    statement: Statement,
    proof: AcceptedProof,
    children: Option<[ProofId; 2]>,
}

/// Only the genesis file says which systems take spans, so the market learns that afterwards.
pub(super) fn step(state: &mut Tree) -> Result<(), String> {
    insert(state, &format!("{MARKET}.rules.max_span_height"), 0)?;
    insert(state, &format!("{MARKET}.span_systems"), Vec::<()>::new())?;
    insert(state, &format!("{MARKET}.rules.work_scale"), BTreeMap::<(), ()>::new())?;
    insert(state, &format!("{MARKET}.scheduler.pools.*.fleet.stated_pace"), None::<u64>)?;
    insert(state, &format!("{ROLLUPS}.prepaid"), 0)?;
    each_batch(state, &mut |batch| {
        insert(batch, "tariff.max_span_height", 0)?;
        insert(batch, "tariff.work_scale", Rules::FULL_WORK_SCALE)?;
        // It only prices the checks that spans save.
        insert(batch, "tariff.check_price", 0)?;
        insert(batch, "open_spans", 0)?;
        insert(batch, "jobs_covered", 0)?;
        for holder in ["jobs.*.contest.leases.*.terms", "jobs.*.contest.win"] {
            insert(batch, &format!("{holder}.height"), 0)?;
            insert(batch, &format!("{holder}.slots"), 1)?;
        }
        each(batch, "jobs.*", &mut |job| {
            let proved: Option<_> = read(job, "proved")?;
            let accepted =
                proved.map(|(statement, proof)| Accepted { statement, proof, children: None });
            remove(job, "proved")?;
            insert(job, "accepted", accepted)?;
            insert(job, "is_covered", false)
        })
    })
}
