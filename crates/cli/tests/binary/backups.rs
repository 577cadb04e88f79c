//! Backups of nodes that are running batches, and restores from them.

use std::fs;

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;
use serde_json::json;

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
        Self::with_terms(network, "--depth 3")
    }

    fn with_terms(network: &Network, terms: &str) -> Load {
        let (_prover, operator) = (network.prover(), network.newcomer());
        operator.run(&format!(
            "coppice rollup register heron --leaf-work 1ms --merge-work 1ms {terms}"
        ));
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

/// Only a majority takes custody of a final proof, and its parts are on workers that a rollback may not have.
#[test]
fn a_backup_under_load_has_the_proof_of_every_batch_that_is_final_in_its_log() {
    let (mut network, ports) = (Network::start(3), PortBlock::reserve(3).unwrap());
    let start_worker = |node: u16| {
        let place = format!("--host 127.0.0.1 --port {}", ports.first() + node);
        network
            .founder
            .run(&format!("coppice worker init oak-{node} {place} {}", flags(node.into())));
        network.founder.start(&format!("coppice worker run --config oak-{node}"))
    };
    let workers = [0, 1, 2].map(start_worker);
    eventually("the workers serve", || {
        network.founder.run("coppice status").matches("oak-").count() == 3
    });
    let load = Load::with_terms(&network, "--depth 1 --proof-bytes 60000");
    load.goes_on();
    let finals = load.finals();
    for node in 0..3 {
        assert_eq!(back_up(&network, node, &format!("{node}.tar"))["is_whole"], true);
        network.founder.run(&format!("coppice coordinator verify-backup {node}.tar"));
    }
    let operator = load.end();
    (0..3).for_each(|node| lose_machine(&mut network, node));
    drop(workers);

    let founder = &network.founder;
    founder.run("for n in 0 1 2; do coppice coordinator restore $n.tar node-$n || exit 1; done");
    founder.run("rm -r node-0/data node-1/data");
    for node in [2, 0, 1, 2] {
        founder.run(&format!("coppice coordinator rollback rollback.toml --config node-{node}"));
    }
    let _nodes = ["node-0", "node-1", "node-2"].map(|it| start(&network, it));
    eventually("the network serves", || {
        operator.attempt("coppice coordinator accept-rollback").status.success()
    });
    let kept = operator.json("coppice rollup show heron")["next_final"].as_u64().unwrap();
    assert!(kept >= finals);
    // A proof that is lost is among the last.
    for sequence in (0..kept).rev().take(20) {
        operator.run(&format!("coppice batch proof heron/{sequence} --out {sequence}.proof"));
    }
    network.stranger().run("coppice audit");
}

#[test]
fn data_that_lacks_a_final_proof_is_backed_up_and_rolled_back_to_only_on_purpose() {
    let mut network = Network::start(1);
    let operator = Load::start(&network).end();
    network.nodes[0].stop(Signal::SIGTERM);
    let (founder, node) = (&network.founder, flags(0));
    assert_eq!(back_up(&network, 0, "sound.tar")["is_whole"], true);
    founder.run("rm -r data-0/blobs");
    assert_eq!(back_up(&network, 0, "no-blobs.tar --allow-incomplete")["damage"], json!([]));

    // A bit flips early in the history's journal, and hides all that follows.
    let journal = founder.path("data-0/history/0.jnl");
    let mut bytes = fs::read(&journal).unwrap();
    bytes[100] ^= 4;
    fs::write(&journal, bytes).unwrap();
    let line = format!("coppice coordinator backup bad.tar {node}");
    assert!(founder.fails(&line, FAILED, "not_whole").contains("it lacks the"));
    assert_eq!(founder.run("ls -a | grep -c 'unfinished\\|bad' || true"), "0");

    assert_eq!(founder.json(&format!("{line} --allow-incomplete"))["is_whole"], false);
    founder.fails("coppice coordinator verify-backup bad.tar", FAILED, "not_whole");
    assert_eq!(
        founder.json("coppice coordinator restore bad.tar new")["backup"]["is_whole"],
        false
    );
    let rollback = "coppice coordinator rollback rollback.toml --config new";
    assert!(founder.fails(rollback, BAD_INPUT, "bad_rollback").contains("it lacks the"));
    assert!(!founder.path("rollback.toml").exists());
    founder.run(&format!("{rollback} --allow-incomplete"));
    let _node = start(&network, "new");
    let address = operator.run("coppice wallet address");
    assert_ne!(network.stranger().json(&format!("coppice wallet balance {address}"))["balance"], 0);
}

#[test]
fn a_pipe_is_refused_by_name_and_no_file_takes_its_place() {
    let network = Network::start(1);
    let (founder, node) = (&network.founder, flags(0));
    founder.run("mkfifo fifo");
    for stream in ["-", "fifo", "/dev/null"] {
        for line in [
            format!("backup {stream} {node}"),
            format!("verify-backup {stream}"),
            format!("restore {stream} new"),
            format!("rollback {stream} {node}"),
        ] {
            let line = format!("coppice coordinator {line}");
            assert!(founder.fails(&line, BAD_INPUT, "wrong_place").contains("pipe"));
        }
    }
    assert!(!founder.path("-").exists());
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
