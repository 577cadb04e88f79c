//! A leader keeps one command out of the log, and is sound in all else.

use bytes::Bytes;
use coppice_consensus::{NodeId, Unavailable};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::journal::command;
use crate::harness::{Cluster, LAN, SECOND, WAN, simulate};

const VICTIM: u64 = u64::from_le_bytes(*b"unwanted");

async fn busy(size: u64, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(size, if seed.is_multiple_of(2) { LAN } else { WAN }, seed);
    cluster.load_every = Some(SECOND / 5);
    cluster.launch().await
}

/// What the `callers` propose to `leader` is altered or lost, if it holds the victim.
fn censor(cluster: &Cluster, leader: u64, callers: Vec<u64>, alters: bool) {
    const PROPOSE: u8 = 2;
    cluster.network.lock().censor = Some(Box::new(move |NodeId(from), NodeId(to), request| {
        let is_watched = to == leader && callers.contains(&from) && request[1] == PROPOSE;
        let place = request.windows(8).position(|bytes| bytes == VICTIM.to_le_bytes());
        let Some(place) = place.filter(|_| is_watched) else { return Some(request) };
        let mut altered = request.to_vec();
        altered[place] ^= 1;
        alters.then(|| Bytes::from(altered))
    }));
}

fn is_logged(cluster: &Cluster, node: u64) -> bool {
    cluster.running[&node].journal.numbers.lock().contains(&VICTIM)
}

#[test]
fn a_leader_that_alters_or_drops_one_command_is_replaced_though_only_one_node_is_sent_it() {
    for (size, alters, seed) in [(3, true, 0), (3, false, 1), (5, true, 3), (5, false, 2)] {
        simulate(async {
            let cluster = busy(size, seed).await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            censor(&cluster, leader, followers.clone(), alters);
            let (gateway, start) = (followers[0], Instant::now());
            while !is_logged(&cluster, gateway) {
                assert!(start.elapsed() < 25 * SECOND, "node {leader} still censors");
                let answer = cluster.replica(gateway).propose(command(VICTIM)).await;
                assert!(answer.is_err() || is_logged(&cluster, gateway), "a false answer");
                sleep(SECOND).await;
            }
            assert_ne!(cluster.leader().await, leader);
            cluster.settle().await;
        });
    }
}

