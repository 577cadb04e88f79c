//! `coppice` as a container's first process.

use std::fs;

use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{Terminal, User, eventually, send};

const CONTAINER: &str = "unshare --map-root-user --pid --mount-proc --kill-child";

/// Gives the first process's id on the host too, or nothing if this machine allows no namespaces.
fn start_contained(user: &User, command: &str) -> Option<(Terminal, u32)> {
    if !user.attempt(&format!("{CONTAINER} true")).status.success() {
        eprintln!("left out, since `{CONTAINER}` fails");
        return None;
    }
    let container = user.start(&format!("{CONTAINER} {command}"));
    eventually("it has started", || !children(container.id()).is_empty());
    let first = children(container.id())[0];
    Some((container, first))
}

/// Zombies count.
fn children(parent: u32) -> Vec<u32> {
    let is_child = |process: &u32| {
        let status = fs::read_to_string(format!("/proc/{process}/status"));
        status.is_ok_and(|it| it.contains(&format!("PPid:\t{parent}\n")))
    };
    let entries = fs::read_dir("/proc").unwrap().flatten();
    entries.filter_map(|it| it.file_name().to_str()?.parse().ok()).filter(is_child).collect()
}

#[test]
fn a_signal_that_comes_before_the_key_is_unlocked_ends_a_node_or_a_daemon() {
    let mut network = Network::start(1);
    network.nodes.clear();
    let user = &network.founder;
    for command in [format!("node {}", flags(0)), "prover run --account node-0".into()] {
        user.run("rm -f password asked; mkfifo password");
        let command = format!("coppice {command} --password-file password");
        let Some((mut container, first)) = start_contained(user, &command) else { return };
        let _silence = user.start("sh -c 'exec 3> password; touch asked; exec sleep 600'");
        eventually("it reads its password", || user.path("asked").exists());
        send(first, Signal::SIGTERM);
        assert_eq!(container.end(), Some(128 + Signal::SIGTERM as i32));
    }
}

#[test]
fn the_orphans_of_a_backend_are_reaped_and_one_signal_is_a_clean_stop() {
    let network = Network::with_backend(1, &[]);
    let owner = network.newcomer();
    // Each start leaves an orphan, and looks for the one that the last start left.
    let backend = "[ -s orphan ] && [ ! -e /proc/$(cat orphan) ] && touch reaped
        sleep 600 & echo $! > orphan; exit 1";
    owner.write("backend", backend);
    let command = "coppice prover run --stake 5000000 --backend 'example=sh backend'";
    let Some((mut container, first)) = start_contained(&owner, command) else { return };
    eventually("an orphan is reaped", || owner.path("reaped").exists());
    eventually("it is at work", || container.log().contains("announced"));
    send(first, Signal::SIGTERM);
    assert_eq!(container.end(), Some(0));
}
