//! Keys that move to another machine, and then go back to the first, which has stayed up.

use coppice_consensus::{Fatal, Members, NodeId};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, SECOND, members, signature, simulate};

/// How a probe begins on the wire, and a request that tells of incarnations.
const PROBE: [u8; 2] = [1, 0];
const ATTEST: [u8; 2] = [1, 11];

fn assert_none_has_stopped(cluster: &Cluster) {
    for (id, node) in &cluster.running {
        assert_eq!(node.replica.failed().now_or_never(), None, "node {id} has stopped");
    }
}

/// Node 1 runs on a spare machine, and acknowledges entries that the `laggards` never get. Then it
/// goes back, and finds only them.
async fn go_back(mut cluster: Cluster, laggards: &[u64], meanwhile: impl AsyncFn(&mut Cluster)) {
    let first = cluster.take_machine(1);
    cluster.start(1).await;
    cluster.settle().await;
    meanwhile(&mut cluster).await;
    laggards.iter().for_each(|id| cluster.kill_process(*id));
    sleep(3 * SECOND).await;
    cluster.write(1, 10).await;

    let holders: Vec<u64> = cluster.running.keys().copied().filter(|id| *id != 1).collect();
    holders.iter().for_each(|id| cluster.kill_process(*id));
    cluster.move_to(1, first).await;
    for _ in 0..2 {
        for &id in [1].iter().chain(laggards) {
            cluster.kill_process(id);
            cluster.start(id).await;
        }
        sleep(10 * SECOND).await;
        assert!(!cluster.is_open(1), "it votes on its old disk");
    }
    for id in holders {
        cluster.start(id).await;
    }
    cluster.settle().await;
}

#[test]
fn a_key_that_goes_back_to_its_first_machine_catches_up_before_it_votes() {
    simulate(async {
        go_back(Cluster::started(3).await, &[3], async |_| {}).await;
        go_back(Cluster::started(5).await, &[4, 5], async |_| {}).await;
    });
}

#[test]
fn an_attester_that_has_been_wiped_still_knows_of_the_later_run() {
    simulate(async {
        let wipe = async |cluster: &mut Cluster| {
            cluster.wipe(3);
            cluster.start(3).await;
            cluster.settle().await;
        };
        go_back(Cluster::started(3).await, &[3], wipe).await;
    });
}

/// The newcomers start before the later run, never hear from it, and then replace all who did.
#[test]
fn new_voters_know_of_a_run_that_only_the_old_ones_heard_of() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        for id in 4..=5 {
            cluster.start(id).await;
        }
        let leader = cluster.replica(cluster.leader().await);
        leader.change_members(members(1..=3), members(4..=5)).await.unwrap();
        cluster.settle().await;
        sleep(3 * SECOND).await;
        let first = cluster.take_machine(1);
        cluster.network.lock().cut.extend([4, 5].map(|id| (NodeId(1), NodeId(id))));
        sleep(3 * SECOND).await;
        cluster.start(1).await;
        sleep(3 * SECOND).await;
        assert!(cluster.is_open(1));
        cluster.kill_process(1);
        sleep(3 * SECOND).await;
        let leader = cluster.replica(cluster.leader().await);
        _ = leader.change_members(members([1, 4, 5]), Members::new()).await;
        assert_eq!(cluster.status(4).voters, members([1, 4, 5]));

        // At once, before the newcomers have had time to ask anybody.
        (2..=3).for_each(|id| cluster.wipe(id));
        cluster.kill_process(5);
        cluster.heal();
        cluster.move_to(1, first).await;
        sleep(10 * SECOND).await;
        assert!(!cluster.is_open(1), "it votes on its old disk");
    });
}

