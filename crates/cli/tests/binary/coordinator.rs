//! Those who run coordinators.

use std::fs;

use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{BAD_INPUT, eventually};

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
