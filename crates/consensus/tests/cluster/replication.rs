//! Proposals, reads, snapshots and restarts.

use bytes::Bytes;
use coppice_consensus::{Fatal, LogIndex, MAX_COMMAND_BYTES, NodeId, Unavailable};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::journal::command;
use crate::harness::{Cluster, LAN, SECOND, WAN, simulate};

#[test]
fn every_node_takes_proposals_in_clusters_of_every_size() {
    simulate(async {
        for size in [1, 3, 5, 7] {
            let cluster = Cluster::started(size).await;
            join_all((1..=size).map(|id| cluster.write(id, 100))).await;
            cluster.settle().await;
            assert_eq!(cluster.record.lock().acknowledged.len() as u64, size * 100);
        }
    });
}

#[test]
fn a_lone_node_does_not_take_the_silence_for_lost_leadership() {
    simulate(async {
        let cluster = Cluster::started(1).await;
        sleep(10 * SECOND).await;
        cluster.write(1, 1).await;
    });
}

#[test]
fn commands_that_arrive_together_share_an_entry() {
    simulate(async {
        let cluster = Cluster::started(3).await;
        let before = cluster.replica(1).applied();
        cluster.write(1, 500).await;
        assert!(cluster.replica(1).applied().0 - before.0 < 10);
    });
}

#[test]
fn a_busy_wide_area_cluster_answers_in_about_two_round_trips() {
    simulate(async {
        let mut cluster = Cluster::new(5, WAN, 0);
        cluster.load_every = Some(SECOND / 200);
        let cluster = cluster.launch().await;
        let follower = cluster.followers().await[0];
        for _ in 0..20 {
            let start = Instant::now();
            cluster.write(follower, 1).await;
            assert!(start.elapsed() < WAN * 3, "{:?}", start.elapsed());
        }
    });
}

#[test]
fn a_follower_of_a_busy_wide_area_cluster_reads_in_about_one_round_trip() {
    simulate(async {
        let mut cluster = Cluster::new(5, WAN, 0);
        cluster.load_every = Some(SECOND / 200);
        let cluster = cluster.launch().await;
        let follower = cluster.followers().await[0];
        cluster.write(follower, 1).await;
        let start = Instant::now();
        for _ in 0..20 {
            cluster.replica(follower).read_barrier().await.unwrap();
        }
        assert!(start.elapsed() < WAN * 30, "{:?}", start.elapsed());
    });
}

#[test]
fn a_deposed_leader_and_its_last_follower_serve_no_read() {
    simulate(async {
        let cluster = Cluster::started(5).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        cluster.write(leader, 1).await;
        for near in [leader, followers[0]].map(NodeId) {
            let links =
                followers[1..].iter().flat_map(|&far| [(near, NodeId(far)), (NodeId(far), near)]);
            cluster.network.lock().cut.extend(links);
        }
        let reads = [leader, followers[0]].map(|id| cluster.replica(id).read_barrier());
        assert!(join_all(reads).await.iter().all(Result::is_err));
    });
}

#[test]
fn a_leader_that_is_cut_off_serves_no_read_and_soon_refuses_at_once() {
    simulate(async {
        let cluster = Cluster::started(3).await;
        let leader = cluster.leader().await;
        cluster.isolate(leader);
        assert_eq!(cluster.replica(leader).read_barrier().await, Err(Unavailable::NoLeader));
        let start = Instant::now();
        assert_eq!(cluster.replica(leader).propose(command(0)).await, Err(Unavailable::NoLeader));
        assert!(start.elapsed() < LAN);
    });
}

#[test]
fn the_queue_is_bounded_and_so_is_a_command() {
    simulate(async {
        let cluster = Cluster::started(3).await;
        let propose = |length| cluster.replica(1).propose(Bytes::from(vec![7; length]));
        assert_eq!(propose(MAX_COMMAND_BYTES + 1).await, Err(Unavailable::TooLarge));
        let answers = join_all((0..40).map(|_| propose(MAX_COMMAND_BYTES))).await;
        assert_eq!(answers.first(), Some(&Ok(0)));
        assert_eq!(answers.last(), Some(&Err(Unavailable::Overloaded)));
    });
}

/// To replay an entry can cost as much as the state is large, however light the entry is.
#[test]
fn a_light_log_behind_a_large_state_gets_a_snapshot_within_half_a_minute() {
    simulate(async {
        let mut cluster = Cluster::new(1, LAN, 0);
        cluster.ballast = 1 << 20;
        let mut cluster = cluster.launch().await;
        let (leader, mut sizes) = (cluster.leader().await, Vec::new());
        for _ in 0..2 {
            cluster.write(leader, 1).await;
            sleep(31 * SECOND).await;
            cluster.disk(leader).edit_snapshot(|state| {
                sizes.push(state.len());
                state
            });
        }
        assert!(sizes[0] < sizes[1], "a restart would replay all since the first");
    });
}