#[test]
fn a_process_that_was_only_cut_off_while_its_key_ran_elsewhere_is_refused_and_stops() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let first = cluster.set_aside(1);
        sleep(3 * SECOND).await;
        cluster.start(1).await;
        cluster.settle().await;
        cluster.kill_process(3);
        sleep(3 * SECOND).await;
        cluster.write(1, 10).await;

        (1..=2).for_each(|id| cluster.kill_process(id));
        cluster.start(3).await;
        cluster.bring_back(1, first);
        let fatal = timeout(10 * SECOND, cluster.replica(1).failed()).await;
        assert_eq!(fatal, Ok(Fatal::Superseded));
        assert!(![Some(NodeId(1)), Some(NodeId(3))].contains(&cluster.status(3).leader));

        cluster.kill_process(1);
        for id in 1..=2 {
            cluster.start(id).await;
        }
        cluster.settle().await;
    });
}

#[test]
fn a_wiped_node_takes_the_word_of_a_voter_that_it_knows_only_from_another_s_roster() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let [wiped, stranger] = cluster.followers().await[..] else { unreachable!() };
        cluster.network.lock().strangers.insert(NodeId(stranger));
        cluster.wipe(wiped);
        cluster.start(wiped).await;
        cluster.settle().await;
    });
}

/// Node 5 answers their surveys, and hears nothing else.
#[test]
fn two_keys_that_leave_together_and_go_back_together_lose_nothing() {
    simulate(async {
        let mut cluster = Cluster::started(5).await;
        let machines = [1, 2].map(|id| (id, cluster.take_machine(id)));
        cluster.network.lock().censor = Some(Box::new(|from, to, request| {
            let is_heard = from != NodeId(5) && (to != NodeId(5) || request.starts_with(&PROBE));
            is_heard.then_some(request)
        }));
        for id in 1..=2 {
            cluster.start(id).await;
        }
        sleep(20 * SECOND).await;
        if cluster.is_open(1) {
            cluster.write(1, 10).await;
        }

        (1..=4).for_each(|id| cluster.kill_process(id));
        sleep(SECOND).await;
        cluster.network.lock().censor = None;
        for (id, machine) in machines {
            cluster.move_to(id, machine).await;
        }
        cluster.settle().await;
    });
}

#[test]
fn a_voter_cannot_stop_the_others_by_saying_that_they_have_run_elsewhere() {
    simulate(async {
        let cluster = Cluster::started(3).await;
        let (liar, later) = (NodeId(3), 9_u32);
        let run = (later, signature(liar, &later.to_be_bytes()));
        let say = async |told, about| {
            let table = vec![(NodeId(about), &run)];
            let request = postcard::to_extend(&table, ATTEST.to_vec()).unwrap();
            cluster.replica(told).handle(liar, request.into()).await;
            sleep(3 * SECOND).await;
        };
        for (told, about) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
            say(told, about).await;
            assert_none_has_stopped(&cluster);
        }
        cluster.write(1, 1).await;

        // What it says of itself counts, so the requests were understood.
        say(3, 3).await;
        assert_eq!(cluster.replica(3).failed().now_or_never(), Some(Fatal::Superseded));
    });
}

#[test]
fn starts_that_died_after_telling_one_node_do_not_stop_a_later_run() {
    simulate(async {
        let mut cluster = Cluster::started(5).await;
        sleep(3 * SECOND).await;
        let [unlucky, told, ..] = cluster.followers().await[..] else { unreachable!() };
        cluster.network.lock().censor = Some(Box::new(move |from, to, request| {
            let is_lost = from.0 == unlucky && to.0 != told && request.starts_with(&ATTEST);
            (!is_lost).then_some(request)
        }));
        for _ in 0..2 {
            cluster.kill(unlucky);
            cluster.start(unlucky).await;
            sleep(3 * SECOND).await;
        }
        cluster.kill_process(told);
        cluster.wipe(unlucky);
        cluster.network.lock().censor = None;
        cluster.start(unlucky).await;
        cluster.settle().await;

        cluster.start(told).await;
        sleep(5 * SECOND).await;
        assert_none_has_stopped(&cluster);
        cluster.settle().await;
    });
}
