//! Names become receipts, and doubts become gaps.
//!
//! The old `cleared_until` covered only requests whose deadline had passed, so every watermark starts at
//! zero. Each coordinator moves its own once it has logged the receipts for its old memos.

use std::collections::{BTreeMap, BTreeSet};

use ciborium::{Value, cbor};
use coppice_market::{JournalLoss, LeaseTime, RequestKind};
use coppice_proof::{Address, Digest};

use super::tree::{MARKET, each, each_lease, insert, read, remove};

/// For each request, when each coordinator received it.
type Requests = BTreeMap<(Digest, RequestKind), BTreeMap<Address, Option<LeaseTime>>>;

pub(super) fn step(state: &mut Value) -> Result<(), String> {
    let mut doubters = BTreeSet::new();
    each_lease(state, &mut |lease| convert_lease(lease, &mut doubters))?;
    insert(state, &format!("{MARKET}.backpressure.majority.journal_loss"), Value::Null)?;
    each(state, &format!("{MARKET}.clock"), &mut |clock| start_watermarks(clock, &doubters))
}

fn convert_lease(lease: &mut Value, doubters: &mut BTreeSet<Address>) -> Result<(), String> {
    let mut requests = Requests::new();
    each(lease, "names.given.*", &mut |name| {
        let receipts = requests.entry((read(name, "request")?, read(name, "kind")?)).or_default();
        receipts.insert(read(name, "by")?, read(name, "received_at")?);
        Ok(())
    })?;
    let offered_at: LeaseTime = read(lease, "offered_at")?;
    each(lease, "names.doubts.*", &mut |doubt| {
        doubters.insert(read(doubt, "by")?);
        // A doubt may be all that is left of a request. It does not say of which, so it gets a digest of its own.
        if let Some(holder) = read(doubt, "witness")? {
            let kind = read(doubt, "kind")?;
            let receipts = requests.entry((Digest::of_value("doubt", &kind), kind)).or_default();
            receipts.insert(holder, Some(offered_at));
        }
        Ok(())
    })?;
    // A name does not say who signed. The owner's key is never revoked, which is safe for the prover.
    let signer: Address = read(lease, "prover")?;
    let request = |((digest, kind), receipts): (_, BTreeMap<_, _>)| {
        let receipts = Vec::from_iter(receipts);
        cbor!({ "digest" => digest, "signer" => signer, "kind" => kind, "receipts" => receipts })
    };
    let requests: Vec<_> =
        requests.into_iter().map(request).collect::<Result<_, _>>().map_err(text)?;
    let renewed_at: LeaseTime = read(lease, "names.renewed_at")?;
    let receipts = cbor!({ "requests" => requests, "renewed_at" => renewed_at });
    insert(lease, "receipts", receipts.map_err(text)?)?;
    remove(lease, "names")
}

fn start_watermarks(clock: &mut Value, doubters: &BTreeSet<Address>) -> Result<(), String> {
    let (zero, now): (_, LeaseTime) = (LeaseTime(0), read(clock, "lease_time")?);
    let loss = JournalLoss::Certain;
    let gap = cbor!({ "from" => zero, "until" => now, "loss" => loss, "is_covered" => false });
    let (gap, mut members) = (gap.map_err(text)?, BTreeMap::new());
    for member in read::<BTreeMap<Address, Value>>(clock, "coordinators")?.into_keys() {
        let gaps = Vec::from_iter(doubters.contains(&member).then_some(&gap));
        let progress = cbor!({ "watermark" => zero, "heard_at" => now, "restarted_at" => null, "gaps" => gaps });
        members.insert(member, progress.map_err(text)?);
    }
    let watermarks = cbor!({ "members" => members, "former_quorums" => [] });
    insert(clock, "watermarks", watermarks.map_err(text)?)?;
    remove(clock, "coordinators.*.workload.cleared_until")?;
    insert(clock, "coordinators.*.workload.cleared_until", zero)?;
    insert(clock, "coordinators.*.workload.journal_loss", Value::Null)
}

fn text(error: ciborium::value::Error) -> String {
    error.to_string()
}
