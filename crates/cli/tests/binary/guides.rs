//! The guides, followed to the letter: each one's `sh` blocks run in order, in one shell.

use std::fs;
use std::path::Path;

use coppice_lab::live::cluster::PortBlock;

use crate::network::Network;
use crate::user::User;

/// The ports that the guides use. Tests run side by side, so each gets its own.
const PORTS: [&str; 10] =
    ["7411", "7412", "7413", "7414", "7421", "7511", "7512", "7513", "7514", "7600"];

/// Stops at the first failure, and leaves nothing running.
const PREAMBLE: &str = "set -ex; trap 'jobs -p | xargs -r kill -KILL 2> /dev/null || true' EXIT\n";

#[track_caller]
fn follow(user: &User, guides: &[&str]) {
    let mut script = PREAMBLE.to_owned();
    for guide in guides {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(guide);
        let text = fs::read_to_string(path).unwrap();
        let blocks = text.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
        // The shell forgives a failure on the left of `&&`.
        script.extend(blocks.map(|block| block.replace(" && ", "; ")));
    }
    let ports = PortBlock::reserve(PORTS.len()).unwrap();
    // By way of a placeholder, since one new port may contain another old one.
    for (index, port) in PORTS.iter().enumerate() {
        script = script.replace(port, &format!("<port {index}>"));
    }
    for (index, port) in (ports.first()..).take(PORTS.len()).enumerate() {
        script = script.replace(&format!("<port {index}>"), &port.to_string());
    }
    user.write("guide.sh", script);
    user.run("timeout 10m bash guide.sh");
}

#[test]
fn the_operator_s_guide() {
    let network = Network::start(1);
    let _prover = network.prover();
    follow(&network.stranger(), &["docs/guides/operator.md"]);
}

#[test]
fn the_prover_s_guide() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 2; seq 10 > batch.txt");
    operator.run("coppice batch submit batch.txt");
    follow(&network.stranger(), &["docs/guides/prover.md"]);
}

#[test]
fn the_coordinator_s_guide_and_then_the_runbook() {
    follow(&User::new(), &["docs/guides/coordinator.md", "docs/runbook.md"]);
}

#[test]
fn the_coordinator_s_guide_and_then_the_worker_s() {
    follow(&User::new(), &["docs/guides/coordinator.md", "docs/guides/worker.md"]);
}
