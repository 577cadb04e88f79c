//! Catching up over a line that is slow, and not silent.

use coppice_consensus::{MAX_COMMAND_BYTES, NodeId};
use tokio::time::sleep;

use crate::harness::{Cluster, SECOND, WAN, simulate};

/// 200 kbit/s.
const BYTES_PER_SECOND: u32 = 25_000;

/// A cluster under a light load, its leader, and a follower that is behind the line.
async fn with_thin_line(state_bytes: u32) -> (Cluster, u64, u64) {
    let mut cluster = Cluster::new(3, WAN, 0);
    (cluster.ballast, cluster.load_every) = (state_bytes as usize, Some(SECOND / 4));
    let cluster = cluster.launch().await;
    let (leader, thin) = (cluster.leader().await, cluster.followers().await[0]);
    let mut network = cluster.network.lock();
    network.bytes_per_second = Some(BYTES_PER_SECOND);
    network.snapshot_bytes_per_second = Some(BYTES_PER_SECOND);
    (network.narrow_node, network.longest_silence) = (Some(NodeId(thin)), Some(3 * SECOND));
    drop(network);
    (cluster, leader, thin)
}

async fn write_longest_command(cluster: &Cluster, leader: u64) {
    cluster.replica(leader).propose(vec![0; MAX_COMMAND_BYTES].into()).await.unwrap();
}

#[test]
fn a_snapshot_that_takes_minutes_is_followed_by_the_log_and_not_by_another() {
    const STATE_BYTES: u32 = 9 << 20;
    simulate(async {
        let (mut cluster, _, thin) = with_thin_line(STATE_BYTES).await;
        cluster.wipe(thin);
        sleep(180 * SECOND).await;
        cluster.start(thin).await;
        sleep(SECOND * STATE_BYTES / BYTES_PER_SECOND * 5 / 4).await;
        cluster.settle().await;
        assert_eq!(*cluster.running[&thin].journal.installs.lock(), 1);
    });
}

#[test]
fn the_longest_entries_cross_in_under_twice_the_time_that_their_bytes_take() {
    const ENTRIES: u32 = 6;
    simulate(async {
        let (mut cluster, leader, thin) = with_thin_line(0).await;
        cluster.kill(thin);
        for _ in 0..ENTRIES {
            write_longest_command(&cluster, leader).await;
        }
        cluster.start(thin).await;
        sleep(2 * SECOND * ENTRIES * MAX_COMMAND_BYTES as u32 / BYTES_PER_SECOND).await;
        cluster.write(thin, 1).await;
        assert_eq!(*cluster.running[&thin].journal.installs.lock(), 0);
    });
}

#[test]
fn a_follower_that_never_gains_on_the_log_does_not_keep_it_for_ever() {
    simulate(async {
        let (mut cluster, leader, _) = with_thin_line(0).await;
        let mut written = Vec::new();
        for _ in 0..130 {
            write_longest_command(&cluster, leader).await;
            written.push(cluster.replica(leader).applied());
            sleep(2 * SECOND).await;
        }
        assert_eq!(cluster.disk(leader).synced_term(written[30]), None);
    });
}
