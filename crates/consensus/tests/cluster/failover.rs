//! How long acknowledgements stop when a node is lost, on the simulated clock.
//! `FAILOVER_TRIES=1000` looks further into the tail.

use std::time::Duration;

use coppice_consensus::{Lane, NodeId};
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, LAN, SECOND, WAN, simulate};

pub(crate) fn tries() -> u64 {
    std::env::var("FAILOVER_TRIES").map_or(20, |tries| tries.parse().unwrap())
}

async fn busy(round_trip: Duration, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(5, round_trip, seed);
    cluster.load_every = Some(SECOND / 25);
    let cluster = cluster.launch().await;
    sleep(SECOND).await;
    cluster
}

/// The longest gap in acknowledgements after a fault, in the worst of the tries.
async fn worst_gap(round_trip: Duration, fault: impl AsyncFn(&mut Cluster, u64)) -> Duration {
    let mut gaps = Vec::new();
    for seed in 0..tries() {
        let mut cluster = busy(round_trip, seed).await;
        let start = Instant::now();
        fault(&mut cluster, seed).await;
        sleep(3 * SECOND).await;
        gaps.push(cluster.record.lock().longest_gap(start));
        cluster.heal();
        cluster.settle().await;
    }
    gaps.sort();
    let (median, worst) = (gaps[gaps.len() / 2], gaps[gaps.len() - 1]);
    let long = gaps.iter().filter(|gap| **gap >= 2 * SECOND).count();
    println!(
        "round trip {round_trip:?}: median {median:?}, worst {worst:?}, {long} of 2 s or more"
    );
    worst
}

/// Kills the node on even tries, and freezes it on odd ones.
fn lose(cluster: &mut Cluster, id: u64, attempt: u64) {
    if attempt.is_multiple_of(2) { cluster.kill(id) } else { cluster.isolate(id) }
}

/// The longest that the death of a leader may stop acknowledgements.
fn failover_bound(round_trip: Duration) -> Duration {
    SECOND * 7 / 20 + 7 * round_trip
}

#[test]
fn killing_the_leader_costs_a_third_of_a_second_and_seven_round_trips() {
    simulate(async {
        for round_trip in [LAN, Duration::from_millis(30), WAN] {
            let gap = worst_gap(round_trip, async |cluster, _| {
                let leader = cluster.leader().await;
                cluster.kill(leader);
            });
            assert!(gap.await < failover_bound(round_trip));
        }
    });
}

#[test]
fn freezing_the_leader_costs_under_two_seconds() {
    simulate(async {
        for round_trip in [LAN, Duration::from_millis(30), WAN] {
            let gap = worst_gap(round_trip, async |cluster, _| {
                cluster.isolate(cluster.leader().await);
            });
            assert!(gap.await < SECOND * 5 / 4 + 4 * round_trip);
        }
    });
}

#[test]
fn a_leader_that_can_send_but_not_hear_is_replaced() {
    simulate(async {
        for seed in 0..tries() {
            let mut cluster = Cluster::new(3, LAN, seed);
            cluster.load_every = Some(SECOND / 25);
            let cluster = cluster.launch().await;
            sleep(SECOND).await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            let inwards = followers.iter().map(|follower| (NodeId(*follower), NodeId(leader)));
            cluster.network.lock().cut.extend(inwards);
            sleep(3 * SECOND).await;
            let heir = cluster.status(followers[0]).leader;
            assert!(heir.is_some_and(|heir| heir != NodeId(leader)), "try {seed}: {heir:?} leads");
        }
    });
}

#[test]
fn losing_a_follower_costs_under_a_fifth_of_a_second() {
    simulate(async {
        let gap = worst_gap(LAN, async |cluster, attempt| {
            let follower = cluster.followers().await[0];
            lose(cluster, follower, attempt);
        });
        assert!(gap.await < SECOND / 5);
    });
}

#[test]
fn handing_over_before_a_stop_costs_under_a_fifth_of_a_second() {
    simulate(async {
        let gap = worst_gap(LAN, async |cluster, _| {
            let leader = cluster.leader().await;
            cluster.replica(leader).hand_over().await.unwrap();
            cluster.kill(leader);
        });
        assert!(gap.await < SECOND / 5);
    });
}

