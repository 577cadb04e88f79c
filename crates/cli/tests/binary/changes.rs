//! Commands that are running, or are repeated, while the members or the rules change.

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;

use crate::network::{Network, VM_FLAG, backend_flag, flags};
use crate::restored::replace_founder;
use crate::user::{BAD_INPUT, REFUSED, eventually};

/// Rules under which a notice period lasts for seconds.
const BRISK: [(&str, u64); 2] = [("unbonding_delay", 4_000), ("slash_delay", 1_000)];

#[test]
fn a_daemon_knows_the_newcomer_by_the_time_that_the_founder_can_be_lost() {
    let (mut network, ports) = (Network::start(1), PortBlock::reserve(2).unwrap());
    let (daemon, _owner) = network.prover();
    daemon.read_until("Proving for");
    let operator = network.newcomer();
    operator.run("coppice rollup register kestrel --depth 0 && seq 3 > batch.txt");
    let newcomer = replace_founder(&mut network, &ports);
    network.nodes[0].stop(Signal::SIGKILL);

    operator.run(&format!("coppice batch submit batch.txt --rpc-url {newcomer}"));
    let ledger = format!("coppice ledger list --rpc-url {newcomer}");
    eventually("the daemon earns a reward", || operator.run(&ledger).contains("reward"));
}

#[test]
fn a_command_that_waits_outlasts_the_only_coordinator_that_it_was_given() {
    let (mut network, ports) = (Network::start(1), PortBlock::reserve(2).unwrap());
    let (operator, mut owner, admin) = (network.newcomer(), network.newcomer(), &network.founder);
    operator.run("coppice rollup register kestrel --depth 0 && seq 3 > batch.txt");
    let mut waiting = operator.start("coppice batch submit batch.txt --wait");
    eventually("the batch is accepted", || {
        admin.attempt("coppice batch status kestrel/0").status.success()
    });

    let heir = replace_founder(&mut network, &ports);
    network.nodes[0].end();

    owner.export("COPPICE_RPC_URL", &heir);
    let _prover = owner.start("coppice prover run --stake 5000000");
    assert_eq!(waiting.end(), Some(0), "{}", waiting.log());
}

#[test]
fn a_repeated_transfer_names_no_fee_that_it_did_not_burn() {
    let network = Network::with_rules(1, &BRISK);
    let (user, payee) = (network.newcomer(), network.founder.run("coppice wallet address node-0"));
    let transfer = format!("coppice wallet transfer {payee} 5");
    assert!(user.run(&format!("{transfer} --nonce 1")).contains("A fee of"));
    network.founder.run("coppice rules set order_fee=7 --account node-0 --wait");
    assert!(!user.run(&format!("{transfer} --nonce 1")).contains("A fee of 7 "));
    assert!(user.run(&transfer).contains("A fee of 7 "));
}

#[test]
fn a_daemon_takes_up_a_proof_system_beside_its_work_though_another_is_cancelled() {
    let (network, backend) = (Network::with_rules(1, &BRISK), backend_flag("flaw"));
    let (owner, admin) = (network.newcomer(), &network.founder);
    let run = format!("coppice prover run --stake 5000000 --stand-in{backend}{VM_FLAG}");
    owner.fails(&run, BAD_INPUT, "bad_backend");
    // On a slow machine the notice period may end first, which the daemon must take as well.
    admin.run(&format!("coppice rules add{VM_FLAG} --account node-0"));
    admin.attempt("coppice rules cancel --account node-0");
    admin.run(&format!("coppice rules add{backend} --account node-0"));

    let mut daemon = owner.start(&format!("{run} > said"));
    eventually("the system is announced", || {
        assert!(!daemon.log().contains("no backend called"));
        daemon.log().lines().any(|it| it.contains("announced") && it.contains("\"example\""))
    });
    assert_eq!(daemon.stop(Signal::SIGTERM), Some(0));
    assert_eq!(owner.read("said").matches("Proving for").count(), 1, "it began again");
}

#[test]
fn an_exit_status_is_about_the_signers_own_request_whatever_else_is_pledged() {
    let (network, ports) = (Network::start(3), PortBlock::reserve(2).unwrap());
    let admin = &network.founder;
    let line = |node: u8, command: &str| format!("coppice {command} --account node-{node}");
    let by = |node, command: &str| admin.run(&line(node, command));
    let by_most = |command: &str| [0, 1, 2].map(|node| by(node, command));
    let [rpc, peer] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.first() + offset));
    let options = format!("{} --listen {rpc} --peer-listen {peer}", flags(3));
    admin.run(&format!("coppice wallet new node-3 && coppice coordinator anchor {options}"));
    let add = format!("coordinator add $(coppice wallet address node-3),{rpc},{peer}");
    _ = [0, 1].map(|node| by(node, &add));

    // The second consent has the next serial, and the first is the one that is completed.
    by(0, "coordinator cancel");
    let cancelling = admin.json("coppice coordinator list");
    let mut waiting = admin.start(&line(0, &format!("{add} --wait")));
    eventually("it is pledged again", || admin.json("coppice coordinator list") != cancelling);
    let _newcomer = admin.start(&format!("coppice node {options}"));
    assert_eq!(waiting.end(), Some(0), "{}", waiting.log());

    by(0, "coordinator remove $(coppice wallet address node-1)");
    admin.fails(&line(1, "coordinator cancel"), REFUSED, "stale_consent");
    by(0, "coordinator cancel");
    admin.fails(&line(1, "coordinator cancel"), REFUSED, "stale_consent");

    by_most("rules set price=1500");
    by(0, "rules set order_fee=7");
    by(0, "rules set price=1500");
    by(1, "rules set order_fee=7");
    by(2, "rules set order_fee=7");
    by_most("rules set price=1500");
    let agreed = || admin.json("coppice rules show")["amendments"].as_array().unwrap().len();
    assert_eq!(agreed(), 2);
    by_most("rules set price=1600");
    by_most("rules set price=1500");
    assert_eq!(agreed(), 4);
}

#[test]
fn a_client_follows_the_coordinator_that_it_was_given_though_that_moves_straight_after_the_consent()
{
    let (mut network, ports) = (Network::start(2), PortBlock::reserve(2).unwrap());
    let (mut operator, mut owner) = (network.newcomer(), network.newcomer());
    let admin = &network.founder;
    operator.export("COPPICE_RPC_URL", &network.urls[0]);
    operator.run("coppice rollup register kestrel --depth 0 && seq 3 > batch.txt");
    let mut waiting = operator.start("coppice batch submit batch.txt --wait");
    eventually("the batch is accepted", || {
        admin.attempt("coppice batch status kestrel/0").status.success()
    });

    let [rpc, peer] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.first() + offset));
    let own = admin.run("coppice wallet address node-0");
    for node in [1, 0] {
        let card = format!("{own},{rpc},{peer}");
        admin.run(&format!("coppice coordinator replace {own} {card} --account node-{node}"));
    }
    assert_eq!(network.nodes[0].stop(Signal::SIGTERM), Some(0));
    let _moved =
        admin.start(&format!("coppice node {} --listen {rpc} --peer-listen {peer}", flags(0)));

    owner.export("COPPICE_RPC_URL", &format!("https://{rpc}"));
    let _prover = owner.start("coppice prover run --stake 5000000");
    assert_eq!(waiting.end(), Some(0), "{}", waiting.log());
}
