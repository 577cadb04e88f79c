//! Nodes that come back with old and empty disks.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use coppice_consensus::{
    Config, Fatal, Gate, Lane, Member, NodeId, Replica, Transport, Unavailable,
};
use tokio::time::sleep;

use crate::harness::journal::{Journal, command};
use crate::harness::{Cluster, LAN, SECOND, members, simulate};

fn nodes(ids: impl IntoIterator<Item = u64>) -> BTreeSet<NodeId> {
    ids.into_iter().map(NodeId).collect()
}

#[test]
fn empty_disks_never_make_a_cluster() {
    simulate(async {
        let mut cluster = Cluster::new(3, LAN, 0);
        (cluster.config.trust_disk, cluster.config.has_promised_nothing) = (true, true);
        for id in 1..=3 {
            cluster.start(id).await;
        }
        sleep(10 * SECOND).await;
        assert_eq!(cluster.status(1).gate, Gate::TooManyEmpty(nodes(1..=3)));
        assert_eq!(cluster.replica(1).propose(command(0)).await, Err(Unavailable::Gated));
    });
}

#[test]
fn a_new_network_starts_when_its_last_founder_does() {
    simulate(async {
        let mut cluster = Cluster::new(3, LAN, 0);
        for id in 1..=3 {
            cluster.found(id).await;
        }
        assert_eq!(cluster.disk(1).open().found(&members(1..=3)).await, Err(Fatal::AlreadyFounded));
        cluster.start(1).await;
        cluster.start(2).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.status(1).gate.to_string(), "waiting for a leader, or for node 0x3");
        cluster.start(3).await;
        cluster.settle().await;
    });
}

#[test]
fn an_old_disk_and_a_laggard_cannot_outvote_what_was_acknowledged() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let leader = cluster.leader().await;
        let [laggard, forgetful] = cluster.followers().await[..] else { unreachable!() };
        cluster.write(leader, 100).await;
        let backup = cluster.disk(forgetful).backup();
        cluster.kill(laggard);
        cluster.write(leader, 1000).await;
        cluster.kill(leader);
        cluster.roll_back(forgetful, &backup);

        cluster.start(laggard).await;
        cluster.start(forgetful).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.status(forgetful).gate, Gate::WaitingFor(nodes([leader])));
        assert_eq!(cluster.status(laggard).leader, None);

        cluster.start(leader).await;
        cluster.settle().await;
    });
}

#[test]
fn one_wipe_after_another_loses_nothing_even_with_a_node_down() {
    simulate(async {
        let mut cluster = Cluster::started(5).await;
        cluster.kill(5);
        cluster.settle().await;
        for id in (1..=4).cycle().take(8) {
            cluster.write(id, 50).await;
            cluster.wipe(id);
            cluster.start(id).await;
            cluster.settle().await;
        }
    });
}

#[test]
fn a_rebooted_node_rejoins_beside_a_dead_member_and_a_very_slow_one() {
    simulate(async {
        let mut cluster = Cluster::started(5).await;
        let [dead, slow, rebooted, _] = cluster.followers().await[..] else { unreachable!() };
        cluster.kill(dead);
        cluster.disk(slow).set_sync_time(3 * SECOND);
        cluster.kill(rebooted);
        cluster.start(rebooted).await;
        cluster.settle().await;
    });
}

#[test]
fn an_idle_leader_notices_that_a_follower_has_lost_its_log() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        cluster.write(1, 50).await;
        sleep(SECOND).await;
        let follower = cluster.followers().await[0];
        cluster.wipe(follower);
        cluster.start(follower).await;
        sleep(SECOND).await;
        assert!(cluster.is_open(follower));
    });
}

#[test]
fn after_a_power_cut_to_all_the_cluster_restarts_unaided() {
    simulate(async {
        let mut cluster = Cluster::new(5, LAN, 0);
        (cluster.load_every, cluster.config.snapshot_after_bytes) = (Some(SECOND / 100), 20_000);
        let mut cluster = cluster.launch().await;
        for wiped in [vec![], vec![1], vec![2, 3]] {
            sleep(SECOND).await;
            (1..=5).for_each(|id| cluster.kill(id));
            wiped.into_iter().for_each(|id| cluster.wipe(id));
            for id in 1..=5 {
                cluster.start(id).await;
            }
            cluster.settle().await;
        }
    });
}

