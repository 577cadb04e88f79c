//! What ordinary hosts and their supervisors do to a daemon.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use nix::libc::O_NONBLOCK;
use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{BAD_INPUT, FAILED, User, eventually, send};

/// Reading this file at its start fails with `EIO`, as on a disk whose path is down.
const FAILING_FILE: &str = "/proc/self/mem";

#[test]
fn a_request_to_reload_ends_no_daemon() {
    let mut network = Network::start(1);
    let (mut prover, _owner) = network.prover();
    prover.read_until("Proving for");
    for daemon in [&mut prover, &mut network.nodes[0]] {
        send(daemon.id(), Signal::SIGHUP);
        assert_eq!(daemon.stop(Signal::SIGTERM), Some(0));
    }
}

/// The password comes through a pipe, which holds the daemon until the signal has been sent.
#[test]
fn a_request_to_reload_ends_no_daemon_that_is_unlocking_its_key() {
    let start_and_hang_up = |user: &User, line: &str| {
        user.run("mkfifo password");
        let (daemon, mut pipe) = (user.start(&format!("{line} --password-file password")), None);
        eventually("it reads its password", || {
            let path = user.path("password");
            pipe = File::options().write(true).custom_flags(O_NONBLOCK).open(path).ok();
            pipe.is_some()
        });
        send(daemon.id(), Signal::SIGHUP);
        let password = user.run("echo $COPPICE_PASSWORD");
        pipe.unwrap().write_all(password.as_bytes()).expect("the daemon lives");
        daemon
    };
    let mut network = Network::start(1);
    let owner = network.newcomer();
    assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
    network.nodes[0] = start_and_hang_up(&network.founder, &format!("coppice node {}", flags(0)));
    start_and_hang_up(&owner, "coppice prover run --stake 5000000").read_until("Proving for");
}

/// systemd starts a unit again after status 1, and never after status 2.
#[test]
fn a_failed_read_is_the_machine_s_fault_and_a_missing_file_the_user_s() {
    let user = User::new();
    user.run("coppice genesis new --name lone --coordinator $(coppice coordinator init . --host 127.0.0.1)");
    user.run("coppice genesis found --config .");
    let status =
        || user.attempt("coppice worker init oak --host 127.0.0.1 --config .").status.code();
    // The genesis file and the anchor are read after the key, when only root may open that file.
    let files = ["node.toml", "key.json", "genesis.toml", "anchor.toml"];
    for file in &files[..if user.run("id -u") == "0" { 4 } else { 2 }] {
        user.run(&format!("mv {file} kept"));
        assert_eq!(status(), Some(BAD_INPUT), "{file}");
        user.run(&format!("ln -s {FAILING_FILE} {file}"));
        assert_eq!(status(), Some(FAILED), "{file}");
        user.run(&format!("rm {file}; mv kept {file}"));
    }
}

#[test]
fn a_revocation_that_no_coordinator_has_heard_of_says_so() {
    let mut network = Network::start(1);
    let warns = |founder: &User| {
        let revoked = founder.attempt(&format!("coppice worker revoke oak {}", flags(0)));
        assert!(revoked.status.success(), "{revoked:?}");
        String::from_utf8_lossy(&revoked.stderr).contains("may still serve")
    };
    eventually("the coordinator's word", || !warns(&network.founder));
    assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
    assert!(warns(&network.founder));
}