#[test]
fn stalls_slow_disks_and_returning_nodes_cause_no_election() {
    simulate(async {
        let mut cluster = busy(LAN, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        let term = cluster.status(leader).term;
        for (stalled, stall) in [(leader, SECOND * 3 / 4), (followers[0], 10 * SECOND)] {
            cluster.isolate(stalled);
            sleep(stall).await;
            cluster.heal();
            sleep(3 * SECOND).await;
        }
        (1..=5).for_each(|id| cluster.disk(id).set_sync_time(SECOND * 3 / 2));
        sleep(10 * SECOND).await;
        assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
    });
}

#[test]
fn writes_go_on_soon_after_the_leader_was_isolated_for_three_quarters_of_a_second() {
    simulate(async {
        let gap = worst_gap(LAN, async |cluster, _| {
            cluster.isolate(cluster.leader().await);
            sleep(SECOND * 3 / 4).await;
            cluster.heal();
        });
        assert!(gap.await < SECOND * 3 / 4 + failover_bound(LAN), "writes paused");
    });
}

#[test]
fn a_leader_that_is_isolated_for_three_quarters_of_a_second_keeps_the_lead() {
    simulate(async {
        for seed in 0..tries() {
            let cluster = busy(LAN, seed).await;
            let leader = cluster.leader().await;
            let term = cluster.status(leader).term;
            cluster.isolate(leader);
            sleep(SECOND * 3 / 4).await;
            cluster.heal();
            sleep(3 * SECOND).await;

            let terms = Vec::from_iter((1..=5).map(|id| cluster.status(id).term));
            assert_eq!((cluster.leader().await, terms), (leader, vec![term; 5]), "try {seed}");
            cluster.settle().await;
        }
    });
}

#[test]
fn a_leader_that_answers_pings_may_send_nothing_for_three_quarters_of_a_second() {
    simulate(async {
        let cluster = busy(LAN, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        let term = cluster.status(leader).term;
        followers.iter().for_each(|&follower| firewall(&cluster, follower, &[leader], &EVERY_LANE));
        sleep(SECOND * 3 / 4).await;
        cluster.network.lock().firewalled.clear();
        sleep(3 * SECOND).await;
        assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
    });
}

const EVERY_LANE: [Lane; 3] = [Lane::Control, Lane::Log, Lane::Snapshot];

/// The `callers` can no longer call `node` in these `lanes`.
fn firewall(cluster: &Cluster, node: u64, callers: &[u64], lanes: &[Lane]) {
    for &lane in lanes {
        let calls = callers.iter().map(|caller| (NodeId(*caller), NodeId(node), lane));
        cluster.network.lock().firewalled.extend(calls);
    }
}

#[test]
fn a_leader_that_nobody_can_call_is_replaced_and_not_elected_again() {
    simulate(async {
        for (lanes, limit) in [(&EVERY_LANE[..], 6 * SECOND), (&[Lane::Log], 14 * SECOND)] {
            for seed in 0..tries() {
                let mut cluster = busy(LAN, seed).await;
                let (leader, mut followers) = (cluster.leader().await, cluster.followers().await);
                firewall(&cluster, leader, &followers, lanes);
                if seed % 2 == 0 {
                    cluster.kill(followers.pop().unwrap());
                }
                sleep(limit).await;
                assert_ne!(cluster.leader().await, leader, "try {seed}");
                for follower in followers {
                    cluster.write(follower, 1).await;
                }
            }
        }
    });
}

#[test]
fn a_leader_that_two_of_five_cannot_call_is_replaced_while_a_third_is_down() {
    simulate(async {
        for seed in 0..tries() {
            let mut cluster = busy(LAN, seed).await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            firewall(&cluster, leader, &followers[..2], &EVERY_LANE);
            lose(&mut cluster, followers[3], seed);
            sleep(10 * SECOND).await;
            assert_ne!(cluster.status(followers[2]).leader, Some(NodeId(leader)), "try {seed}");
            for &follower in &followers[..3] {
                cluster.write(follower, 1).await;
            }
        }
    });
}

#[test]
fn a_leader_that_can_be_called_again_may_be_elected_at_once() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let (first, followers) = (cluster.leader().await, cluster.followers().await);
        firewall(&cluster, first, &followers, &EVERY_LANE);
        sleep(10 * SECOND).await;
        cluster.network.lock().firewalled.clear();
        cluster.settle().await;

        // Only the first leader gets the second's last entry, so only it can follow that one.
        let second = cluster.leader().await;
        let third = 1 + 2 + 3 - first - second;
        cluster.isolate(third);
        cluster.write(second, 1).await;
        cluster.kill(second);
        cluster.heal();
        sleep(3 * SECOND).await;
        assert_eq!(cluster.status(third).leader, Some(NodeId(first)));
    });
}

#[test]
fn neither_overload_nor_a_minority_s_complaints_cause_an_election() {
    simulate(async {
        let mut cluster = busy(WAN, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        let term = cluster.status(leader).term;
        firewall(&cluster, leader, &followers[..2], &EVERY_LANE);
        sleep(30 * SECOND).await;

        // So slow that no proposal is acknowledged in time.
        cluster.network.lock().log_queue = 4 * SECOND;
        (1..=5).for_each(|id| cluster.disk(id).set_sync_time(2 * SECOND));
        sleep(60 * SECOND).await;
        assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
    });
}

#[test]
fn a_leader_that_reaches_only_one_follower_holds_up_no_election() {
    simulate(async {
        let gap = worst_gap(WAN, async |cluster, _| {
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            cluster.kill(followers[0]);
            let lost = followers[2..].iter().flat_map(|&other| [(leader, other), (other, leader)]);
            cluster.network.lock().cut.extend(lost.map(|(from, to)| (NodeId(from), NodeId(to))));
            sleep(SECOND).await;
        });
        assert!(gap.await < 3 * SECOND);
    });
}
