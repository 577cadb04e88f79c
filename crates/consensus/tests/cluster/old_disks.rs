//! Reboots in a cluster that allows for fewer old disks than any minority.

use std::time::Duration;

use coppice_consensus::{Gate, NodeId};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, LAN, SECOND, WAN, members, simulate};

async fn five(old_disks: u8, round_trip: Duration, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(5, round_trip, seed);
    cluster.config.old_disks = Some(old_disks);
    cluster.launch().await
}

#[test]
fn each_old_disk_fewer_lets_reboots_do_without_one_more_member() {
    for (old_disks, dead, rebooted) in [(1, 1, 2), (1, 1, 4), (0, 2, 1), (0, 2, 3)] {
        for rotation in 0..5 {
            simulate(async {
                let mut cluster = five(old_disks, WAN, rotation).await;
                let nodes: Vec<u64> = (0..5).map(|place| (place + rotation) % 5 + 1).collect();
                cluster.write(1, 10).await;
                nodes[..dead + rebooted].iter().for_each(|id| cluster.kill(*id));
                for id in &nodes[dead..dead + rebooted] {
                    cluster.start(*id).await;
                }
                timeout(20 * SECOND, cluster.settle()).await.expect("service resumes");
            });
        }
    }
}

#[test]
fn four_of_five_keep_what_only_one_of_them_remembers_and_three_wait() {
    simulate(async {
        let mut cluster = five(1, LAN, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        let [attester, forgetful, ..] = followers[..] else { unreachable!() };
        let backup = cluster.disk(forgetful).backup();
        followers[2..].iter().for_each(|id| cluster.kill(*id));
        cluster.write(leader, 100).await;
        (1..=5).for_each(|id| cluster.kill(id));
        cluster.roll_back(forgetful, &backup);

        for id in &followers[1..] {
            cluster.start(*id).await;
        }
        sleep(10 * SECOND).await;
        let awaited = [NodeId(leader), NodeId(attester)].into();
        assert_eq!(cluster.status(forgetful).gate, Gate::WaitingFor(awaited));
        cluster.start(attester).await;
        cluster.settle().await;
    });
}

#[test]
fn a_disk_that_is_known_to_be_empty_or_old_is_allowed_for_whatever_the_setting() {
    for is_empty in [true, false] {
        simulate(async {
            let mut cluster = five(0, LAN, 0).await;
            let backup = cluster.disk(3).backup();
            cluster.write(3, 10).await;
            sleep(SECOND).await;
            (1..=2).for_each(|id| cluster.kill(id));
            cluster.kill_process(3);
            if is_empty {
                cluster.wipe(3)
            } else {
                cluster.roll_back(3, &backup)
            }
            cluster.start(3).await;
            sleep(10 * SECOND).await;
            assert_eq!(cluster.status(3).gate, Gate::WaitingFor([1, 2].map(NodeId).into()));
            cluster.start(2).await;
            cluster.settle().await;
        });
    }
}

#[test]
fn a_leader_still_hands_over_at_once() {
    simulate(async {
        let cluster = five(1, WAN, 0).await;
        let (leader, term) = (cluster.leader().await, cluster.status(1).term);
        cluster.replica(leader).hand_over().await.unwrap();
        assert_eq!(cluster.status(leader).term, term + 1);
    });
}

#[test]
fn a_member_that_missed_a_promotion_takes_the_newcomer_s_fence() {
    simulate(async {
        let mut cluster = five(0, LAN, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        let [laggard, leaver, ..] = followers[..] else { unreachable!() };
        cluster.network.lock().strangers.insert(NodeId(6));
        cluster.kill(laggard);
        cluster.start(6).await;
        let voters = members((1..=6).filter(|id| *id != leaver));
        cluster.replica(leader).change_members(voters, members([])).await.unwrap();
        cluster.write(6, 10).await;

        (1..=6).for_each(|id| cluster.kill(id));
        for id in [leader, laggard, 6] {
            cluster.start(id).await;
        }
        timeout(20 * SECOND, cluster.settle()).await.expect("service resumes");
    });
}

#[test]
fn a_member_that_missed_a_promotion_votes_for_the_newcomer_on_a_leaver_s_word() {
    simulate(async {
        let mut cluster = five(0, LAN, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        let [laggard, leaver, ..] = followers[..] else { unreachable!() };
        cluster.network.lock().strangers.insert(NodeId(6));
        cluster.isolate(laggard);
        cluster.start(6).await;
        let (voters, learners) = (members([leader, laggard, 6]), members([leaver]));
        cluster.replica(leader).change_members(voters, learners).await.unwrap();
        cluster.write(6, 10).await;
        sleep(SECOND).await;

        (1..=5).filter(|id| ![laggard, leaver].contains(id)).for_each(|id| cluster.kill(id));
        cluster.heal();
        sleep(6 * SECOND).await;
        assert_eq!(cluster.status(laggard).leader, Some(NodeId(6)));
    });
}
