//! A node and the programs of other releases. `cargo xtask upgrade` runs the real earlier ones.

use std::fs;

use coppice_client::{Client, Signer};
use coppice_market::{Proposal, VERSION};
use coppice_protocol::keystore;
use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{BAD_INPUT, User};

#[test]
fn a_node_that_lacks_the_previous_release_says_how_to_install_it_and_changes_nothing() {
    let user = User::new();
    let card = user.run("coppice coordinator init . --host 127.0.0.1");
    user.run(&format!("coppice genesis new --name old --faucet 1 --coordinator {card}"));
    user.run("sed -i 's/^version = .*/version = 1/' genesis.toml");
    user.run("coppice genesis found --config node.toml");
    let alone = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::hard_link(env!("CARGO_BIN_EXE_coppice"), alone.path().join("coppice")).unwrap();
    let node = format!("{}/coppice node --config node.toml", alone.path().display());

    let files = || user.run("find . | sort; find . -type f | sort | xargs cksum");
    for disk in ["true", "rm -r data"] {
        user.run(disk);
        let before = files();
        assert!(user.fails(&node, BAD_INPUT, "bad_config").contains("`cargo xtask install`"));
        assert_eq!(files(), before);
    }
}

#[test]
fn at_the_switch_a_node_leaves_its_state_and_becomes_the_next_program_with_its_key() {
    let mut network = Network::start(1);
    assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
    let founder = &mut network.founder;
    founder.write("next", "#!/bin/sh\ncat > key; echo \"$$ $*\" > call");
    founder.run("cp next next-release && chmod +x next-release");
    founder.export("COPPICE_SUCCESSORS", "./next-release");
    let mut node = founder.start(&format!("coppice node {} --trust-disk", flags(0)));

    let key = keystore::load(&founder.path(".coppice/keystores/node-0"), "sesame").unwrap();
    founder.run("coppice status --wait");
    let signer = Signer::new(Client::new(&network.urls).unwrap(), key.clone());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // The node stops before it has answered the consent that stops it.
    runtime.spawn(async move {
        loop {
            if let Ok(membership) = signer.client().membership().await {
                let unchanged = membership.propose(membership.present().members.clone());
                let _ = signer.consent(Proposal { version: VERSION + 1, ..unchanged }).await;
            }
        }
    });

    assert_eq!(node.end(), Some(0));
    assert_eq!(founder.read("call").trim(), format!("{} node {}", node.id(), flags(0)));
    assert_eq!(fs::read(founder.path("key")).unwrap(), key.secret());
    let file = fs::read(founder.path(&format!("data-0/handover-{}", VERSION + 1))).unwrap();
    assert_eq!(&file[..32], coppice_proof::Digest::of(&file[32..]).as_bytes());
}

#[test]
fn an_upgrade_to_the_rules_that_are_in_force_consents_to_nothing() {
    let network = Network::start(1);
    let listing = network.founder.json(&format!("coppice coordinator upgrade {} --wait", flags(0)));
    assert_eq!(listing, network.founder.json("coppice coordinator list"));
    assert_eq!(network.founder.read("data-0.anchor.toml").matches("[[eras]]").count(), 1);
}
