//! How long acknowledgements stop when a node is lost, on the simulated clock.
//! `FAILOVER_TRIES=1000` looks further into the tail.

use std::time::Duration;

use coppice_consensus::NodeId;
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, LAN, REGION, SECOND, WAN, simulate};

fn tries() -> u64 {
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

async fn lose_the_leader(cluster: &mut Cluster, attempt: u64) {
    let leader = cluster.leader().await;
    lose(cluster, leader, attempt);
}

#[test]
fn losing_the_leader_costs_under_two_seconds() {
    simulate(async {
        assert!(worst_gap(LAN, lose_the_leader).await < 2 * SECOND);
    });
}

#[test]
fn losing_the_leader_costs_under_two_seconds_across_a_wide_area() {
    simulate(async {
        assert!(worst_gap(WAN, lose_the_leader).await < 2 * SECOND);
    });
}

#[test]
fn losing_the_leader_costs_under_six_tenths_of_a_second_within_a_region() {
    simulate(async {
        assert!(worst_gap(REGION, lose_the_leader).await < SECOND * 6 / 10);
    });
}

#[test]
fn disks_that_sync_more_slowly_than_the_least_timeout_still_elect_a_leader_that_stays() {
    simulate(async {
        let mut cluster = busy(REGION, 0).await;
        (1..=5).for_each(|id| cluster.disk(id).set_sync_time(SECOND * 7 / 10));
        lose_the_leader(&mut cluster, 0).await;
        sleep(10 * SECOND).await;
        let leader = cluster.leader().await;
        let term = cluster.status(leader).term;
        sleep(20 * SECOND).await;
        assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
        cluster.settle().await;
    });
}

#[test]
fn round_trips_of_200_ms_with_one_percent_loss_cause_no_election() {
    simulate(async {
        for (size, load_every) in [(3, None), (3, Some(SECOND / 10)), (5, None)] {
            let mut cluster = Cluster::new(size, Duration::from_millis(200), size);
            (cluster.load_every, cluster.network.lock().loss) = (load_every, 0.01);
            let cluster = cluster.launch().await;
            let leader = cluster.leader().await;
            let term = cluster.status(leader).term;
            sleep(6 * tries() as u32 * SECOND).await;
            assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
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
        // The first stall is within the least timeout. Each teaches the followers to bear the next.
        for stall in [200, 350, 600].map(Duration::from_millis) {
            cluster.network.lock().stalled.insert(NodeId(leader), Instant::now() + stall);
            sleep(stall + 3 * SECOND).await;
        }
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
