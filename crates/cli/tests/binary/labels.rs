//! An operator labels its batches.

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::network::Network;
use crate::user::{BAD_INPUT, REFUSED};

#[test]
fn a_label_stays_with_its_batch_however_that_ends() {
    let mut network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 1 --window 1h; seq 10 > batch.txt");
    let submit = |flags: &str| format!("coppice batch submit batch.txt {flags}");
    operator.run(&submit("--label 'blocks 1-9'"));
    operator.run("coppice batch abandon demo/0");
    let first = operator.json(&submit("--label 'blocks 1-10' --leaves 3"));

    assert_eq!(operator.json(&submit("--sequence 0 --label 'blocks 1-10'")), first);
    assert_eq!(operator.json(&submit("--sequence 0")), first);
    operator.fails(&submit("--sequence 0 --label other"), REFUSED, "batch_conflict");
    operator.fails(&submit(&format!("--label {}", "x".repeat(81))), BAD_INPUT, "usage");
    let _prover = network.prover();
    operator.run(&submit("--wait"));

    network.nodes[0].stop(Signal::SIGKILL);
    network.nodes[0] = network.start_node(0);
    let record = |batch| operator.json(&format!("coppice batch status {batch}"))["record"].clone();
    let labels = ["demo/0@0", "demo/0", "demo/1"].map(|batch| record(batch)["label"].clone());
    assert_eq!(labels, ["blocks 1-9".into(), "blocks 1-10".into(), Value::Null]);
    assert_eq!(record("demo/0")["admission"]["tree"], first["tree"]);
    assert!(operator.run("coppice batch status demo/0").contains("blocks 1-10"));
    operator.start("coppice batch watch demo --cursor 0").read_until("labelled \"blocks 1-9\"");
}
