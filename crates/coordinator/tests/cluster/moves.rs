//! A member moves to another port and keeps its key, whoever leads and whatever else is amiss.

use std::fs;
use std::process::Command;

use coppice_coordinator::StoppedNode;
use coppice_protocol::Generation;
use coppice_testbed::{Cluster, eventually};

use crate::world::World;

/// Has the members agree to their present cards, and waits until each that `runs` has saved that.
async fn agree_to_cards(cluster: &mut Cluster, size: usize, runs: &[usize]) {
    cluster.change_to(&Vec::from_iter(0..size)).await;
    let serial = cluster.membership().await.present().serial;
    for &node in runs {
        let is_anchored = async || cluster.status(node).await.filter(|it| it.anchor == serial);
        eventually("the anchor to be renewed", is_anchored).await;
    }
}

fn reboot(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    cluster.config(node).watermark = false;
    cluster.restart(node);
}

/// Keeps a copy of a node's data, without its anchor.
async fn back_up(cluster: &mut Cluster, node: usize) {
    cluster.stop(node);
    let data = cluster.config(node).data_dir.clone();
    let mut copy = Command::new("cp");
    assert!(copy.arg("-a").arg(&data).arg(data.with_extension("old")).status().unwrap().success());
    cluster.restart(node);
    cluster.ready().await;
}

