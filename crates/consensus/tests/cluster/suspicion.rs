//! Deposing a leader that is alive and goes on appending, on the simulated clock.

use std::time::Duration;

use coppice_consensus::SUSPICION;
use tokio::time::{Instant, sleep};

use crate::harness::journal::command;
use crate::harness::{Cluster, LAN, REGION, SECOND, simulate};

async fn busy(size: u64, round_trip: Duration, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(size, round_trip, seed);
    cluster.load_every = Some(SECOND / 100);
    let cluster = cluster.launch().await;
    sleep(SECOND).await;
    cluster
}

/// The leader and its term.
async fn reign(cluster: &Cluster) -> (u64, u64) {
    let leader = cluster.leader().await;
    (leader, cluster.status(leader).term)
}

/// Has `count` followers suspect the leader, and returns that leader and its term.
async fn suspect(cluster: &Cluster, count: u64) -> (u64, u64) {
    let (leader, term) = reign(cluster).await;
    for follower in cluster.followers().await.into_iter().take(count as usize) {
        assert!(cluster.replica(follower).suspect_leader(term));
    }
    (leader, term)
}

#[test]
fn a_majority_deposes_a_busy_leader_within_a_second_and_does_not_elect_it_again() {
    simulate(async {
        for (size, round_trip, seed) in
            [3, 5, 7].into_iter().flat_map(|size| [(size, LAN, 0), (size, REGION, size)])
        {
            let mut cluster = busy(size, round_trip, seed).await;
            let start = Instant::now();
            let (deposed, _) = suspect(&cluster, size / 2 + 1).await;
            sleep(SECOND).await;
            let successor = cluster.leader().await;
            assert_ne!(successor, deposed, "of {size}");
            assert!(cluster.record.lock().longest_gap(start) < SECOND / 2, "of {size}");

            cluster.kill(successor);
            sleep(2 * SECOND).await;
            assert_ne!(cluster.leader().await, deposed, "of {size}");
            cluster.settle().await;
        }
    });
}

#[test]
fn a_minority_causes_no_election_and_goes_on_replicating() {
    simulate(async {
        for size in [3, 5, 7] {
            let mut cluster = busy(size, REGION, size).await;
            let start = Instant::now();
            let before = suspect(&cluster, size / 2).await;
            // Now every commit needs every complainer.
            for bystander in cluster.followers().await.into_iter().skip(size as usize / 2) {
                cluster.kill(bystander);
            }
            sleep(5 * SECOND).await;
            assert_eq!(reign(&cluster).await, before);
            assert!(cluster.record.lock().longest_gap(start) < 3 * REGION);
            cluster.settle().await;
        }
    });
}

#[test]
fn suspicion_lapses_and_names_only_the_present_leader() {
    simulate(async {
        let cluster = Cluster::started(5).await;
        let (leader, term) = suspect(&cluster, 2).await;
        let third = cluster.replica(cluster.followers().await[2]);
        assert!(!third.suspect_leader(term - 1) && !cluster.replica(leader).suspect_leader(term));
        sleep(SUSPICION).await;
        assert!(third.suspect_leader(term));
        sleep(3 * SECOND).await;
        assert_eq!(reign(&cluster).await, (leader, term));
    });
}

#[test]
fn there_is_a_leader_although_every_leader_in_turn_is_suspected() {
    simulate(async {
        for size in [3, 5, 7] {
            let cluster = busy(size, REGION, size).await;
            for round in 0..2 * size {
                let count = if round % 2 == 0 { size - 1 } else { size / 2 + 1 };
                let (start, (deposed, _)) = (Instant::now(), suspect(&cluster, count).await);
                while cluster.leader().await == deposed {
                    assert!(start.elapsed() < 5 * SECOND, "round {round} of {size}");
                    sleep(SECOND / 10).await;
                }
                // The longest log may be an earlier suspect's, which is voted for after 3 s.
                assert!(start.elapsed() < 5 * SECOND, "round {round} of {size}");
                sleep(SECOND / 2).await;
            }
            cluster.settle().await;
        }
    });
}

#[test]
fn a_suspect_is_elected_if_no_other_node_can_be() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let followers = cluster.followers().await;
        let (leader, _) = suspect(&cluster, 1).await;
        cluster.kill(followers[1]);
        cluster.isolate(leader);
        // The entry reaches only the leader's log.
        assert!(cluster.replica(leader).propose(command(0)).await.is_err());
        cluster.kill_process(leader);
        cluster.heal();
        cluster.start(leader).await;
        sleep(5 * SECOND).await;
        assert_eq!(cluster.status(followers[0]).leader.map(|id| id.0), Some(leader));
    });
}

/// A leader never campaigns, so if its appends were refused for good nobody could lead.
#[test]
fn a_suspect_that_has_lost_its_quorum_regains_it_if_no_other_node_can_lead() {
    simulate(async {
        // After some of these waits, a pre-vote gets through before the first append does.
        for tenths in 0..10 {
            let mut cluster = Cluster::started(3).await;
            let followers = cluster.followers().await;
            let (leader, _) = suspect(&cluster, 1).await;
            cluster.kill(followers[1]);
            cluster.isolate(leader);
            assert!(cluster.replica(leader).propose(command(0)).await.is_err());
            sleep(SECOND * tenths / 10).await;
            cluster.heal();
            sleep(5 * SECOND).await;
            assert!(cluster.replica(followers[0]).propose(command(1)).await.is_ok(), "{tenths}");
        }
    });
}
