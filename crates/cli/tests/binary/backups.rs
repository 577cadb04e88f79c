//! Backups of nodes that are running batches, and restores from them.

use std::fs;

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{BAD_INPUT, FAILED, Terminal, User, eventually};

const WHOLE: &str = "coppice status --wait --timeout 2m";

fn back_up(network: &Network, node: usize, file: &str) -> serde_json::Value {
    network.founder.json(&format!("coppice coordinator backup {file} {}", flags(node)))
}

fn start(network: &Network, folder: &str) -> Terminal {
    network.founder.start(&format!("coppice node --config {folder}/node.toml"))
}

/// Kills the node, and deletes all its files.
fn lose_machine(network: &mut Network, node: usize) {
    network.nodes[node].stop(Signal::SIGKILL);
    network.founder.run(&format!("rm -r data-{node} data-{node}.anchor.*"));
}

/// An operator whose batches follow each other without a pause, and their prover.
struct Load {
    batcher: Terminal,
    _prover: (Terminal, User),
    operator: User,
}

impl Load {
    fn start(network: &Network) -> Load {
        let (_prover, operator) = (network.prover(), network.newcomer());
        operator.run("coppice rollup register heron --depth 3 --leaf-work 1ms --merge-work 1ms");
        operator.run("seq 2000 > batch.txt; coppice batch submit --wait batch.txt");
        operator
            .write("batcher.sh", "while [ ! -e stop ]; do coppice batch submit batch.txt; done");
        Load { batcher: operator.start("sh batcher.sh"), _prover, operator }
    }

    fn finals(&self) -> u64 {
        self.operator.json("coppice rollup show heron")["next_final"].as_u64().unwrap()
    }

    fn goes_on(&self) {
        let before = self.finals();
        eventually("another batch is final", || self.finals() > before);
    }

    fn end(mut self) -> User {
        self.operator.write("stop", "");
        self.batcher.end();
        self.operator
    }
}

#[test]
fn one_backup_under_load_brings_a_lost_network_back_with_all_that_was_final_before_it() {
    let mut network = Network::start(3);
    let load = Load::start(&network);
    for node in [0, 2] {
        back_up(&network, node, &format!("{node}.tar"));
    }
    load.goes_on();
    let finals = load.finals();
    assert_eq!(back_up(&network, 1, "newest.tar")["is_current"], true);
    load.goes_on();
    let operator = load.end();
    let lost = network.newcomer().run("coppice wallet address");
    (0..3).for_each(|node| lose_machine(&mut network, node));

    // However young they are, and even if `tar` unpacks one, restored disks start no network.
    let founder = &network.founder;
    founder.run("mkdir node-2; tar --extract --file 2.tar --directory node-2");
    for line in ["0.tar node-0", "newest.tar node-1"] {
        let report = founder.json(&format!("coppice coordinator restore {line}"));
        assert_eq!(report["majority_serves"], false);
    }
    let folders = ["node-0", "node-1", "node-2"];
    for mut node in folders.map(|it| start(&network, it)).map(waiting_for_its_operator) {
        node.stop(Signal::SIGTERM);
    }

    founder.run("rm -r node-0/data node-2/data");
    for folder in ["node-1", "node-0", "node-2", "node-1"] {
        founder.run(&format!("coppice coordinator rollback rollback.toml --config {folder}"));
    }
    let nodes = folders.map(|it| start(&network, it));
    let stranger = network.stranger();
    stranger.run(WHOLE);
    assert_eq!(stranger.json(&format!("coppice wallet balance {lost}"))["balance"], 0);
    operator.run("coppice coordinator accept-rollback");
    for sequence in 0..finals {
        operator.run(&format!("coppice batch proof heron/{sequence} --out {sequence}.proof"));
    }
    let _prover = network.prover();
    operator.run("coppice batch submit --wait batch.txt");
    stranger.run("coppice audit");
    assert!(nodes.iter().all(|node| !node.log().contains("damaged")));
}

fn waiting_for_its_operator(node: Terminal) -> Terminal {
    eventually("the node waits", || node.log().contains("waiting for its operator"));
    node
}

