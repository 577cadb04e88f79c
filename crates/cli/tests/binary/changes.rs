//! Commands that are running, or are repeated, while the members or the rules change.

use coppice_lab::live::cluster::PortBlock;
use nix::sys::signal::Signal;

use crate::network::{Network, flags};
use crate::restored::grow;
use crate::user::eventually;

/// Rules under which a notice period lasts for seconds.
const BRISK: [(&str, u64); 2] = [("unbonding_delay", 4_000), ("slash_delay", 1_000)];

#[test]
fn a_daemon_knows_the_newcomers_by_the_time_that_the_founder_can_be_lost() {
    let (mut network, ports) = (Network::start(1), PortBlock::reserve(4).unwrap());
    let (daemon, _owner) = network.prover();
    daemon.read_until("Proving for");
    let operator = network.newcomer();
    operator.run("coppice rollup register kestrel --depth 0 && seq 3 > batch.txt");
    let newcomers = grow(&mut network, &ports).join(",");
    network.nodes[0].stop(Signal::SIGKILL);

    operator.run(&format!("coppice batch submit batch.txt --rpc-url {newcomers}"));
    let ledger = format!("coppice ledger list --rpc-url {newcomers}");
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

    let [rpc, peer] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.first() + offset));
    let options = format!("{} --listen {rpc} --peer-listen {peer}", flags(1));
    admin.run(&format!("coppice wallet new node-1 && coppice coordinator anchor {options}"));
    let _heir = admin.start(&format!("coppice node {options}"));
    let [old, new] = [0, 1].map(|it| admin.run(&format!("coppice wallet address node-{it}")));
    admin.run(&format!(
        "coppice coordinator replace {old} {new},{rpc},{peer} --account node-0 --wait"
    ));
    network.nodes[0].end();

    owner.export("COPPICE_RPC_URL", &format!("https://{rpc}"));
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