fn restore(cluster: &mut Cluster, node: usize) {
    cluster.wipe(node);
    let data = &cluster.config(node).data_dir;
    fs::rename(data.with_extension("old"), data).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_serves_at_its_old_port_after_the_consent_and_then_at_its_new_one() {
    let mut cluster = Cluster::start(3).await;
    let mut world = World::new(&cluster, 2).await;
    world.hire(&cluster, 2).await;
    let leader = cluster.leader().await;
    cluster.give_new_port(leader);
    agree_to_cards(&mut cluster, 3, &[0, 1, 2]).await;
    world.prove().await;

    cluster.stop(leader);
    cluster.restart(leader);
    cluster.ready().await;
    cluster.kill((leader + 1) % 3);
    world.prove().await;
    world.audit(&cluster.client_of(leader)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn workers_follow_their_coordinator_whether_they_ran_during_its_move_or_not() {
    let mut cluster = Cluster::start(2).await;
    let [running, down] = [cluster.add_worker(0).await, cluster.add_worker(0).await];
    let roll = cluster.config(0).data_dir.with_added_extension("anchor.workers");
    let has_both = async || fs::read_to_string(&roll).ok().filter(|it| it.lines().count() == 2);
    eventually("the workers to be on the roll", has_both).await;
    cluster.kill_worker(down);
    cluster.give_new_port(0);
    agree_to_cards(&mut cluster, 2, &[0, 1]).await;
    cluster.stop(0);
    cluster.restart(0);
    cluster.listed(running).await;
    cluster.restart_worker(down);
    cluster.listed(down).await;

    // Off the roll, as after a drain, it is not redirected again.
    let note = cluster.worker_config(down).data_dir.join("summons");
    eventually("the redirect to be saved", async || note.exists().then_some(())).await;
    cluster.kill_worker(down);
    cluster.stop(0);
    fs::remove_file(&roll).unwrap();
    cluster.restart(0);
    cluster.restart_worker(down);
    cluster.listed(down).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_is_not_on_the_roll_learns_of_the_move_from_the_other_members() {
    let mut cluster = Cluster::start(3).await;
    let [running, down] = [cluster.add_worker(0).await, cluster.add_worker(0).await];
    cluster.kill_worker(down);
    cluster.stop(0);
    _ = fs::remove_file(cluster.config(0).data_dir.with_added_extension("anchor.workers"));
    cluster.give_new_port(0);
    agree_to_cards(&mut cluster, 3, &[1, 2]).await;
    cluster.restart(0);
    cluster.restart_worker(down);
    cluster.listed(running).await;
    cluster.listed(down).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_members_may_move_before_the_consent_and_the_other_after_it() {
    let mut cluster = Cluster::start(2).await;
    cluster.stop(0);
    cluster.give_new_port(0);
    cluster.restart(0);
    cluster.ready().await;
    agree_to_cards(&mut cluster, 2, &[0, 1]).await;

    cluster.give_new_port(1);
    agree_to_cards(&mut cluster, 2, &[0, 1]).await;
    reboot(&mut cluster, 1);
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_was_down_while_both_others_moved_finds_them() {
    let mut cluster = Cluster::start(3).await;
    cluster.kill(2);
    for mover in [0, 1] {
        cluster.give_new_port(mover);
        agree_to_cards(&mut cluster, 3, &[0, 1]).await;
        cluster.stop(mover);
        cluster.restart(mover);
        cluster.ready().await;
    }
    cluster.restart(2);
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn mistyped_cards_cost_nothing_though_every_member_reboots() {
    let mut cluster = Cluster::start(2).await;
    let mut proposal = cluster.propose(&[0, 1]).await;
    for node in [0, 1] {
        let true_port = cluster.config(node).peer_listen;
        cluster.give_new_port(node);
        let mistyped = std::mem::replace(&mut cluster.config(node).peer_listen, true_port);
        let card = proposal.members.iter_mut().find(|it| it.peer == true_port.to_string());
        card.unwrap().peer = mistyped.to_string();
    }
    cluster.agree(proposal).await;
    cluster.changed().await;
    (0..2).for_each(|node| reboot(&mut cluster, node));
    cluster.ready().await;
    agree_to_cards(&mut cluster, 2, &[0, 1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cards_with_swapped_ports_cost_nothing_though_every_member_reboots() {
    let mut cluster = Cluster::start(2).await;
    let mut proposal = cluster.propose(&[0, 1]).await;
    for card in &mut proposal.members {
        let public = card.rpc_url.split_off("https://".len());
        card.rpc_url += &std::mem::replace(&mut card.peer, public);
    }
    cluster.agree(proposal).await;
    cluster.changed().await;
    (0..2).for_each(|node| reboot(&mut cluster, node));
    cluster.ready().await;
    let client = cluster.client_of(0);
    client.discover().await.unwrap();
    assert_eq!(client.agreed_membership().await.unwrap().present().serial, 1);
    agree_to_cards(&mut cluster, 2, &[0, 1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_serves_after_a_move_and_so_do_backups_of_all_from_before_it() {
    let mut cluster = Cluster::start(3).await;
    for node in 0..3 {
        back_up(&mut cluster, node).await;
    }
    cluster.stop(0);
    cluster.give_new_port(0);
    cluster.restart(0);
    agree_to_cards(&mut cluster, 3, &[0, 1, 2]).await;

    cluster.wipe(1);
    cluster.restart(1);
    cluster.ready().await;
    (0..3).for_each(|node| restore(&mut cluster, node));
    roll_back(&mut cluster).await;
    (0..3).for_each(|node| cluster.restart(node));
    cluster.ready().await;
}

/// Three stopped nodes go back to the newest of their backups.
async fn roll_back(cluster: &mut Cluster) {
    let mut nodes = Vec::new();
    for node in 0..3 {
        let own = cluster.key(node).address();
        nodes.push(StoppedNode::open(cluster.config(node), own).await.unwrap());
    }
    let origins = nodes.iter().filter_map(|it| it.as_origin().unwrap());
    let newest = origins.reduce(|best, it| if it.0.is_newer_than(&best.0) { it } else { best });
    let (backup, anchor) = newest.unwrap();
    let mut generation = Generation::new(backup, anchor, nodes[0].anchor.latest().serial, 0);
    (0..3).for_each(|node| generation.sign(cluster.key(node)));
    nodes.into_iter().for_each(|node| _ = node.install(&generation, true).unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_reach_a_majority_that_has_yet_to_move_to_its_agreed_ports() {
    let cluster = Cluster::start(3).await;
    let mut world = World::new(&cluster, 2).await;
    world.hire(&cluster, 2).await;
    let mut proposal = cluster.propose(&[0, 1, 2]).await;
    let stayer = cluster.propose(&[2]).await;
    // Nothing listens at these ports.
    for (mover, port) in
        proposal.members.iter_mut().filter(|it| !stayer.includes(it.address)).zip(1..)
    {
        mover.rpc_url = format!("https://127.0.0.1:{port}");
    }
    cluster.agree(proposal).await;
    let is_anchored = async || cluster.status(2).await.filter(|it| it.anchor == 1);
    eventually("the anchor to be renewed", is_anchored).await;

    let client = cluster.client_of(2);
    client.discover().await.unwrap();
    assert_eq!(client.agreed_membership().await.unwrap().present().serial, 1);
    world.prove().await;
}
