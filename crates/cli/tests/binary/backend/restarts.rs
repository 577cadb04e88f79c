//! A daemon that is started again with other backends, or beside another network's.

use nix::sys::signal::Signal;

use crate::network::{Network, backend_flag};
use crate::prover::{HOPELESS, ONE_LONG_JOB};
use crate::user::eventually;

#[test]
fn a_daemon_that_is_given_another_backend_keeps_its_name() {
    let network = Network::with_backend(1, &[]);
    let owner = network.newcomer();
    owner.run("coppice stake deposit 5000000");
    let start = |flags: &str| {
        let daemon = owner.start(&format!("coppice prover run --stand-in{flags}"));
        let line = daemon.read_until("Proving for").pop().unwrap();
        (daemon, line)
    };
    let [(first, _), (second, before)] = [start(""), start("")];
    let notes = || owner.run("cat .coppice/names/* | grep stand-in | wc -l");
    eventually("both names are noted", || notes() == "2");
    drop((first, second));
    // As if the first had a home of its own.
    owner.run("rm .coppice/names/*-1");
    assert_eq!(start(&backend_flag("flaw")).1, before);
}

#[test]
fn one_home_s_daemons_on_two_networks_keep_their_names() {
    let networks = [Network::start(1), Network::start(1)];
    let owner = networks[0].newcomer();
    owner.run(&format!("coppice wallet faucet --rpc-url {}", networks[1].urls[0]));
    let start = |network: &Network| {
        let daemon = owner
            .start(&format!("coppice prover run --stake 1000000 --rpc-url {}", network.urls[0]));
        let line = daemon.read_until("Proving for").pop().unwrap();
        (daemon, line)
    };
    let [(first, _), (second, before)] = networks.each_ref().map(start);
    let notes = || owner.run("cat .coppice/names/* | grep stand-in | wc -l");
    eventually("both names are noted", || notes() == "2");
    drop((first, second));
    assert_eq!(start(&networks[1]).1, before);
}

#[test]
fn a_lease_of_a_dropped_system_is_given_back_if_that_is_free_and_else_named_at_the_stop() {
    for (work, verdict) in [("200s", "no lease open"), ("100ms", "may yet be slashed")] {
        let network = Network::with_backend(1, &[HOPELESS, ("lease_allowance", 3_600_000)]);
        let owner = network.newcomer();
        let run = "coppice prover run --stake 9000000 --machine oak";
        let first = owner.start(run);
        network.newcomer().run(&ONE_LONG_JOB.replace("100s", work));
        let lease = || owner.json("coppice prover status")["prover"]["assignments"][0].clone();
        eventually("it holds a lease", || lease()["expires_at"].is_u64());
        drop(first);
        let mut second = owner.start(&format!("{run}{}", backend_flag("flaw")));
        eventually("it gives up", || second.log().contains("gave up"));
        second.stop(Signal::SIGTERM);
        let last = second.read_until("Stopped").pop().unwrap();
        assert!(last.contains(verdict), "{last}");
    }
}