#[test]
fn a_large_snapshot_crosses_a_slow_link_in_under_twice_the_time_that_its_bytes_take() {
    const STATE_BYTES: u32 = 9 << 20;
    for rate in [400_000, 50_000, 20_000] {
        simulate(async {
            let mut cluster = Cluster::new(3, WAN, 0);
            (cluster.ballast, cluster.config.snapshot_after_bytes) = (STATE_BYTES as usize, 1);
            let mut cluster = cluster.launch().await;
            let (leader, absent) = (cluster.leader().await, cluster.followers().await[0]);
            cluster.wipe(absent);
            for _ in 0..24 {
                cluster.replica(leader).propose(vec![0; MAX_COMMAND_BYTES].into()).await.unwrap();
            }
            cluster.network.lock().snapshot_bytes_per_second = Some(rate);
            cluster.start(absent).await;
            sleep(2 * SECOND * STATE_BYTES / rate).await;
            assert!(cluster.is_open(absent), "at {rate} bytes a second: {:#?}", cluster.statuses());
            cluster.settle().await;
        });
    }
}

#[test]
fn a_node_that_fell_behind_the_compacted_log_gets_a_large_snapshot_in_pieces() {
    simulate(async {
        let mut cluster = Cluster::new(3, WAN, 0);
        (cluster.ballast, cluster.config.snapshot_after_bytes) = (9 << 20, 1);
        let mut cluster = cluster.launch().await;
        let (leader, absent) = (cluster.leader().await, cluster.followers().await[0]);
        cluster.wipe(absent);
        for _ in 0..24 {
            cluster.replica(leader).propose(vec![0; MAX_COMMAND_BYTES].into()).await.unwrap();
            cluster.write(leader, 10).await;
        }
        cluster.start(absent).await;
        cluster.settle().await;
        assert_eq!(*cluster.running[&absent].journal.installs.lock(), 1);
    });
}

#[test]
fn a_laggard_with_no_room_for_a_snapshot_keeps_its_log_confirms_nothing_and_catches_up_later() {
    simulate(async {
        for restarts in [false, true] {
            let mut cluster = Cluster::started(3).await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            let (laggard, disk) = (followers[0], cluster.disk(followers[0]));
            cluster.write(leader, 10).await;
            cluster.settle().await;
            disk.postpone_snapshots(true);
            cluster.isolate(laggard);
            for second in 0..180 {
                (second == 60).then(|| cluster.heal());
                cluster.write(leader, 1).await;
                sleep(SECOND).await;
            }
            assert!(disk.synced_term(LogIndex(1)).is_some() && !disk.has_snapshot_of(LogIndex(1)));

            cluster.isolate(followers[1]);
            let proposal = timeout(10 * SECOND, cluster.replica(leader).propose(command(1 << 40)));
            assert!(!matches!(proposal.await, Ok(Ok(_))), "only the leader's disk has it");
            cluster.heal();
            if restarts {
                cluster.kill(laggard);
                cluster.start(laggard).await;
            }
            sleep(30 * SECOND).await;
            cluster.write(followers[1], 10).await;

            disk.postpone_snapshots(false);
            cluster.settle().await;
        }
    });
}

#[test]
fn a_light_log_is_let_go_in_time_but_not_while_a_node_is_briefly_away() {
    simulate(async {
        let cluster = Cluster::started(3).await;
        let (leader, absent) = (cluster.leader().await, cluster.followers().await[0]);
        for (seconds_away, installs) in [(25, 0), (25, 0), (45, 1)] {
            cluster.isolate(absent);
            for _ in 0..seconds_away {
                cluster.write(leader, 1).await;
                sleep(SECOND).await;
            }
            cluster.heal();
            cluster.settle().await;
            assert_eq!(*cluster.running[&absent].journal.installs.lock(), installs);
        }
    });
}

#[test]
fn a_full_disk_stops_its_node_and_acknowledges_nothing() {
    simulate(async {
        let mut cluster = Cluster::started(1).await;
        cluster.disk(1).set_full(true);
        assert!(cluster.replica(1).propose(command(0)).await.is_err());
        let fatal = cluster.replica(1).failed().await;
        assert!(matches!(fatal, Fatal::Disk(_)), "{fatal}");
    });
}

#[test]
fn an_error_in_the_state_machine_stops_its_node() {
    simulate(async {
        let cluster = Cluster::started(1).await;
        assert!(cluster.replica(1).propose(Bytes::new()).await.is_err());
        assert_eq!(cluster.replica(1).failed().await, Fatal::StateMachine("not a number".into()));
    });
}

#[test]
fn junk_from_a_peer_changes_nothing() {
    simulate(async {
        let cluster = Cluster::started(3).await;
        for (kind, filler) in (0..12).flat_map(|kind| [0, 1, 0xff].map(|filler| (kind, filler))) {
            let junk = [vec![1, kind], vec![filler; 64]].concat();
            join_all((1..=3).map(|id| cluster.replica(id).handle(NodeId(9), junk.clone().into())))
                .await;
        }
        sleep(SECOND).await;
        cluster.write(1, 1).await;
        cluster.settle().await;
        assert_eq!(cluster.running[&1].journal.numbers.lock().len(), 1);
    });
}

#[test]
fn no_read_passes_on_the_word_of_a_former_leader_that_now_leads_another_log() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        for _ in 0..20 {
            cluster.write(leader, 1).await;
        }
        let mut fork = Cluster::new(1, LAN, 0);
        fork.config.peers = crate::harness::members([leader]);
        let mut fork = fork.launch().await;
        while fork.status(leader).term <= cluster.status(leader).term {
            fork.kill(leader);
            fork.start(leader).await;
            fork.settle().await;
        }

        cluster.kill(leader);
        cluster.kill(followers[1]);
        cluster.network.lock().listening.extend(fork.network.lock().listening.clone());
        assert!(cluster.replica(followers[0]).read_barrier().await.is_err());
    });
}
