//! What needs no network.

use crate::user::{BAD_INPUT, UNREACHABLE, User};

/// The example in the web3.js manual.
const KEY: &str = "0x4c0883a69102937d6231471b5dbb6204fe5129617082792ae468d01a3f362318";
const ADDRESS: &str = "0x2c7536E3605D9C16a7a3D7b1898e529396a65c23";

#[test]
fn an_imported_key_is_kept_encrypted_and_never_overwritten() {
    let user = User::new();
    user.fails("coppice wallet address", BAD_INPUT, "no_wallet");
    user.fails("echo 0x1234 | coppice wallet import treasury", BAD_INPUT, "bad_key");
    user.run(&format!("echo {KEY} | coppice wallet import treasury"));

    user.fails("coppice wallet new treasury", BAD_INPUT, "wallet_exists");
    user.fails("coppice wallet new ../elsewhere", BAD_INPUT, "bad_wallet_name");
    assert_eq!(user.run("coppice wallet address treasury"), ADDRESS);
    assert_eq!(user.run("COPPICE_ACCOUNT=treasury coppice wallet address"), ADDRESS);
    assert_eq!(user.json("coppice wallet list")[0]["address"], ADDRESS.to_lowercase());
    assert!(!user.read(".coppice/keystores/treasury").contains(&KEY[2..]));
}

#[test]
fn a_password_comes_from_a_file_before_a_variable_and_is_never_assumed() {
    let mut user = User::new();
    user.write("password.txt", "barley\n");
    user.run("coppice wallet new --keystore key.json --password-file password.txt");
    let spend =
        "coppice wallet faucet --keystore key.json --rpc-url http://127.0.0.1:1 --timeout 1ms";

    user.fails(spend, BAD_INPUT, "wrong_password");
    user.export("COPPICE_PASSWORD", "barley");
    user.fails(spend, UNREACHABLE, "unreachable");
    user.unset("COPPICE_PASSWORD");
    user.fails(spend, BAD_INPUT, "password_needed");
}

#[test]
fn a_bad_file_is_refused_with_the_key_that_is_wrong() {
    let user = User::new();
    let new = format!("coppice genesis new --name solo --coordinator {ADDRESS},oak:1,oak:2");
    user.run(&new);
    user.fails(&new, BAD_INPUT, "cannot_write");

    user.write("typo.toml", user.read("genesis.toml").replace("price", "prize"));
    assert!(
        user.fails("coppice genesis show typo.toml", BAD_INPUT, "bad_genesis").contains("prize")
    );
    user.write("node.toml", "retension = \"1m\"");
    let message = user.fails("coppice node --config node.toml", BAD_INPUT, "bad_config");
    assert!(message.contains("retension"));

    user.run("coppice wallet new");
    user.fails("coppice node --genesis genesis.toml --data-dir data", BAD_INPUT, "not_coordinator");
    assert!(!user.path("data").exists());
}

#[test]
fn a_founder_scales_the_work_of_a_proof_system_that_the_network_has() {
    let user = User::new();
    let new = format!("coppice genesis new --name solo --coordinator {ADDRESS},oak:1,oak:2");
    let message = user.fails(&format!("{new} --work-scale openvm=10000"), BAD_INPUT, "bad_genesis");
    assert!(message.contains("work_scale.openvm"), "{message}");
    user.run(&format!("{new} --work-scale stand-in=10000"));
    let shown = user.run("coppice genesis show genesis.toml");
    assert!(shown.contains("[rules.work_scale]\nstand-in = 10000"), "{shown}");
}

#[test]
fn a_mistyped_address_is_refused_wherever_it_is_given() {
    let (user, typo) = (User::new(), ADDRESS.replace("c23", "c32"));
    user.run("coppice wallet new");
    user.write("prover.toml", format!("owner = \"{typo}\""));
    let genesis = format!("genesis new --name solo --coordinator {ADDRESS},oak:1,oak:2");
    for (command, code) in [
        (format!("wallet transfer {typo} 5000000"), "bad_address"),
        (format!("wallet balance {typo}"), "bad_address"),
        (format!("rollup list --rpc-url https://{typo}@oak:1"), "bad_url"),
        (format!("coordinator remove {typo}"), "usage"),
        (format!("{genesis} --fund {typo}=1"), "usage"),
        (genesis.replace(ADDRESS, &typo), "usage"),
        ("prover run --config prover.toml".into(), "bad_config"),
    ] {
        let message = user.fails(&format!("coppice {command}"), BAD_INPUT, code);
        assert!(message.contains("checksum"), "{command}: {message}");
    }
}

#[test]
fn a_bad_argument_has_a_code_like_any_other_error() {
    let user = User::new();
    user.fails("coppice batch status kestrel", BAD_INPUT, "usage");
    user.fails("coppice rollup list --rpc-url ftp://oak", BAD_INPUT, "bad_url");
    user.fails("coppice wallet balance 0x1234", BAD_INPUT, "bad_address");
    user.fails("coppice batch submit missing.txt", BAD_INPUT, "cannot_read");
    user.fails("touch empty.txt; coppice batch submit empty.txt", BAD_INPUT, "empty_batch");
}

#[test]
fn a_newcomer_s_slips_are_answered_with_the_right_command() {
    let user = User::new();
    assert!(user.fails("coppice submit", BAD_INPUT, "usage").contains("'batch submit'"));
    assert!(user.fails("coppice node", BAD_INPUT, "usage").contains("--config"));
    assert!(user.fails("coppice prover run", BAD_INPUT, "no_wallet").contains("prover init"));

    user.run("coppice coordinator init north --host 127.0.0.1 > north.card");
    user.run("coppice node --config north --print-config");
    let new = "coppice genesis new --name solo --coordinator north.card";
    assert!(user.fails(new, BAD_INPUT, "usage").contains("$(cat north.card)"));
}
