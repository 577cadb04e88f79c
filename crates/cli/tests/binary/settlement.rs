//! A real network's certificates are taken to a local anvil, with the commands of contracts/README.md.

use std::env;
use std::process::Command;

use serde_json::Value;

use crate::network::Network;
use crate::user::{REFUSED, Terminal, User};

const TOOLS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../contracts/tools");
/// The first of anvil's test accounts, for which it signs.
const SETTLER: &str = "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266";
const MOST_GAS: u64 = 75_000;

/// A chain on loopback, and a user whose tools reach it.
fn start_chain() -> Option<(Terminal, User)> {
    if Command::new("npm").arg("--version").output().is_err() {
        assert!(env::var_os("CI").is_none(), "CI must install npm");
        eprintln!("NOT RUN settling on anvil: it needs npm");
        return None;
    }
    // A user's shell would lack npm's settings.
    assert!(Command::new(format!("{TOOLS}/install")).status().unwrap().success());
    let mut user = User::new();
    let anvil = user.start(&format!("{TOOLS}/anvil --port 0 --threads 2"));
    let line = anvil.read_until("Listening on").pop().unwrap();
    user.export("ETH_RPC_URL", &line.replace("Listening on ", "http://"));
    user.export("ETH_FROM", SETTLER);
    Some((anvil, user))
}

fn deploy(settler: &User, contract: &str, arguments: &str) -> String {
    let create = format!("{TOOLS}/forge create --unlocked --broadcast {contract}");
    let said = settler.run(&format!("{create} --constructor-args {arguments}"));
    said.lines().find_map(|line| line.strip_prefix("Deployed to: ")).unwrap().into()
}

/// The contract of the rollup whose first `certificate` this is, but on the `network` with this id.
fn deploy_rollup(settler: &User, certificate: &Value, network: &str) -> String {
    let field = |name: &str| certificate[name].as_str().unwrap();
    let members = certificate["members"].to_string().replace('"', "");
    let roster = deploy(settler, "Roster", &format!("{network} '{members}' {SETTLER} 86400"));
    let [system, settings, start] = ["system", "settings", "state_before"].map(field);
    deploy(settler, "Rollup", &format!("{roster} {SETTLER} kestrel {system} {settings} 0 {start}"))
}

#[test]
fn a_networks_certificates_settle_once_in_order_and_only_under_the_pinned_terms() {
    let Some((_anvil, settler)) = start_chain() else { return };
    let network = Network::start(5);
    let (operator, _prover) = (network.newcomer(), network.prover());
    operator.run("coppice rollup register kestrel --depth 0 --leaf-work 10ms && seq 3 > batch.txt");
    operator.run("coppice rollup register wren --depth 0 --leaf-work 20ms");
    operator.fails("coppice batch certificate kestrel/0", REFUSED, "not_found");
    let submit = "coppice batch submit batch.txt --wait --rollup";
    operator.run(&format!("{submit} kestrel && {submit} kestrel && {submit} wren"));
    let wren = operator.json("coppice batch certificate wren/0");
    let settings = wren["settings"].as_str().unwrap().trim_start_matches("0x");
    operator.run(&format!("coppice rollup set-terms kestrel --settings {settings}"));
    operator
        .run("coppice batch submit batch.txt --rollup kestrel && coppice batch watch kestrel/2");

    let first = operator.json("coppice batch certificate kestrel/0");
    let rollup = deploy_rollup(&settler, &first, first["network"].as_str().unwrap());
    let elsewhere = deploy_rollup(&settler, &first, first["data"].as_str().unwrap());
    let settle = |contract: &str, sequence: u64| {
        let said = operator.run(&format!("coppice batch certificate kestrel/{sequence}"));
        let command = said.lines().last().unwrap().trim().replace("CONTRACT", contract);
        format!("{TOOLS}/{command} --unlocked --json")
    };
    let is_refused = |line: String, error: &str| {
        let selector = settler.run(&format!("{TOOLS}/cast sig '{error}()'"));
        let said = String::from_utf8(settler.attempt(&line).stderr).unwrap();
        assert!(said.contains(&selector), "no {error} in: {said}");
    };
    is_refused(settle(&elsewhere, 0), "WrongSigner");
    is_refused(settle(&rollup, 1), "WrongSigner");
    settler.run(&settle(&rollup, 0));
    is_refused(settle(&rollup, 0), "AlreadySettled");
    let receipt: Value = serde_json::from_str(&settler.run(&settle(&rollup, 1))).unwrap();
    is_refused(settle(&rollup, 2), "WrongSigner");

    let second = operator.json("coppice batch certificate kestrel/1");
    let state = settler.run(&format!("{TOOLS}/cast call {rollup} 'state()'"));
    assert_eq!(state, second["state_after"]);
    let gas = receipt["gasUsed"].as_str().unwrap().trim_start_matches("0x");
    let gas = u64::from_str_radix(gas, 16).unwrap();
    println!("settling took {gas} gas");
    assert!(gas < MOST_GAS);
}
