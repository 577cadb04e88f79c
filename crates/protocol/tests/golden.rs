//! What users keep from release 0.1.0 stays valid.

use bytes::Bytes;
use coppice_golden::{bytes, path, text, values};
use coppice_market::{Claim, Delivery, Evidence};
use coppice_proof::{Depth, Digest, StandInSettings, State, Transactions, Work};
use coppice_protocol::log::accusers;
use coppice_protocol::tls::Certificate;
use coppice_protocol::{
    Anchor, GenesisFile, JobInputs, SignedRequest, SlashReport, Wire, keystore, proto,
};
use prost::Message;
use serde_json::{Value, json};

fn genesis() -> GenesisFile {
    GenesisFile::load(&path("genesis.toml")).expect("it is still valid")
}

#[test]
fn a_genesis_file_has_the_same_id_and_is_served_as_the_same_text() {
    let then: Value = serde_json::from_str(&text("network.json")).unwrap();
    let now: proto::Network = genesis().to_wire();
    assert_eq!((&json!(genesis().id()), &json!(now.genesis)), (&then["id"], &then["genesis"]));
}

#[test]
fn an_anchor_still_proves_its_change_of_members_and_is_written_alike() {
    let anchor = Anchor::from_toml(&text("anchor.toml"), &genesis()).unwrap();
    assert_eq!((anchor.present().serial, anchor.present().members.len()), (1, 2));
    assert_eq!(genesis().rules_version(anchor.latest()), 5);
    assert_eq!(anchor.to_toml().parse::<toml::Table>(), text("anchor.toml").parse());
}

#[test]
fn a_keystore_opens_and_its_key_makes_the_same_certificate() {
    let key = keystore::load(&path("key.json"), "golden").unwrap();
    assert!(genesis().is_founder(key.address()));
    assert_eq!(Certificate::new(&key).pem(), text("certificate.pem"));
}

#[test]
fn a_final_proof_still_passes_its_check() {
    let profile = StandInSettings::new(Work(100), Work(100)).profile(Depth::new(2).unwrap());
    let transactions = Transactions::new((1..=20).map(|line| line.to_string())).unwrap();
    let (systems, batch) = (genesis().systems(), "heron/0".parse().unwrap());
    let system = systems.get(profile.system).unwrap();
    system
        .check_final(
            &profile,
            profile.depth.tree(),
            batch,
            State(Digest::ZERO),
            &transactions,
            &bytes("final-proof"),
        )
        .unwrap();
}

#[test]
fn a_slash_has_the_same_delivery_and_accusers() {
    let vectors: Value = serde_json::from_str(&text("vectors.json")).unwrap();
    let (slash, network) =
        (&vectors["slash"], serde_json::from_value(vectors["network"].clone()).unwrap());
    let report = hex::decode(&slash["report"]["protobuf"].as_str().unwrap()[2..]).unwrap();
    let report = SlashReport::from_wire(proto::SlashReport::decode(&report[..]).unwrap()).unwrap();
    assert_eq!(json!(accusers(&report, network)), slash["accusers"]);
    let Evidence::Forgery { delivery, proof, .. } = &report.slash.evidence else {
        panic!("no forgery")
    };
    let delivery = SignedRequest::open_stored::<Delivery>(delivery, network).unwrap().request;
    assert_eq!((delivery.lease, delivery.proof), (report.slash.lease, *proof));
    assert_eq!(json!(delivery.terms), vectors["offer"]["terms"]);

    let unclaimed = Claim { terms: Some(Digest::ZERO), ..Claim::from(delivery.lease) }.unclaimed();
    assert_eq!(unclaimed.terms, Some(Digest::of(&[&b"\x09unclaimed"[..], &[0; 32]].concat())));
}

#[test]
fn the_inputs_on_a_prover_s_disk_have_the_same_digests() {
    for (digest, file) in values::<(Digest, Bytes)>("job-inputs") {
        let inputs = JobInputs::from_wire(proto::JobInputs::decode(file).unwrap()).unwrap();
        assert_eq!(inputs.digest(), digest);
    }
}