#[test]
fn a_node_is_restored_under_load_at_its_old_address_and_then_at_a_new_one() {
    let mut network = Network::start(3);
    let load = Load::start(&network);
    let own = back_up(&network, 2, "2.tar")["coordinator"].as_str().unwrap().to_owned();
    let restore = "coppice coordinator restore 2.tar";
    network.founder.fails(&format!("{restore} twin"), BAD_INPUT, "already_running");
    assert!(!network.founder.path("twin").exists());

    lose_machine(&mut network, 2);
    load.goes_on();
    assert_eq!(network.founder.json(&format!("{restore} again"))["majority_serves"], true);
    network.nodes[2] = start(&network, "again");
    network.founder.run(WHOLE);
    assert!(!network.nodes[2].log().contains("damaged"));

    network.nodes[2].stop(Signal::SIGKILL);
    let message = network.founder.fails(&format!("{restore} again"), BAD_INPUT, "wrong_place");
    assert!(message.contains("may be newer"), "{message}");
    let ports = PortBlock::reserve(2).unwrap();
    let place =
        format!("--host 127.0.0.1 --port {} --peer-port {}", ports.first(), ports.first() + 1);
    let report = network.founder.json(&format!("{restore} moved {place}"));
    network.nodes[2] = start(&network, "moved");
    let replace =
        format!("coppice coordinator replace {own} {}", report["new_card"].as_str().unwrap());
    network.founder.run(&format!("{replace} --account node-0; {replace} --account node-1 --wait"));
    network.founder.run(WHOLE);

    // The restored node now makes the majority.
    network.nodes[0].stop(Signal::SIGKILL);
    load.goes_on();
    load.end();
    network.founder.run("coppice audit");
}

#[test]
fn a_stopped_node_s_backup_is_not_current_though_its_clock_has_gone_back() {
    let mut network = Network::start(1);
    assert_eq!(back_up(&network, 0, "first.tar")["is_current"], true);
    network.nodes[0].stop(Signal::SIGTERM);
    let founder = &network.founder;
    founder.run("coppice coordinator restore first.tar back; echo -36000000 > back/offset");
    founder.run("sed -i '1i clock_offset_file = \"offset\"' back/node.toml");
    let report = founder.json("coppice coordinator backup second.tar --config back");
    assert_eq!(report["is_current"], false);
}

#[test]
fn a_backup_that_is_cut_short_altered_or_another_s_is_refused_and_nothing_is_written() {
    let (mut network, other) = (Network::start(1), Network::start(1));
    network.nodes[0].stop(Signal::SIGTERM);
    assert_eq!(back_up(&network, 0, "own.tar")["is_current"], false);
    back_up(&other, 0, "other.tar");
    let founder = &network.founder;
    let again = |file| format!("coppice coordinator backup {file} {}", flags(0));
    founder.fails(&again("own.tar"), BAD_INPUT, "wrong_place");
    founder.fails(&again("data-0/own.tar"), BAD_INPUT, "wrong_place");

    let sound = fs::read(founder.path("own.tar")).unwrap();
    let (end, trailer) = (sound.len(), 32 + 65 + 16);
    let cut = [0, 100, end / 2, end - trailer, end - 1].map(|length| sound[..length].to_vec());
    let flipped = [0, 600, end / 2, end - trailer, end - 40, end - 1].map(|place| {
        let mut bytes = sound.clone();
        bytes[place] ^= 1;
        bytes
    });
    for bytes in cut.into_iter().chain(flipped) {
        founder.write("bad.tar", bytes);
        founder.fails("coppice coordinator verify-backup bad.tar", BAD_INPUT, "bad_backup");
        founder.fails("coppice coordinator restore bad.tar new", BAD_INPUT, "bad_backup");
    }
    let foreign =
        format!("coppice coordinator restore {}", other.founder.path("other.tar").display());
    let elsewhere = format!("coppice coordinator restore own.tar new --rpc-url {}", other.urls[0]);
    assert!(
        String::from_utf8(founder.attempt(&elsewhere).stderr).unwrap().contains("wrong_network")
    );
    assert!(!founder.path("new").exists());

    founder.run("coppice coordinator restore own.tar new; rm -r new/data");
    assert!(founder.fails(&format!("{foreign} new"), BAD_INPUT, "wrong_place").contains("network"));
    assert!(!founder.path("new/data").exists());
    founder.fails("coppice coordinator backup empty.tar --config new", FAILED, "not_whole");
    assert_eq!(founder.run("ls -a | grep -c 'unfinished\\|empty' || true"), "0");
}
