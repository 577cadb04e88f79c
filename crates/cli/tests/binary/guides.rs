//! The guides, followed to the letter: each one's `sh` blocks run in order, in one shell.

use std::fs;
use std::path::Path;

use coppice_lab::live::cluster::PortBlock;

use crate::network::{Network, VM_FLAG};
use crate::user::User;

/// The ports that the guides use. Tests run side by side, so each gets its own.
const PORTS: [&str; 11] =
    ["7411", "7412", "7413", "7414", "7421", "7511", "7512", "7513", "7514", "7600", "7601"];

/// Stops at the first failure, and leaves nothing running.
const PREAMBLE: &str = "set -ex; trap 'jobs -p | xargs -r kill -KILL 2> /dev/null || true' EXIT\n";

fn blocks(guide: &str) -> Vec<String> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(guide);
    let text = fs::read_to_string(path).unwrap();
    let blocks = text.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    // The shell forgives a failure on the left of `&&`.
    blocks.map(|block| block.replace(" && ", "; ")).collect()
}

#[track_caller]
fn follow(user: &User, guides: &[&str]) {
    play(user, guides.iter().flat_map(|guide| blocks(guide)));
}

#[track_caller]
fn play(user: &User, blocks: impl IntoIterator<Item = String>) {
    let mut script = PREAMBLE.to_owned();
    script.extend(blocks);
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
fn the_guide_to_programs() {
    let network = Network::with_vm(1, &[]);
    let owner = network.newcomer();
    let _prover = owner.start(&format!("coppice prover run --stake 5000000{VM_FLAG}"));
    follow(&network.newcomer(), &["docs/guides/programs.md"]);
}

#[test]
fn the_prover_s_guide() {
    let network = Network::start(1);
    let operator = network.newcomer();
    operator.run("coppice rollup register demo --depth 2; seq 10 > batch.txt");
    operator.run("coppice batch submit batch.txt");
    let mut prover = network.stranger();
    follow(&prover, &["docs/guides/prover.md"]);
    // The copy must not lean on the first machine's files.
    prover.run("rm -r .coppice");
    prover.export("COPPICE_PASSWORD", "play-money");
    prover
        .start("coppice prover run --home other-machine --metrics-listen 127.0.0.1:0")
        .read_until("Proving for");
}

#[test]
fn the_coordinator_s_guide_and_then_the_runbook() {
    follow(&User::new(), &["docs/guides/coordinator.md", "docs/runbook.md"]);
}

#[test]
fn the_coordinator_s_guide_and_then_the_worker_s() {
    follow(&User::new(), &["docs/guides/coordinator.md", "docs/guides/worker.md"]);
}

#[test]
fn a_new_network_and_then_the_guide_to_its_rules() {
    const SHORT_NOTICE: &str = r"sed -i -E 's/^(unbonding_delay|slash_delay) = [0-9]+/\1 = 300/; /^.rules.$/a make_good = 0' genesis.toml";
    const ENDLESS_LEASES: &str =
        r"sed -i -E 's/^(lease_allowance) = [0-9]+/\1 = 3600000/' genesis.toml";
    /// South never had the added system's program, and must learn of the system again.
    const AFTER_A_LOST_DISK: &str = "
        stop south; rm -r south/data; start south; coppice status --wait
        coppice status | grep '7413 abstains on example'
        curl --fail --retry 60 --retry-delay 1 --retry-all-errors --output again.proof \
            127.0.0.1:7413/v1/batches/real/0/proof
        cmp again.proof real-0.proof
        coppice batch submit batch.txt 2>&1 | grep system_suspended
        coppice rules set prize=1 --keystore north/key.json 2>&1 | grep 'bad_amendment.*prize'
    ";
    let brisk = format!("{SHORT_NOTICE}; {ENDLESS_LEASES}; id=$(");
    let founding = blocks("docs/guides/coordinator.md").into_iter();
    let founding =
        founding.take_while(|it| !it.contains("west")).map(|it| it.replace("id=$(", &brisk));
    let amending = blocks("docs/guides/rules.md").into_iter().chain([AFTER_A_LOST_DISK.into()]);
    play(&User::new(), founding.chain(amending));
}

#[test]
fn the_guide_to_ethereum() {
    let Some(user) = User::with_anvil() else { return };
    let guide = blocks("docs/guides/ethereum.md");
    play(&user, ["PATH=$HOME/bin:$PATH\n".into()].into_iter().chain(guide));
}
