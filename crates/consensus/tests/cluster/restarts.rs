//! Processes that restart on machines that stayed up, and so have their watermarks.

use std::collections::BTreeSet;

use coppice_consensus::{Gate, NodeId};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, SECOND, WAN, simulate};

#[test]
fn restarted_processes_resume_with_any_minority_absent() {
    for (dead, restarted) in [(1, 2), (2, 1), (2, 3), (1, 4)] {
        for rotation in 0..5 {
            simulate(async {
                let mut cluster = Cluster::new(5, WAN, rotation);
                cluster.load_every = Some(SECOND / 20);
                let mut cluster = cluster.launch().await;
                let nodes: Vec<u64> = (0..5).map(|place| (place + rotation) % 5 + 1).collect();
                nodes[..dead].iter().for_each(|id| cluster.kill(*id));
                sleep(3 * SECOND).await;
                for &id in &nodes[dead..dead + restarted] {
                    cluster.kill_process(id);
                    cluster.start(id).await;
                }
                timeout(10 * SECOND, cluster.settle()).await.expect("service resumes");
            });
        }
    }
}

#[test]
fn rebooted_machines_wait_for_every_member() {
    simulate(async {
        let mut cluster = Cluster::started(5).await;
        (1..=3).for_each(|id| cluster.kill(id));
        for id in 2..=3 {
            cluster.start(id).await;
        }
        sleep(20 * SECOND).await;
        assert_eq!(cluster.status(2).gate, Gate::WaitingFor(BTreeSet::from([NodeId(1)])));
    });
}

#[test]
fn a_disk_that_is_one_entry_behind_its_watermark_is_old_however_often_it_restarts() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let leader = cluster.leader().await;
        let [laggard, forgetful] = cluster.followers().await[..] else { unreachable!() };
        cluster.kill_process(laggard);
        let backup = cluster.disk(forgetful).backup();
        cluster.write(leader, 1).await;
        cluster.kill_process(leader);
        cluster.kill_process(forgetful);
        cluster.roll_back(forgetful, &backup);

        cluster.start(laggard).await;
        for _ in 0..3 {
            cluster.kill_process(forgetful);
            cluster.start(forgetful).await;
            sleep(10 * SECOND).await;
            assert_eq!(cluster.status(forgetful).gate, Gate::WaitingFor([NodeId(leader)].into()));
        }
        cluster.start(leader).await;
        cluster.settle().await;
    });
}

#[test]
fn a_node_that_restarts_while_catching_up_has_no_watermark() {
    simulate(async {
        let mut cluster = Cluster::new(3, WAN, 0).launch().await;
        let (leader, follower) = (cluster.leader().await, cluster.followers().await[0]);
        cluster.write(leader, 10).await;
        cluster.kill_process(follower);
        cluster.wipe(follower);
        cluster.start(follower).await;
        let mut status = cluster.replica(follower).status();
        status.wait_for(|status| matches!(status.gate, Gate::CatchingUp(_))).await.unwrap();

        cluster.isolate(follower);
        cluster.kill_process(follower);
        cluster.start(follower).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.status(follower).gate, Gate::TooManyEmpty([NodeId(follower)].into()));
    });
}
