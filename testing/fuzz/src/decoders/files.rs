//! The files that people write by hand, or bring from other tools.

use std::fs;
use std::path::Path;

use coppice_coordinator::Config;
use coppice_lab::scenario::{Overrides, Scenario};
use coppice_market::Market;
use coppice_protocol::{GenesisFile, keystore};
use tempfile::NamedTempFile;

use crate::cluster::RECORDING;

pub(crate) fn genesis(input: &[u8]) {
    let Ok(file) = GenesisFile::from_toml(&String::from_utf8_lossy(input)) else { return };
    let copy = GenesisFile::from_toml(&file.to_toml()).expect("we wrote it");
    assert_eq!(copy.id(), file.id());
    coppice_protocol::max_request_bytes(file.rules.max_proof_bytes);
    Market::new(&file.market(), &mut Vec::new()).assert_consistent();
}

pub(crate) fn genesis_seeds() -> Vec<Vec<u8>> {
    vec![RECORDING.genesis.to_toml().into()]
}

pub(crate) fn scenario(input: &[u8]) {
    if let Ok(scenario) = Scenario::parse(&String::from_utf8_lossy(input), Overrides::default()) {
        scenario.last_relief();
        scenario.patience();
    }
}

pub(crate) fn scenario_seeds() -> Vec<Vec<u8>> {
    let scenarios = [
        include_str!("../../../../scenarios/storm.toml"),
        include_str!("../../../../scenarios/sabotage.toml"),
        include_str!("../../../../scenarios/overload.toml"),
        include_str!("../../../../scenarios/real-bytes.toml"),
    ];
    let without_comments = |text: &str| {
        text.split_inclusive('\n').filter(|line| !line.starts_with('#')).collect::<String>().into()
    };
    scenarios.map(without_comments).into()
}

pub(crate) fn config(input: &[u8]) {
    if let Ok(config) = in_a_file(input, Config::load) {
        assert_eq!(in_a_file(config.to_toml().as_bytes(), Config::load).ok(), Some(config));
    }
}

pub(crate) fn config_seeds() -> Vec<Vec<u8>> {
    let address = "127.0.0.1:7400".parse().expect("a valid address");
    let mut config = Config::new("data".into(), "key".into(), "genesis".into(), address, address);
    config.peers.insert(RECORDING.genesis.coordinators[0].address, "proxy:1".into());
    vec![config.to_toml().into()]
}

pub(crate) fn keystore(input: &[u8]) {
    in_a_file(input, |path| {
        _ = keystore::address(path);
        _ = keystore::load(path, "sesame");
    });
}

/// One for each way of deriving a key, at a cost that a fuzzer can afford.
pub(crate) fn keystore_seeds() -> Vec<Vec<u8>> {
    let hex = |bytes| "5a".repeat(bytes);
    let keystore = |(kdf, costs)| {
        let (address, iv, salt) = (hex(20), hex(16), hex(32));
        let text = format!(
            r#"{{"version":3,"id":"3198bc9c-6672-5ab3-d995-4942343ae5b6","address":"{address}",
            "crypto":{{"cipher":"aes-128-ctr","cipherparams":{{"iv":"{iv}"}},"ciphertext":"{salt}",
            "kdf":"{kdf}","kdfparams":{{{costs},"dklen":32,"salt":"{salt}"}},"mac":"{salt}"}}}}"#
        );
        text.into_bytes()
    };
    let costs = [("scrypt", r#""n":4,"r":8,"p":1"#), ("pbkdf2", r#""c":2,"prf":"hmac-sha256""#)];
    costs.map(keystore).into()
}

fn in_a_file<T>(contents: &[u8], read: impl FnOnce(&Path) -> T) -> T {
    let file = NamedTempFile::new().expect("there is a temporary directory");
    fs::write(&file, contents).expect("it has room");
    read(file.path())
}
