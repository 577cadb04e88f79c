//! A server with the stock daemon, on a network on which nobody has set anything.

use nix::sys::signal::Signal;

use crate::network::Network;
use crate::user::eventually;

/// Of depth 5, so that each has 63 jobs.
const BATCHES: u64 = 4;

#[test]
fn a_daemon_with_eight_slots_wins_spans_through_a_leader_s_death() {
    let mut network = Network::start(3);
    let (owner, operator) = (network.newcomer(), network.newcomer());
    let _daemon = owner.start("coppice prover run --stake 9000000 --slots 8");
    operator.run("coppice rollup register demo --depth 5; seq 1000 > batch.txt");
    operator.run("coppice batch submit --wait batch.txt");

    let leader = operator.json("coppice status")["coordinators"].take();
    let leader = leader.as_array().unwrap().iter().map(|it| &it["status"]);
    let leader = leader.into_iter().position(|it| it["coordinator"] == it["leader"]).unwrap();
    (1..BATCHES - 1).for_each(|_| _ = operator.run("coppice batch submit batch.txt"));
    network.nodes[leader].stop(Signal::SIGKILL);
    operator.run("coppice batch submit --wait batch.txt");

    for sequence in 0..BATCHES {
        let spans = operator.json(&format!("coppice batch status demo/{sequence}"))["spans"].take();
        let spans = spans.as_array().cloned().unwrap_or_default();
        assert!(sequence == 0 || spans.iter().any(|it| it["has_won"] == true), "{sequence}");
        let written = operator.json(&format!("coppice batch proof demo/{sequence}"));
        operator.run(&written["verify"].as_str().unwrap().replace("TRANSACTIONS", "batch.txt"));
    }
    assert!(operator.run("coppice batch status demo/3").contains(" jobs from 0."));
    assert!(
        operator.run("coppice ledger list").contains("with every job under it down to level 0")
    );
    let audit = operator.json("coppice audit");
    assert_eq!((&audit["rewards"], &audit["slashes"]), (&(63 * BATCHES).into(), &0.into()));
    eventually("it is idle", || {
        owner.json("coppice prover status")["prover"]["assignments"][0].is_null()
    });
}
