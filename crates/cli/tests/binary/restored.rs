//! Clients of a sole founder that has been replaced, and is then restored from an earlier backup.

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{FAILED, UNREACHABLE, eventually};

/// Has a newcomer take the founder's place, and gives its URL.
pub(crate) fn replace_founder(network: &mut Network, ports: &PortBlock) -> String {
    let admin = &network.founder;
    let [rpc, peer] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.first() + offset));
    let options = format!("{} --listen {rpc} --peer-listen {peer}", flags(1));
    admin.run(&format!("coppice wallet new node-1 && coppice coordinator anchor {options}"));
    network.nodes.push(admin.start(&format!("coppice node {options}")));
    let [old, new] = [0, 1].map(|it| admin.run(&format!("coppice wallet address node-{it}")));
    admin.run(&format!(
        "coppice coordinator replace {old} {new},{rpc},{peer} --account node-0 --wait"
    ));
    format!("https://{rpc}")
}

#[test]
fn a_client_that_saw_the_change_stops_the_founder_and_accepts_a_rollback_only_when_told() {
    let (mut network, ports) = (Network::start(1), PortBlock::reserve(2).unwrap());
    let (user, stranger) = (network.newcomer(), network.stranger());
    let balance = format!("coppice wallet balance {}", user.run("coppice wallet address"));
    assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
    network.founder.run("mkdir backup && cp -r data-0* backup");
    network.nodes[0] = network.start_node(0);
    let newcomer = replace_founder(&mut network, &ports);
    user.run(&format!("coppice coordinator list --rpc-url {newcomer}"));

    // The newcomer cannot call the founder, and the stranger never saw the change.
    network.nodes[0].stop(Signal::SIGKILL);
    network.founder.run("rm -r data-0* && mv backup/* .");
    let out_of_reach = format!("coppice node {} --peer-listen 127.0.0.1:0", flags(0));
    network.nodes[0] = network.founder.start(&out_of_reach);
    let waits = || network.nodes[0].log().contains("waiting for its operator");
    eventually("the founder asks for its operator's word", waits);
    stranger.fails(&format!("{balance} --timeout 2s"), UNREACHABLE, "unreachable");
    // The operator gives it, which is a mistake.
    network.founder.run(&format!("coppice coordinator resume {}", flags(0)));
    stranger.run("coppice status --wait");
    let status = format!("coppice status --rpc-url {},{newcomer}", network.urls[0]);
    eventually("the split is reported", || {
        let output = stranger.attempt(&status);
        let said = String::from_utf8_lossy(&output.stderr);
        output.status.code() == Some(FAILED)
            && said.contains("two eras")
            && said.contains("two leaders")
    });

    network.nodes.truncate(1);
    let is_refused = || {
        let said = user.fails(&format!("{balance} --timeout 2s"), UNREACHABLE, "unreachable");
        said.contains("accept-rollback")
    };
    let has_stopped = || network.nodes[0].log().contains("waiting for change 1");
    eventually("the user's proof stops the founder", || is_refused() && has_stopped());

    network.nodes[0].stop(Signal::SIGTERM);
    network.founder.run(&format!("coppice coordinator rollback rollback.toml {}", flags(0)));
    network.nodes[0] = network.start_node(0);
    eventually("the rollback has its own era", || {
        stranger.json("coppice status")["coordinators"][0]["status"]["anchor"].as_u64() > Some(1)
    });
    stranger.run("coppice status --wait");
    user.fails("coppice coordinator list --timeout 3s", UNREACHABLE, "unreachable");
    eventually("the user is told how to go on", is_refused);
    user.run("coppice coordinator accept-rollback");
    assert_eq!(user.json(&balance)["balance"], 10_000_000);
}

#[test]
fn a_sole_member_needs_its_operator_after_a_reboot_and_for_a_copy_of_its_data() {
    let mut network = Network::start(1);
    let node = format!("coppice node {} --watermark false", flags(0));
    network.nodes[0].stop(Signal::SIGKILL);
    // A new file breaks the anchor's stamp, as a reboot does.
    network
        .founder
        .run("cp -r data-0 backup && cp data-0.anchor.toml new && mv new data-0.anchor.toml");
    let resume_once = |network: &Network, why: &str| {
        eventually("the status says why it waits", || {
            let said = network.founder.attempt("coppice status --timeout 2s").stdout;
            String::from_utf8_lossy(&said).contains(why)
        });
        network.founder.run(&format!("coppice coordinator resume {}", flags(0)));
    };
    network.nodes[0] = network.founder.start(&node);
    resume_once(&network, "it has rebooted");
    network.founder.run(
        "coppice status --wait && until test $(wc -l < data-0.anchor.seal) = 3; do sleep 0.1; done",
    );

    network.nodes[0].stop(Signal::SIGTERM);
    network.founder.run("rm -r data-0 && mv backup data-0");
    network.nodes[0] = network.founder.start(&node);
    resume_once(&network, "its files are copies");
    network.founder.run("coppice status --wait");
}

