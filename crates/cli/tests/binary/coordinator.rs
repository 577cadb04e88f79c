//! Those who run coordinators.

use std::fs;

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{BAD_INPUT, REFUSED, eventually};

#[test]
fn a_node_shows_the_release_and_commit_of_its_program() {
    let network = Network::start(1);
    let (user, version) = (network.stranger(), env!("COPPICE_VERSION"));
    assert_eq!(user.run("coppice --version"), format!("coppice {version}"));
    assert!(user.run("coppice status").contains(version));
    assert_eq!(user.json("coppice status")["coordinators"][0]["status"]["version"], version);
}

#[test]
fn three_coordinators_carry_on_while_one_is_stopped_and_its_disk_replaced() {
    let mut network = Network::start(3);
    let (_prover, operator) = (network.prover(), network.newcomer());
    operator.run("coppice rollup register demo --depth 2; seq 10 > batch.txt");
    operator.run("coppice batch submit --wait batch.txt");
    let all_ready = || operator.run("coppice status").matches("follower").count() == 2;
    eventually("every coordinator has caught up", all_ready);

    assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
    network.founder.fails(&format!("coppice genesis found {}", flags(0)), BAD_INPUT, "bad_config");
    operator.run("coppice batch submit --wait batch.txt");
    assert_eq!(operator.json("coppice status")["coordinators"][0]["condition"], "unreachable");

    fs::remove_dir_all(network.founder.path("data-0")).unwrap();
    network.nodes[0] = network.start_node(0);
    let from_it_alone = format!("--out again.proof --rpc-url {}", network.urls[0]);
    operator.run(&format!("coppice batch proof demo/0 {from_it_alone}"));
    operator.run("cmp again.proof demo-0.proof");
}

#[test]
fn a_node_whose_key_config_or_genesis_file_is_damaged_names_the_file_and_the_way_out() {
    let mut network = Network::start(1);
    assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
    let founder = &network.founder;
    founder.run(&format!("coppice node {} --print-config > node.toml", flags(0)));
    let config: toml::Table = founder.read("node.toml").parse().unwrap();

    // Each file, the setting after which a bit is flipped, and the way out.
    for (file, setting, advice) in [
        (config["key"].as_str().unwrap(), "ciphertext\":", "restore"),
        ("genesis.toml", "\nname = ", "copy"),
        ("genesis.toml", "version", "copy"),
        ("node.toml", "data_di", "correct it|check the path"),
    ] {
        let path = founder.path(file);
        let sound = fs::read_to_string(&path).unwrap();
        let mut flipped = sound.clone().into_bytes();
        flipped[sound.find(setting).unwrap() + setting.len() + 2] ^= 1;
        for damaged in [Some(flipped), Some(Vec::new()), None] {
            damaged.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
            let output = founder.attempt("coppice node --config node.toml");
            let said = String::from_utf8(output.stderr).unwrap();
            assert_eq!(output.status.code(), Some(BAD_INPUT), "{said}");
            assert!(said.contains(file) && advice.split('|').any(|it| said.contains(it)), "{said}");
        }
        fs::write(&path, sound).unwrap();
    }
    network.nodes[0] = network.start_node(0);
    network.founder.run("coppice status --wait");
}

#[test]
fn a_lone_founder_neither_grows_nor_moves_but_gives_its_place_to_a_new_key() {
    let mut network = Network::start(1);
    let (_prover, mut operator) = (network.prover(), network.newcomer());
    operator.run("coppice rollup register demo --depth 2; seq 10 > batch.txt");
    operator.run("coppice batch submit --wait batch.txt");

    let (admin, ports) = (&network.founder, PortBlock::reserve(2).unwrap());
    let founder = admin.json("coppice coordinator list")["coordinators"][0].clone();
    let [address, place] = ["address", "peer"].map(|field| founder[field].as_str().unwrap());
    let [rpc, peer] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.first() + offset));
    admin.run("coppice wallet new node-1");
    let node = format!("coppice node {}", flags(1));
    admin.fails(&node, BAD_INPUT, "not_coordinator");
    let places = format!("--listen {rpc} --peer-listen {peer}");
    let line = format!("{node} {places} --peer {address},{place}");
    admin.fails(&line, BAD_INPUT, "bad_config");
    admin.run(&format!("coppice coordinator anchor {} {places}", flags(1)));
    network.nodes.push(admin.start(&line));

    let heir = format!("$(coppice wallet address node-1),{rpc},{peer}");
    for (change, advice) in [
        (format!("add {heir}"), "never grows"),
        (format!("replace {address} {address},{rpc},{peer}"), "only with a new key"),
    ] {
        let command = format!("coppice coordinator {change} --account node-0");
        assert!(admin.fails(&command, REFUSED, "bad_members").contains(advice));
    }
    let replace = format!("coppice coordinator replace {address} {heir} --account");
    admin.fails(&format!("{replace} node-1"), REFUSED, "not_coordinator");
    let listing = admin.json(&format!("{replace} node-0 --wait"));
    assert_eq!(listing["coordinators"][0]["role"], "removed");
    assert_eq!(network.nodes[0].end(), Some(0));
    assert!(network.nodes[0].log().contains("has been removed"));

    // The prover was only ever told of the founder.
    operator.export("COPPICE_RPC_URL", listing["coordinators"][1]["rpc_url"].as_str().unwrap());
    operator.run("coppice batch submit --wait batch.txt");
    operator.run("coppice batch proof demo/0 --out again.proof && cmp again.proof demo-0.proof");
}

