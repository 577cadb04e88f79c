//! Long-running commands whose output nobody reads.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use coppice_lab::live::cluster::PortBlock;
use nix::fcntl::OFlag;
use nix::sys::signal::Signal;

use crate::network::{Network, backend_flag, flags};
use crate::user::User;

const TO_THE_PIPE: &str = "> unread 2>&1";

/// A backend that writes more than a pipe holds before it greets.
const TALKATIVE: &str =
    r#"--backend "example=sh -c 'seq -f %01000g 200 >&2; exec coppice backend example'""#;

/// Makes a named pipe that is full for as long as the result is kept.
fn full_pipe(user: &User) -> File {
    user.run("mkfifo unread");
    let mut options = File::options();
    options.read(true).write(true).custom_flags(OFlag::O_NONBLOCK.bits());
    let mut pipe = options.open(user.path("unread")).unwrap();
    while pipe.write(b"\n").is_ok() {}
    pipe
}

#[test]
fn a_node_a_daemon_and_their_backends_work_and_stop_though_nobody_reads_their_output() {
    let mut network = Network::with_backend(1, &[]);
    let owner = network.newcomer();
    network.nodes.clear();
    let _pipes = [&network.founder, &owner].map(full_pipe);
    let node = format!("coppice node {} {TALKATIVE} {TO_THE_PIPE}", flags(0));
    let mut node = network.founder.start(&node);
    let prover = format!("coppice prover run --stake 5000000 {TALKATIVE} {TO_THE_PIPE}");
    let mut prover = owner.start(&prover);

    owner.run("coppice rollup register real --system example --depth 1; seq 10 > batch.txt");
    owner.run(&format!("coppice batch submit --wait batch.txt{}", backend_flag("flaw")));
    assert_eq!([prover.stop(Signal::SIGTERM), node.stop(Signal::SIGTERM)], [Some(0); 2]);
}

#[test]
fn dev_goes_on_and_stops_though_nobody_reads_its_output() {
    let (mut user, ports) = (User::new(), PortBlock::reserve(2).unwrap());
    let world = r#"
        duration = "1h"
        coordinators = 1
        work = { leaf = "40ms", merge = "20ms" }
        rollups = [{ name = "wren", every = "2s", transactions = 4, depth = 1, window = "10m", backlog_limit = 4 }]
        provers = [{ name = "honest", count = 2, stake = 10 }]
    "#;
    user.write("world.toml", world);
    let (_pipe, port) = (full_pipe(&user), ports.first());
    let mut dev =
        user.start(&format!("coppice dev --scenario world.toml --port {port} {TO_THE_PIPE}"));
    user.export("COPPICE_RPC_URL", &format!("https://127.0.0.1:{port}"));
    crate::user::eventually("a second batch is final", || {
        user.attempt("coppice batch proof wren/1").status.success()
    });
    assert_eq!(dev.stop(Signal::SIGTERM), Some(0));
}

#[test]
fn the_last_words_of_a_backend_that_fails_to_start_are_shown() {
    let output = User::new().attempt("coppice backend test sh -c 'echo no GPU $((6 * 7)) >&2'");
    assert!(String::from_utf8_lossy(&output.stderr).contains("no GPU 42"), "{output:?}");
}