/// A call times out after 5 s, and a trial takes 3 s. One after the other, they would take 8 s.
#[test]
fn a_leader_that_drops_every_follower_s_short_command_is_tried_before_the_calls_time_out() {
    simulate(async {
        let cluster = busy(5, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        censor(&cluster, leader, followers.clone(), false);
        let propose = async |id: &u64| cluster.replica(*id).propose(command(VICTIM)).await;
        let start = Instant::now();
        join_all(followers.iter().map(propose)).await;
        sleep_until(start + 7 * SECOND).await;
        assert_ne!(cluster.leader().await, leader);
    });
}

#[test]
fn a_censor_is_replaced_though_it_also_refuses_what_a_trial_asks_of_it() {
    const BARRIER: u8 = 1;
    const PING: u8 = 12;
    for (size, refused) in [(3, BARRIER), (5, PING)] {
        simulate(async {
            let cluster = busy(size, 0).await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            censor(&cluster, leader, followers.clone(), false);
            let mut drop_victim = cluster.network.lock().censor.take().unwrap();
            cluster.network.lock().censor = Some(Box::new(move |from, to, request| {
                let is_ordinary_ping = request[1] == PING && request.len() < 16;
                let is_refused = to == NodeId(leader) && request[1] == refused && !is_ordinary_ping;
                drop_victim(from, to, request).filter(|_| !is_refused)
            }));
            let (gateway, start) = (followers[0], Instant::now());
            while cluster.replica(gateway).propose(command(VICTIM)).await.is_err() {
                assert!(start.elapsed() < 45 * SECOND, "node {leader} still censors");
                sleep(SECOND).await;
            }
        });
    }
}

#[test]
fn a_leader_that_logs_what_is_relayed_stays_whatever_a_minority_has_found() {
    simulate(async {
        let cluster = busy(5, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        let term = cluster.status(leader).term;
        censor(&cluster, leader, followers[..2].into(), true);
        let answer = cluster.replica(followers[0]).propose(command(VICTIM)).await;
        assert_eq!(answer, Err(Unavailable::Altered));
        sleep(10 * SECOND).await;
        assert!(is_logged(&cluster, leader));
        assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
    });
}

#[test]
fn a_leader_that_takes_no_long_message_in_time_is_not_taken_for_a_censor() {
    simulate(async {
        let cluster = busy(3, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        let term = cluster.status(leader).term;
        let narrow = |_, _, request: Bytes| (request.len() < 50_000).then_some(request);
        cluster.network.lock().censor = Some(Box::new(narrow));
        for follower in followers.repeat(3) {
            let answer = cluster.replica(follower).propose(vec![7; 100_000].into()).await;
            assert_eq!(answer, Err(Unavailable::TimedOut));
        }
        assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
    });
}

#[test]
fn a_former_censor_leads_again_if_nobody_else_can() {
    simulate(async {
        let mut cluster = busy(3, 0).await;
        let (censor_id, followers) = (cluster.leader().await, cluster.followers().await);
        censor(&cluster, censor_id, followers.clone(), true);
        while !is_logged(&cluster, followers[0]) {
            _ = cluster.replica(followers[0]).propose(command(VICTIM)).await;
            sleep(SECOND).await;
        }
        cluster.network.lock().censor = None;
        let successor = cluster.leader().await;
        let laggard = *followers.iter().find(|id| **id != successor).unwrap();
        cluster.isolate(laggard);
        cluster.write(successor, 1).await;
        cluster.kill(successor);
        cluster.heal();

        let start = Instant::now();
        while cluster.replica(laggard).propose(command(1)).await.is_err() {
            assert!(start.elapsed() < 8 * SECOND, "a sound majority has no leader");
            sleep(SECOND / 10).await;
        }
    });
}

#[test]
fn a_censor_is_replaced_by_nodes_that_heard_from_it_before_they_knew_the_members() {
    simulate(async {
        let mut cluster = busy(3, 1).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        for &follower in &followers {
            cluster.wipe(follower);
            cluster.start(follower).await;
            cluster.settle().await;
        }
        assert_eq!(cluster.leader().await, leader);
        censor(&cluster, leader, followers.clone(), true);
        let start = Instant::now();
        while !is_logged(&cluster, followers[0]) {
            assert!(start.elapsed() < 25 * SECOND, "node {leader} still censors");
            _ = cluster.replica(followers[0]).propose(command(VICTIM)).await;
            sleep(SECOND).await;
        }
    });
}

fn long_command(number: u64, length: usize) -> Bytes {
    let mut long = command(number).to_vec();
    long.resize(length, 0xc0);
    long.into()
}

#[test]
fn a_censor_of_a_long_command_is_replaced_though_it_refuses_every_check_on_it() {
    const BARRIER: u8 = 1;
    const PING: u8 = 12;
    for (size, length, longest_ping) in [(3, 20_000, 16), (5, 500_000, 16), (3, 100_000, 40_000)] {
        simulate(async {
            let cluster = busy(size, 0).await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            censor(&cluster, leader, followers.clone(), false);
            let mut drop_victim = cluster.network.lock().censor.take().unwrap();
            cluster.network.lock().censor = Some(Box::new(move |from, to, request| {
                let is_check =
                    request[1] == BARRIER || request[1] == PING && request.len() >= longest_ping;
                drop_victim(from, to, request).filter(|_| to != NodeId(leader) || !is_check)
            }));
            let (gateway, start) = (followers[0], Instant::now());
            while cluster.replica(gateway).propose(long_command(VICTIM, length)).await.is_err() {
                assert!(start.elapsed() < 60 * SECOND, "node {leader} still censors");
                sleep(SECOND).await;
            }
        });
    }
}

/// Long commands come many times faster than the leader's link can carry them. They time out while
/// short ones overtake them, and while every other link is idle, which is just how censorship looks.
#[test]
fn a_leader_whose_link_is_saturated_stays() {
    for (size, rate, length) in [(3, 100_000, 20_000), (5, 400_000, 60_000), (5, 1 << 20, 300_000)]
    {
        simulate(async {
            let cluster = busy(size, size).await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            let term = cluster.status(leader).term;
            cluster.network.lock().bytes_per_second = Some(rate);
            let callers = followers.iter().cycle().take(48).zip(0..).map(|(&follower, place)| {
                let replica = cluster.replica(follower);
                async move {
                    sleep(SECOND / 10 * place).await;
                    let (start, mut timeouts) = (Instant::now(), 0);
                    while start.elapsed() < 90 * SECOND {
                        let answer = replica.propose(long_command(VICTIM, length)).await;
                        timeouts += usize::from(answer == Err(Unavailable::TimedOut));
                    }
                    timeouts
                }
            });
            let timeouts: usize = join_all(callers).await.into_iter().sum();
            assert!(timeouts > 100, "only {timeouts} commands timed out");
            assert_eq!((cluster.leader().await, cluster.status(leader).term), (leader, term));
        });
    }
}

#[test]
fn a_censor_is_replaced_in_the_end_though_it_makes_its_own_link_seem_too_slow_for_the_command() {
    for (size, rate, length) in [(3, 20_000, 500_000), (5, 20_000, 500_000)] {
        simulate(async {
            let cluster = busy(size, 0).await;
            let (leader, followers) = (cluster.leader().await, cluster.followers().await);
            censor(&cluster, leader, followers.clone(), false);
            cluster.network.lock().bytes_per_second = Some(rate);
            cluster.network.lock().narrow_node = Some(NodeId(leader));
            let (gateway, start) = (followers[0], Instant::now());
            while cluster.replica(gateway).propose(long_command(VICTIM, length)).await.is_err() {
                assert!(start.elapsed() < 300 * SECOND, "node {leader} still censors");
                sleep(SECOND).await;
            }
        });
    }
}

// Known issue: a limit, since no link here can carry the command in time, so no other leader would log it either.
#[test]
#[should_panic(expected = "still censors")]
fn a_censor_is_replaced_though_its_link_seems_too_slow_for_the_command() {
    simulate(async {
        let cluster = busy(3, 0).await;
        let (leader, followers) = (cluster.leader().await, cluster.followers().await);
        censor(&cluster, leader, followers.clone(), false);
        cluster.network.lock().bytes_per_second = Some(20_000);
        for _ in 0..20 {
            _ = cluster.replica(followers[0]).propose(long_command(VICTIM, 500_000)).await;
        }
        assert_ne!(cluster.leader().await, leader, "node {leader} still censors");
    });
}