#[test]
fn a_consent_can_be_taken_back_and_a_finished_command_cancels_nothing() {
    let network = Network::start(4);
    let admin = &network.founder;
    let by =
        |node: u8, command: &str| admin.run(&format!("coppice {command} --account node-{node}"));
    let remove = "coordinator remove $(coppice wallet address node-3)";
    let mut waiting = admin.start(&format!("coppice {remove} --account node-0 --wait"));
    eventually("it is pledged", || admin.run("coppice coordinator list").contains("1 of 3"));
    let address = admin.run("coppice wallet address node-3");
    let listed = admin.json("coppice coordinator list")["coordinators"].as_array().unwrap().clone();
    let member = listed
        .iter()
        .find(|it| it["address"].as_str().unwrap().eq_ignore_ascii_case(&address))
        .unwrap();
    let [url, peer] = ["rpc_url", "peer"].map(|field| member[field].as_str().unwrap());
    let card = format!("{address},{},{peer}", url.rsplit(['/', '@']).next().unwrap());
    admin.fails(
        &format!("coppice coordinator add {card} --account node-0"),
        REFUSED,
        "stale_consent",
    );
    by(0, "coordinator cancel");
    assert_eq!(waiting.end(), Some(REFUSED));
    assert!(by(1, remove).contains("1 of 3 consents"), "node 0 still backs it");
    by(2, remove);
    by(0, &format!("{remove} --wait"));
    let shrink = "coppice coordinator remove $(coppice wallet address node-2) --account node-0";
    assert!(admin.fails(shrink, REFUSED, "bad_members").contains("coordinator replace"));
    admin.fails("coppice coordinator cancel --account node-0", REFUSED, "stale_consent");

    admin.run("coppice wallet new absent");
    let add = "coordinator add $(coppice wallet address absent),127.0.0.1:1,127.0.0.1:2";
    let by_both = |command| [0, 1].map(|node| by(node, command));
    by_both(add);
    let [_, listing] = by_both(remove);
    assert!(listing.contains("joining"), "{listing}");
    by(0, "coordinator cancel");
    by(0, add);
    assert!(by(1, "coordinator cancel").contains("joining"), "node 0 still backs the cancel");

    by_both("rules set price=1500");
    by(0, "rules set price=90000");
    admin.fails("coppice rules set price=1500 --account node-0", REFUSED, "bad_amendment");
}

#[test]
fn a_flag_overrides_a_variable_and_a_variable_overrides_the_config_file() {
    let mut network = Network::start(1);
    let user = network.newcomer();
    network.nodes.clear();
    let config = r#"
        key = ".coppice/keystores/node-0"
        genesis = "missing.toml"
        data_dir = "elsewhere"
        listen = "127.0.0.1:1"
        peer_listen = "127.0.0.1:0"
    "#;
    let founder = &mut network.founder;
    founder.write("node.toml", config);
    founder.export("COPPICE_GENESIS", "genesis.toml");
    founder.export("COPPICE_DATA_DIR", "also-elsewhere");

    let listen = network.urls[0].trim_start_matches("https://");
    let line = format!("coppice node --config node.toml --data-dir data-0 --listen {listen}");
    let _node = founder.start(&line);
    assert_eq!(user.json("coppice wallet balance")["balance"], 10_000_000);
}
