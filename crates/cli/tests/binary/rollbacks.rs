//! A rollback on real files: whose data is kept, and what becomes of the rest.

use coppice_protocol::Anchor;
use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{BAD_INPUT, FAILED, eventually};

fn rollback(node: usize) -> String {
    format!("coppice coordinator rollback rollback.toml {}", flags(node))
}

/// The address of a new account with money in it.
fn pay(network: &Network) -> String {
    network.newcomer().run("coppice wallet address")
}

fn is_paid(network: &Network, account: &str) -> bool {
    network.stranger().json(&format!("coppice wallet balance {account}"))["balance"] != 0
}

fn back_up(network: &mut Network, node: usize) {
    network.nodes[node].stop(Signal::SIGTERM);
    network.founder.run(&format!("cp -r data-{node} backup-{node}"));
    network.nodes[node] = network.start_node(node);
    network.stranger().run("coppice status --wait --timeout 2m");
}

#[test]
fn the_newest_backup_is_kept_and_a_member_that_was_away_sets_its_data_aside() {
    let mut network = Network::start(3);
    back_up(&mut network, 0);
    let kept = pay(&network);
    network.stranger().run("coppice status --wait --timeout 2m");
    back_up(&mut network, 1);
    let lost = pay(&network);
    network.founder.fails(&rollback(0), FAILED, "node_failed");
    network.nodes.iter_mut().for_each(|node| _ = node.stop(Signal::SIGTERM));

    let operator = &network.founder;
    operator.run("cp -r data-2 lost; for n in 0 1; do rm -r data-$n; mv backup-$n data-$n; done");
    let [first, second, third, fourth] = [0, 1, 0, 1].map(|node| operator.json(&rollback(node)));
    assert_ne!(first["holder"], second["holder"], "the newer data begins the file again");
    assert!(second["installed"].is_null() && third["installed"].is_string());
    assert_eq!([&third["sets_aside"], &fourth["sets_aside"]], [false; 2]);
    for node in [0, 1] {
        network.nodes[node] = network.start_node(node);
    }
    assert!(is_paid(&network, &kept) && !is_paid(&network, &lost));

    network.nodes[2] = network.start_node(2);
    let has_set_aside = |network: &Network, number: u8| {
        let place = network.founder.path(&format!("data-2/set-aside-{number}"));
        eventually("the data is set aside", || place.exists());
        network.stranger().run("coppice status --wait --timeout 2m");
        assert!(["log/format-1", "history", "blobs"].iter().all(|it| place.join(it).exists()));
    };
    has_set_aside(&network, 1);

    // The lost data comes back, and a crash has moved only its log.
    network.nodes[2].stop(Signal::SIGTERM);
    network.founder.run("mv data-2/set-aside-1 lost; rm -r data-2; mv lost data-2");
    network.founder.run("mkdir data-2/set-aside-draft; mv data-2/log data-2/set-aside-draft");
    network.nodes[2] = network.start_node(2);
    has_set_aside(&network, 2);
    assert!(is_paid(&network, &kept) && !is_paid(&network, &lost));

    network.nodes[0].stop(Signal::SIGTERM);
    assert!(network.founder.fails(&rollback(0), BAD_INPUT, "bad_rollback").contains("a new file"));
}

#[test]
fn a_rollback_to_too_old_a_backup_is_undone_by_one_to_the_right_backup() {
    let mut network = Network::start(3);
    let take = |file| format!("coppice coordinator backup {file} {}", flags(0));
    network.founder.run(&take("old.tar"));
    let kept = pay(&network);
    network.founder.run(&take("new.tar"));
    for (name, has_payment) in [("old", false), ("new", true)] {
        network.nodes.iter_mut().for_each(|node| _ = node.stop(Signal::SIGTERM));
        let operator = &network.founder;
        operator.run(&format!(
            "rm -rf data-0 rollback.toml*; tar --extract --file {name}.tar data; mv data data-0"
        ));
        operator.run(&rollback(0));
        if has_payment {
            assert!(operator.run(&rollback(1)).contains("To undo that rollback"));
            operator.run("mv rollback.toml.replaced rollback.toml");
        }
        operator.run("rm -r data-1 data-2");
        [1, 2, 0].into_iter().for_each(|node| _ = operator.run(&rollback(node)));
        network.nodes = (0..3).map(|node| network.start_node(node)).collect();
        network.stranger().run("coppice status --wait --timeout 2m");
        assert_eq!(is_paid(&network, &kept), has_payment);
    }
}

#[test]
fn a_rollback_goes_by_the_members_in_the_log_though_the_saved_anchor_is_behind() {
    let mut network = Network::start(1);
    network.nodes[0].stop(Signal::SIGTERM);
    // A rollback makes a change of members too.
    let change = network.founder.json(&rollback(0))["generation"].clone();
    let stale = network.founder.read("data-0.anchor.toml");
    network.nodes[0] = network.start_node(0);
    let is_complete = || {
        let chain = Anchor::unchecked_chain(&network.founder.read("data-0.anchor.toml"));
        chain.is_some_and(|it| change == it.present().serial)
    };
    eventually("the change is complete", is_complete);
    pay(&network);
    network.nodes[0].stop(Signal::SIGTERM);
    network.founder.write("data-0.anchor.toml", stale);
    network.founder.run("rm rollback.toml");
    assert_eq!(network.founder.json(&rollback(0))["change"], change);
}
