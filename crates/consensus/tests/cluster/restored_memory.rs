//! Machines that are restored with their memory, so that an old disk reaches its old watermark.

use bytes::Bytes;
use coppice_consensus::{Gate, NodeId, SimulatedDisk, SimulatedMemory};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, LAN, SECOND, simulate};

/// How a request for a pre-vote begins on the wire, and one that compares moments.
const PRE_VOTE: [u8; 2] = [1, 5];
const COMPARE: [u8; 2] = [1, 15];

struct Scene {
    cluster: Cluster,
    leader: u64,
    laggard: u64,
    restored: u64,
    snapshot: (SimulatedDisk, SimulatedMemory),
}

/// After its snapshot, `restored` acknowledges entries that `laggard`, which is down, never gets.
async fn scene() -> Scene {
    let mut cluster = Cluster::started(3).await;
    let leader = cluster.leader().await;
    let [laggard, restored] = cluster.followers().await[..] else { unreachable!() };
    cluster.kill_process(laggard);
    let snapshot = cluster.snapshot_machine(restored);
    cluster.write(leader, 10).await;
    sleep(2 * SECOND).await;
    Scene { cluster, leader, laggard, restored, snapshot }
}

#[test]
fn a_restored_machine_does_not_help_a_laggard_to_outvote_a_peer_that_saw_it_later() {
    simulate(async {
        let Scene { mut cluster, leader, laggard, restored, snapshot } = scene().await;
        // The old leader reboots, and is slower than the others to stand for election.
        cluster.kill(leader);
        cluster.network.lock().censor = Some(Box::new(move |from, _, request| {
            (from.0 != leader || !request.starts_with(&PRE_VOTE)).then_some(request)
        }));
        cluster.start(leader).await;
        cluster.move_to(restored, snapshot).await;
        cluster.start(laggard).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.status(laggard).leader, None, "it votes on its old disk");

        cluster.network.lock().censor = None;
        cluster.settle().await;
    });
}

#[test]
fn a_follower_that_saw_a_later_moment_holds_a_restored_machine_at_the_gate() {
    simulate(async {
        let mut cluster = Cluster::started(3).await;
        let leader = cluster.leader().await;
        let [laggard, restored] = cluster.followers().await[..] else { unreachable!() };
        let snapshot = cluster.snapshot_machine(restored);
        cluster.write(leader, 1).await;
        sleep(2 * SECOND).await;
        cluster.kill_process(laggard);
        cluster.write(leader, 10).await;
        cluster.kill_process(leader);

        cluster.move_to(restored, snapshot).await;
        cluster.start(laggard).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.status(restored).gate, Gate::WaitingFor([NodeId(leader)].into()));
        cluster.start(leader).await;
        cluster.settle().await;
    });
}

/// A process that is resumed from a snapshot is past its gate, as this one is.
#[test]
fn a_restored_process_that_is_already_voting_stops_and_then_knows_that_its_disk_is_old() {
    simulate(async {
        let Scene { mut cluster, leader, laggard, restored, snapshot } = scene().await;
        // With this setting, only a disk that is known to be old waits for the third member.
        cluster.config.old_disks = Some(0);
        cluster.isolate(leader);
        cluster.network.lock().censor =
            Some(Box::new(|_, _, request| (!request.starts_with(&PRE_VOTE)).then_some(request)));
        cluster.move_to(restored, snapshot).await;
        cluster.start(laggard).await;
        sleep(10 * SECOND).await;
        assert!(cluster.is_open(restored), "nobody in its reach knows better");

        cluster.heal();
        let fatal = timeout(3 * SECOND, cluster.replica(restored).failed()).await;
        assert!(fatal.expect("it stops").to_string().contains("restored with its memory"));

        cluster.kill_process(restored);
        cluster.isolate(leader);
        cluster.network.lock().censor = None;
        cluster.start(restored).await;
        sleep(10 * SECOND).await;
        assert_eq!(cluster.status(restored).gate, Gate::WaitingFor([NodeId(leader)].into()));
        cluster.heal();
        cluster.settle().await;
    });
}

#[test]
fn a_voter_cannot_stop_another_with_a_moment_that_it_made_up() {
    simulate(async {
        let cluster = Cluster::started(3).await;
        let (incarnation, vote, entry, seal) =
            (1_u32, Some((99_u64, 3_u64)), None::<()>, [7_u8; 16]);
        let observations = (None::<()>, Some((incarnation, vote, entry, seal)));
        let request = postcard::to_extend(&observations, COMPARE.to_vec()).unwrap();
        let answer = cluster.replica(1).handle(NodeId(3), request.into()).await;
        assert_eq!(answer[..2], [1, 0], "the request was understood");
        sleep(3 * SECOND).await;
        assert_eq!(cluster.replica(1).failed().now_or_never(), None);
        cluster.write(1, 1).await;
    });
}

#[test]
fn a_peer_that_does_not_compare_moments_gets_requests_with_nothing_added() {
    simulate(async {
        let cluster = Cluster::new(3, LAN, 0);
        let (pings, mut heard) = tokio::sync::mpsc::unbounded_channel();
        cluster.network.lock().censor = Some(Box::new(move |_, _, request| {
            if request.starts_with(&[1, 12, 0]) {
                _ = pings.send(request.clone());
            }
            Some(if request.starts_with(&COMPARE) { Bytes::from(vec![1, 127]) } else { request })
        }));
        let cluster = cluster.launch().await;
        sleep(3 * SECOND).await;
        cluster.write(1, 10).await;
        let last = std::iter::from_fn(|| heard.try_recv().ok()).last().expect("followers ping");
        // A ping with no ballast, and the incarnations of both ends.
        assert_eq!(last[..], [1, 12, 0, 1, 1]);
    });
}
