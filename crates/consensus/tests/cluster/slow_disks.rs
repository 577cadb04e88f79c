//! A slow disk is no failure. Elections and boot gates end, however many syncs they wait for.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::failover::tries;
use crate::harness::{Cluster, LAN, SECOND, WAN, simulate};

const SLOWEST_SYNC: Duration = Duration::from_millis(1_500);

async fn busy(mut cluster: Cluster) -> Cluster {
    cluster.load_every = Some(SECOND / 5);
    cluster.launch().await
}

/// Waits for a command to be acknowledged that was proposed from now on. Says how long that took.
async fn until_written(cluster: &Cluster, node: u64) -> Duration {
    let start = Instant::now();
    while !cluster.try_write(node).await {
        assert!(start.elapsed() < 120 * SECOND, "nothing is written: {:#?}", cluster.statuses());
        sleep(SECOND / 10).await;
    }
    start.elapsed()
}

/// Each try slows another set of the followers' disks, down to none but the last and up to all.
#[test]
fn a_lost_leader_is_replaced_whichever_disks_are_slow() {
    simulate(async {
        for (size, round_trip) in [(3, LAN), (3, WAN), (5, LAN), (5, WAN)] {
            for sync_time in [700, 1_500].map(Duration::from_millis) {
                let mut worst = Duration::ZERO;
                for seed in 0..30 {
                    let mut cluster = busy(Cluster::new(size, round_trip, seed)).await;
                    let (leader, followers) = (cluster.leader().await, cluster.followers().await);
                    let slow = 1 + seed / 2 % ((1 << followers.len()) - 1);
                    for (_, &id) in (0..).zip(&followers).filter(|(bit, _)| slow >> bit & 1 == 1) {
                        cluster.disk(id).set_sync_time(sync_time);
                    }
                    sleep(2 * SECOND).await;
                    if seed % 2 == 0 {
                        cluster.kill(leader)
                    } else {
                        cluster.isolate(leader)
                    }
                    if size == 5 && seed % 3 == 0 {
                        cluster.kill(followers[3]);
                    }
                    worst = worst.max(until_written(&cluster, followers[0]).await);
                    cluster.heal();
                    cluster.settle().await;
                }
                println!("{size} nodes, round trip {round_trip:?}, sync {sync_time:?}: {worst:?}");
                assert!(worst < 3 * SECOND + 10 * sync_time);
            }
        }
    });
}

#[test]
fn rebooted_nodes_pass_their_gates_though_every_disk_is_slow() {
    simulate(async {
        // The last starts without one member, and so has to set a fence.
        for (old_disks, stopped, started) in [(None, 1, 1), (None, 5, 5), (Some(1), 5, 4)] {
            let mut worst = Duration::ZERO;
            for seed in 0..tries() {
                let mut cluster = Cluster::new(5, LAN, seed);
                cluster.config.old_disks = old_disks;
                let mut cluster = busy(cluster).await;
                (1..=5).for_each(|id| cluster.disk(id).set_sync_time(SLOWEST_SYNC));
                sleep(2 * SECOND).await;
                (1..=stopped).for_each(|id| cluster.kill(id));
                for id in 1..=started {
                    cluster.start(id).await;
                }
                let start = Instant::now();
                cluster.settle().await;
                worst = worst.max(start.elapsed());
            }
            println!("{started} of {stopped} with {old_disks:?}: {worst:?}");
        }
    });
}
