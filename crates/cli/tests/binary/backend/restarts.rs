//! A daemon that is started again with other backends.

use crate::network::{Network, backend_flag};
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
    let notes = || owner.run("cat .coppice/names/* | wc -l");
    eventually("both names are noted", || notes() == "2");
    drop((first, second));
    // As if the first had a home of its own.
    owner.run("rm .coppice/names/*-1");
    assert_eq!(start(&backend_flag("flaw")).1, before);
}
