//! `contracts/vectors.json` is what this crate signs. The contracts' tests settle the same file.
//!
//! Deployed contracts fix these bytes for good. To add a case, run this with `COPPICE_WRITE_VECTORS=1`.
#![cfg(test)]

use std::collections::BTreeMap;

use coppice_proof::{Digest, Sequence, Settings, State};
use coppice_protocol::{FinalBatch, Key, NetworkId};
use serde_json::{Value, json};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../contracts/vectors.json");

fn hex(bytes: &[u8]) -> String {
    format!("0x{}", hex::encode(bytes))
}

fn vector(rollup: &str, sequence: u64, system: &str, settings: &[u8], size: u8) -> Value {
    let batch = FinalBatch {
        network: NetworkId(Digest::of(&[size])),
        rollup: rollup.parse().unwrap(),
        sequence: Sequence(sequence),
        system: system.parse().unwrap(),
        settings: Settings::new(settings).unwrap(),
        data: Digest::of(b"data"),
        state_before: State(Digest::of(b"before")),
        state_after: State(Digest::of(b"after")),
    };
    let keys = (0..size).map(|seed| Key::from_seed(&[seed]));
    let keys = BTreeMap::from_iter(keys.map(|key| (key.address(), key)));
    let signers = keys.values().skip(usize::from(size - 1) / 2);
    json!({
        "network": hex(batch.network.0.as_bytes()),
        "rollup": rollup,
        "sequence": sequence,
        "system": system,
        "settings": hex(settings),
        "data": hex(batch.data.as_bytes()),
        "stateBefore": hex(batch.state_before.0.as_bytes()),
        "stateAfter": hex(batch.state_after.0.as_bytes()),
        "digest": hex(&batch.digest()),
        "members": Vec::from_iter(keys.keys().map(ToString::to_string)),
        "signatures": Vec::from_iter(signers.map(|key| hex(&batch.sign(key).0))),
    })
}

#[test]
fn the_contracts_vectors_are_what_members_sign() {
    let longest = Vec::from_iter((0..=u8::MAX).take(Settings::MAX_BYTES));
    let read = || serde_json::from_slice::<Value>(&std::fs::read(PATH).unwrap()).unwrap();
    let vectors = json!({
        // The market's tests write and check these.
        "bridge": read()["bridge"],
        "least": vector("a", 0, "stand-in", &[], 1),
        "usual": vector("kestrel", 12, "stand-in", b"settings", 5),
        "greatest": vector("heron", 0x0001_0203_0405_0607, "openvm", &longest, 4),
    });
    if std::env::var_os("COPPICE_WRITE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    assert_eq!(read(), vectors);
}
