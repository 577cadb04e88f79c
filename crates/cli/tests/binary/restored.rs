//! Clients of a founder that has grown to three members, and is then restored from an earlier backup.

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::user::{FAILED, UNREACHABLE, eventually};

/// Takes in two members, and gives their URLs.
pub(crate) fn grow(network: &mut Network, ports: &PortBlock) -> Vec<String> {
    let (admin, mut newcomers, mut urls) = (&network.founder, String::new(), Vec::new());
    for number in [1, 2] {
        let [rpc, peer] =
            [2, 1].map(|back| format!("127.0.0.1:{}", ports.first() + 2 * number - back));
        let options = format!("{} --listen {rpc} --peer-listen {peer}", flags(number.into()));
        admin.run(&format!("coppice wallet new node-{number}"));
        admin.run(&format!("coppice coordinator anchor {options}"));
        network.nodes.push(admin.start(&format!("coppice node {options}")));
        newcomers += &format!(" $(coppice wallet address node-{number}),{rpc},{peer}");
        urls.push(format!("https://{rpc}"));
    }
    admin.run(&format!("coppice coordinator add {newcomers} --account node-0 --wait"));
    admin.run("coppice status --wait");
    urls
}

#[test]
fn a_client_that_saw_the_change_stops_the_founder_and_accepts_a_rollback_only_when_told() {
    let (mut network, ports) = (Network::start(1), PortBlock::reserve(4).unwrap());
    let (user, stranger) = (network.newcomer(), network.stranger());
    let balance = format!("coppice wallet balance {}", user.run("coppice wallet address"));
    assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
    network.founder.run("mkdir backup && cp -r data-0* backup");
    network.nodes[0] = network.start_node(0);
    let newcomers = grow(&mut network, &ports).join(",");
    user.run("coppice coordinator list");

    // The newcomers cannot call the founder, and the stranger never saw the change.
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
    let status = format!("coppice status --rpc-url {},{newcomers}", network.urls[0]);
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
fn a_sole_member_needs_no_operator_for_a_restart_without_a_watermark_or_on_an_old_data_directory() {
    let mut network = Network::start(1);
    for steps in ["cp -r data-0 backup", "rm -r data-0 && mv backup data-0"] {
        network.nodes[0].stop(Signal::SIGKILL);
        network.founder.run(steps);
        let node = format!("coppice node {} --watermark false", flags(0));
        network.nodes[0] = network.founder.start(&node);
        network.founder.run("coppice status --wait");
    }
}