#[test]
fn a_network_whose_files_are_restored_in_place_or_without_their_stamps_waits_for_its_operators() {
    let mut network = Network::start(3);
    let (user, other) = (network.newcomer(), network.newcomer());
    let pay = format!("coppice wallet transfer {} 1", other.run("coppice wallet address"));
    let restart = |network: &mut Network, steps: &str| {
        network.nodes.iter_mut().for_each(|node| _ = node.stop(Signal::SIGKILL));
        network.founder.run(&format!("for n in 0 1 2; do {steps} || exit; done"));
        let start = |node| format!("coppice node {} --watermark false", flags(node));
        network.nodes = Vec::from_iter((0..3).map(|node| network.founder.start(&start(node))));
    };
    for restore in [
        "find data-$n -type f -delete && cp -a copy-$n/data-$n .",
        "cp -a copy-$n/data-$n . && (cd data-$n; find . -type f | while read file; do \
         test -e ../copy-$n/data-$n/$file || rm $file; done)",
        "rm -r data-$n* && cp -a copy-$n/* . && rm data-$n.anchor.seal",
    ] {
        restart(&mut network, "rm -rf copy-$n && mkdir copy-$n && cp -a data-$n* copy-$n");
        network.founder.run("coppice status --wait");
        user.run(&pay);
        for node in 0..3 {
            let stamp = || network.founder.read(&format!("data-{node}.anchor.seal"));
            // The first may have been under way during the payment.
            for _ in 0..2 {
                let last = stamp();
                eventually("the stamp is renewed", || stamp() != last);
            }
        }
        restart(&mut network, restore);
        for node in &network.nodes {
            eventually("the node doubts its disk", || node.log().contains("its files are copies"));
        }
        (0..3).for_each(|node| {
            network.founder.run(&format!("coppice coordinator resume {}", flags(node)));
        });
        network.founder.run("coppice status --wait");
        network.founder.run("until test $(cat data-?.anchor.seal | wc -l) = 9; do sleep 0.1; done");
        user.run("coppice coordinator accept-rollback");
    }
}

#[test]
fn a_wallet_pays_on_no_network_that_has_lost_its_payment_until_it_accepts_the_rollback() {
    let mut network = Network::start(1);
    let (user, other) = (network.newcomer(), network.newcomer());
    let pay = format!("coppice wallet transfer {} 1", other.run("coppice wallet address"));
    for steps in ["mkdir backup && cp -r data-0* backup", "rm -r data-0* && mv backup/* ."] {
        user.run(&pay);
        assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
        network.founder.run(&format!("{steps} && coppice coordinator resume {}", flags(0)));
        network.nodes[0] = network.start_node(0);
        network.founder.run("coppice status --wait");
    }
    for _ in 0..5 {
        other.run("coppice stake deposit");
    }
    for command in [&pay, "coppice wallet balance"] {
        eventually("the refusal", || {
            let said = user.fails(&format!("{command} --timeout 2s"), UNREACHABLE, "unreachable");
            said.contains("accept-rollback")
        });
    }
    user.run("coppice coordinator accept-rollback");
    user.run(&pay);
}

#[test]
fn the_listed_urls_work_and_a_list_with_strangers_is_refused_by_their_addresses() {
    let network = Network::start(1);
    let user = network.newcomer();
    let listed = user.json("coppice coordinator list")["rpc_urls"][0].as_str().unwrap().to_owned();
    assert!(listed.contains(&network.founder.run("coppice wallet address node-0")));
    user.run(&format!("coppice wallet balance --rpc-url {listed}"));

    let stranger = user.run("coppice wallet address");
    let options = format!("--timeout 2s --rpc-url {listed},https://{stranger}@127.0.0.1:1");
    for command in ["wallet balance", "wallet faucet", "status"] {
        eventually("the refusal", || {
            let said = user.attempt(&format!("coppice {command} {options}"));
            assert_eq!(said.status.code(), Some(UNREACHABLE));
            String::from_utf8_lossy(&said.stderr).contains(&format!("your URLs: {stranger}."))
        });
    }
}
