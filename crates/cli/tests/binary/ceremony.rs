//! Several parties found a network or roll it back, and only public things pass between them.

use coppice_lab::live::cluster::PortBlock;

use crate::user::{BAD_INPUT, User};

#[test]
fn five_founders_share_only_cards_and_notice_a_doctored_genesis_file() {
    let (founders, ports) = ([(); 5].map(|()| User::new()), PortBlock::reserve(10).unwrap());
    let mut line = "coppice genesis new --name five --faucet 1000".to_owned();
    for (founder, port) in founders.iter().zip((ports.first()..).step_by(2)) {
        let ports = format!("--port {port} --peer-port {}", port + 1);
        let card = founder.run(&format!("coppice coordinator init . --host 127.0.0.1 {ports}"));
        line += &format!(" --coordinator {card}");
    }

    let mut clerk = User::new();
    let announced = clerk.json(&line);
    let genesis = clerk.read("genesis.toml");
    let id = announced["network"].as_str().unwrap();
    let found = format!("coppice genesis found --config node.toml --network {id}");
    founders[0].write("genesis.toml", genesis.replace("faucet = 1000", "faucet = 1001"));
    founders[0].fails(&found, BAD_INPUT, "wrong_network");

    let _nodes = founders.each_ref().map(|founder| {
        founder.write("genesis.toml", &genesis);
        founder.run(&found);
        founder.start("coppice node --config node.toml")
    });
    clerk.export("COPPICE_RPC_URL", announced["rpc_urls"][0].as_str().unwrap());
    clerk.run("coppice wallet new && coppice wallet faucet");

    let settings =
        founders[0].run("COPPICE_RETENTION=2m coppice node --config node.toml --print-config");
    assert!(settings.contains(r#"retention = "2m""#), "{settings}");
}

#[test]
fn a_rollback_is_installed_only_with_the_signatures_of_a_majority_for_the_same_thing() {
    let (user, mut line) = (User::new(), "coppice genesis new --name three".to_owned());
    for name in ["oak", "ash", "elm"] {
        let card = user.run(&format!("coppice coordinator init {name} --host {name}.invalid"));
        line += &format!(" --coordinator {card}");
    }
    let announced = user.json(&line);
    let id = announced["network"].as_str().unwrap();
    for name in ["oak", "ash"] {
        user.write(&format!("{name}/genesis.toml"), user.read("genesis.toml"));
        user.run(&format!("coppice genesis found --config {name} --network {id}"));
    }
    let sign = |name: &str| format!("coppice coordinator rollback signed.toml --config {name}");
    let installs = |name: &str| {
        user.run(&sign(name));
        user.path(&format!("{name}/anchor.rollback.toml")).exists()
    };
    assert!(!installs("oak") && !installs("oak"));
    let by_oak = user.read("signed.toml");

    let altered =
        [("next_serial = ", "next_serial = 1"), ("index = ", "index = 1"), ("elm.", "yew.")];
    for spoilt in
        altered.map(|(old, new)| by_oak.replace(old, new)).into_iter().chain(["junk".into()])
    {
        user.write("signed.toml", spoilt);
        user.fails(&sign("ash"), BAD_INPUT, "bad_rollback");
    }
    user.write("signed.toml", by_oak);
    assert!(installs("ash") && installs("oak"));
}

#[test]
fn only_its_owner_can_read_the_key_in_an_ethereum_url() {
    let user = User::new();
    let url = "--ethereum-url http://127.0.0.1:1/secret";
    user.run(&format!("umask 022 && coppice coordinator init oak --host 127.0.0.1 {url}"));
    assert_eq!(user.run("stat -c '%n %a' $(grep -rl /secret oak)"), "oak/node.toml 600");
}

#[test]
fn init_writes_the_settings_for_a_key_that_was_restored_without_them() {
    let user = User::new();
    let init = "coppice coordinator init oak --host 127.0.0.1";
    let (card, key) = (user.run(init), user.read("oak/key.json"));
    assert!(!user.fails(init, BAD_INPUT, "wallet_exists").contains("remove"));
    user.run("rm oak/node.toml");
    assert_eq!((user.run(init), user.read("oak/key.json")), (card, key));
    user.run("coppice node --config oak --print-config");
}
