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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::upgrade::migration::migrate;

    #[test]
    fn a_name_is_still_a_receipt_and_a_doubter_still_cannot_deny() {
        let file = &include_bytes!("previous.handover")[size_of::<Digest>()..];
        let mut state: Value = ciborium::from_reader(file).unwrap();
        let members: BTreeMap<Address, Value> =
            read(&mut state, &format!("{MARKET}.clock.coordinators")).unwrap();
        let (holder, doubter) = (*members.keys().next().unwrap(), *members.keys().last().unwrap());
        let (kind, at) = (RequestKind::Delivery, LeaseTime(7));
        let name = cbor!({ "by" => holder, "request" => Digest::ZERO, "kind" => kind, "received_at" => at });
        let doubt = cbor!({ "by" => doubter, "kind" => kind, "witness" => holder, "is_inherited" => false });
        let words = [("names.given", name.unwrap()), ("names.doubts", doubt.unwrap())];
        for (path, word) in words {
            each_lease(&mut state, &mut |it| remove(it, path).and(insert(it, path, vec![&word])))
                .unwrap();
        }

        let market = migrate(state).unwrap().snapshot.market;

        let jobs = market.open_blobs().filter_map(|(batch, _)| market.tree(batch)).flatten();
        let held = jobs.flat_map(|job| job.open).find(|it| it.term.is_some()).unwrap();
        assert_eq!(market.received_at(holder, held.lease, Digest::ZERO), Some(at));
        let doubted = Digest::of_value("doubt", &kind);
        assert_eq!(market.received_at(holder, held.lease, doubted), Some(held.offered_at));
        assert_eq!(market.last_gap_end(doubter), Some(market.lease_time()));
        assert_eq!(market.coordinator(holder).unwrap().workload.cleared_until, LeaseTime(0));
    }
}
