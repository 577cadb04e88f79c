//! Paths that drop long packets and pass short ones, as one with a wrong MTU does.

use bytes::Bytes;
use coppice_consensus::NodeId;
use tokio::time::sleep;

use crate::harness::{Cluster, LAN, SECOND, WAN, simulate};

/// A tunnel on an ordinary network, and one that almost carries jumbo frames.
const LIMITS: [usize; 2] = [1_400, 8_500];
/// It is longer than any packet.
static COMMAND: Bytes = Bytes::from_static(&[0; 20_000]);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    In,
    Out,
    Both,
}

async fn started(size: u64, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(size, [LAN, WAN][seed as usize / 2 % 2], seed);
    cluster.load_every = Some(SECOND);
    cluster.network.lock().longest_silence = Some(3 * SECOND);
    let cluster = cluster.launch().await;
    sleep(SECOND).await;
    cluster
}

fn narrow(cluster: &Cluster, node: u64, way: Way, limit: usize) {
    for &other in cluster.running.keys() {
        let (node, other) = (NodeId(node), NodeId(other));
        let links = [(Way::In, (other, node)), (Way::Out, (node, other))];
        let links = links.into_iter().filter(|it| [it.0, Way::Both].contains(&way));
        cluster.network.lock().longest_packet.extend(links.map(|it| (it.1, limit)));
    }
}

#[test]
fn a_leader_whose_path_drops_long_packets_is_replaced_for_good() {
    simulate(async {
        for (way, size) in
            [Way::In, Way::Out, Way::Both].into_iter().flat_map(|it| [(it, 3), (it, 5)])
        {
            for seed in 0..4 {
                let cluster = started(size, seed).await;
                let (leader, followers) = (cluster.leader().await, cluster.followers().await);
                narrow(&cluster, leader, way, LIMITS[seed as usize % 2]);
                _ = cluster.replica(followers[0]).propose(COMMAND.clone()).await;
                sleep(15 * SECOND).await;
                for &follower in followers.iter().cycle().take(15) {
                    let answer = cluster.replica(follower).propose(COMMAND.clone()).await;
                    assert!(answer.is_ok(), "{way:?}, try {seed}: {:#?}", cluster.statuses());
                    sleep(5 * SECOND).await;
                }
                cluster.network.lock().longest_packet.clear();
                cluster.settle().await;
            }
        }
    });
}

#[test]
fn a_follower_whose_path_drops_them_knows_that_and_causes_no_election() {
    simulate(async {
        for way in [Way::In, Way::Out, Way::Both] {
            let cluster = started(3, 0).await;
            let (leader, follower) = (cluster.leader().await, cluster.followers().await[0]);
            let term = cluster.status(leader).term;
            narrow(&cluster, follower, way, LIMITS[0]);
            cluster.replica(leader).propose(COMMAND.clone()).await.unwrap();
            sleep(60 * SECOND).await;
            let serves =
                async |it| cluster.try_write(it).await && cluster.replica(it).reaches_leader();
            assert!(serves(leader).await && !serves(follower).await, "{way:?}");

            cluster.network.lock().longest_packet.clear();
            sleep(10 * SECOND).await;
            assert!(serves(follower).await, "{way:?}");
            assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
        }
    });
}

#[test]
fn lines_that_are_all_thin_and_carry_long_entries_cause_no_election() {
    simulate(async {
        let cluster = started(5, 2).await;
        let leader = cluster.leader().await;
        let term = cluster.status(leader).term;
        cluster.network.lock().bytes_per_second = Some(25_000);
        for _ in 0..10 {
            _ = cluster.replica(leader).propose(vec![0; 400_000].into()).await;
            sleep(20 * SECOND).await;
        }
        cluster.settle().await;
        assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
    });
}

/// One follower takes entries, one is stuck, and two return from a partition. As in seed 300000069 of the simulation.
#[test]
fn a_leader_is_replaced_if_the_followers_that_it_needs_wait_for_snapshots() {
    for longest_silence in [None, Some(3 * SECOND)] {
        simulate(async {
            let mut cluster = Cluster::new(5, LAN, 0);
            (cluster.ballast, cluster.config.snapshot_after_bytes) = (COMMAND.len(), 1);
            cluster.network.lock().longest_silence = longest_silence;
            let cluster = cluster.launch().await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            let (unharmed, laggards) = (followers[0], &followers[2..]);
            laggards.iter().for_each(|it| cluster.isolate(*it));
            sleep(5 * SECOND).await;
            for _ in 0..60 {
                cluster.replica(leader).propose(COMMAND.clone()).await.unwrap();
                sleep(SECOND).await;
            }

            narrow(&cluster, leader, Way::Out, LIMITS[0]);
            cluster.network.lock().longest_packet.remove(&(NodeId(leader), NodeId(unharmed)));
            cluster.heal();
            _ = cluster.replica(leader).propose(COMMAND.clone()).await;
            sleep(15 * SECOND).await;
            let answer = cluster.replica(unharmed).propose(COMMAND.clone()).await;
            assert!(answer.is_ok(), "{:#?}", cluster.statuses());

            cluster.network.lock().longest_packet.clear();
            cluster.settle().await;
            for laggard in laggards {
                assert!(*cluster.running[laggard].journal.installs.lock() > 0);
            }
        });
    }
}
