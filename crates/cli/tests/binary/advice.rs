//! A command says what its user would otherwise learn too late.

use nix::sys::signal::Signal;

use crate::farm::{owner, start};
use crate::network::{Network, flags};
use crate::user::{REFUSED, User, eventually};

fn warnings(user: &User, line: &str) -> String {
    let output = user.attempt(line);
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn unbonding_everything_warns_of_machines_in_service_and_a_repeat_says_what_has_happened() {
    let network = Network::with_rules(1, &[("unbonding_delay", 3_600_000)]);
    let owner = owner(&network);
    let _daemon = start(&owner, "");
    eventually("it is in", || owner.json("coppice prover status")["prover"]["slots"] == 1);
    assert!(!warnings(&owner, "coppice stake unbond 1").contains("in service"));
    assert!(warnings(&owner, "coppice stake unbond").contains("in service (1)"));
    let message = owner.fails("coppice stake unbond", REFUSED, "insufficient_stake");
    assert!(message.contains("already unbonding") && !message.contains("deposit"), "{message}");
}

#[test]
fn an_operator_hears_of_a_window_that_is_too_short_and_of_a_price_that_is_too_low() {
    let mut network = Network::start(1);
    let (owner, operator) = (owner(&network), network.newcomer());
    let _daemon = start(&owner, "--min-price 1000000000");
    let register = "coppice rollup register --depth 2 --leaf-work 8s --merge-work 2s";
    assert!(warnings(&operator, &format!("{register} tight --window 11s")).contains("take 12s"));
    assert!(!warnings(&operator, &format!("{register} easy --window 12s")).contains("late"));
    let submit = "seq 9 | coppice batch submit --rollup easy -";
    assert!(warnings(&operator, submit).contains("higher floors"));

    network.nodes[0].stop(Signal::SIGTERM);
    assert!(network.nodes[0].log().contains("stopping at a signal"));
}

#[test]
fn the_status_of_an_outage_names_who_is_awaited_and_the_ways_out() {
    let mut network = Network::start(3);
    let dead = network.founder.run("coppice wallet address node-2");
    network.nodes[2].stop(Signal::SIGKILL);
    eventually("the status names the way to move a node", || {
        let output = network.founder.attempt("coppice status --wait --timeout 2s");
        String::from_utf8(output.stderr).unwrap().contains("coordinator replace")
    });

    // With no watermark, a start counts as a reboot.
    network.nodes[..2].iter_mut().for_each(|node| _ = node.stop(Signal::SIGKILL));
    let reboot = |node| format!("coppice node {} --watermark false", flags(node));
    let _rebooted = [0, 1].map(|node| network.founder.start(&reboot(node)));
    eventually("the status names the dead member, and how to do without it", || {
        let output = network.founder.attempt("coppice status --timeout 2s");
        let text = String::from_utf8(output.stdout).unwrap();
        text.lines().any(|line| line.contains(&dead) && line.contains("--trust-disk"))
    });
}