#[test]
fn a_floor_that_dies_with_its_leader_is_learnt_again() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        followers.iter().for_each(|id| cluster.kill(*id));
        cluster.disk(leader).set_sync_time(60 * SECOND);
        let unsynced = tokio::time::timeout(LAN * 5, cluster.replica(leader).propose(command(0)));
        assert!(unsynced.await.is_err());

        // The followers hear of the leader's unsynced entry, and then it is lost.
        cluster.network.lock().round_trip = SECOND / 10;
        for id in &followers {
            cluster.start(*id).await;
        }
        let mut status = cluster.replica(followers[0]).status();
        status.wait_for(|status| matches!(status.gate, Gate::CatchingUp(_))).await.unwrap();
        cluster.isolate(leader);
        cluster.kill(leader);
        sleep(SECOND).await;
        assert!(matches!(cluster.status(followers[0]).gate, Gate::CatchingUp(_)));

        cluster.heal();
        cluster.disk(leader).set_sync_time(LAN);
        cluster.start(leader).await;
        cluster.settle().await;
    });
}

#[test]
fn an_operator_can_trust_the_disks_when_a_node_is_gone_for_good() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        cluster.write(1, 50).await;
        (1..=3).for_each(|id| cluster.kill(id));
        cluster.config.trust_disk = true;
        cluster.start(1).await;
        sleep(5 * SECOND).await;
        assert_eq!(cluster.status(1).gate, Gate::WaitingFor(nodes([2, 3])));
        cluster.start(2).await;
        cluster.settle().await;
    });
}

#[test]
fn a_majority_of_empty_disks_is_left_to_the_operator() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        cluster.write(1, 50).await;
        cluster.settle().await;
        cluster.kill(1);
        (2..=3).for_each(|id| cluster.wipe(id));
        for id in 1..=3 {
            cluster.start(id).await;
        }
        sleep(5 * SECOND).await;
        assert_eq!(cluster.status(1).gate, Gate::TooManyEmpty(nodes([2, 3])));
        assert!(cluster.status(1).gate.to_string().contains("coordinator rollback"));

        cluster.config.trust_disk = true;
        for has_promised_nothing in [false, true] {
            assert_eq!(cluster.status(1).gate, Gate::TooManyEmpty(nodes([2, 3])));
            cluster.config.has_promised_nothing = has_promised_nothing;
            for id in 1..=3 {
                cluster.kill(id);
                cluster.start(id).await;
            }
            sleep(5 * SECOND).await;
        }
        cluster.settle().await;
    });
}

/// Answers every other request at once, as the node that it stands for would.
struct Flapping {
    replica: Arc<Replica<usize>>,
    calls: AtomicUsize,
}

#[async_trait]
impl Transport for Flapping {
    async fn call(&self, to: &Member, _: Lane, request: Bytes) -> io::Result<Bytes> {
        if to.id == NodeId(1) {
            let calls = self.calls.fetch_add(1, Ordering::Relaxed);
            assert!(calls < 100, "the gate is spinning");
            if calls.is_multiple_of(2) {
                return Ok(self.replica.handle(NodeId(3), request).await);
            }
        }
        Err(io::ErrorKind::ConnectionRefused.into())
    }
}

#[test]
fn a_peer_that_comes_and_goes_does_not_make_the_gate_spin() {
    simulate(async {
        let mut cluster = Cluster::new(3, LAN, 0);
        cluster.found(1).await;
        cluster.start(1).await;
        let replica = cluster.running[&1].replica.clone();
        let peer = Arc::new(Flapping { replica, calls: AtomicUsize::new(0) });

        let (config, disk) = (Config::new(NodeId(3), members(1..=3), 0), cluster.disk(3).open());
        let gated = Replica::start(config, disk, peer.clone(), Journal::with_ballast(0)).await;
        sleep(SECOND).await;
        assert!((2..50).contains(&peer.calls.load(Ordering::Relaxed)));
        drop(gated);
    });
}

#[test]
fn a_node_whose_eras_change_and_change_back_while_it_catches_up_goes_on() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let (leader, behind) = (cluster.leader().await, cluster.followers().await[0]);
        cluster.kill(behind);
        cluster.write(leader, 1).await;
        cluster.network.lock().firewalled.insert((NodeId(leader), NodeId(behind), Lane::Log));
        cluster.start(behind).await;
        sleep(2 * SECOND).await;
        assert!(matches!(cluster.status(behind).gate, Gate::CatchingUp(_)));

        cluster.isolate(behind);
        for present in [members(1..=3), Default::default()] {
            cluster.network.lock().eras.present = present;
            sleep(3 * SECOND).await;
        }
        cluster.network.lock().firewalled.clear();
        cluster.heal();
        cluster.settle().await;
    });
}
