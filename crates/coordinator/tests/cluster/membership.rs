//! Coordinators join and leave while batches are being proved.

use std::time::Duration;

use coppice_market::{Proposal, Stage, VERSION};
use coppice_testbed::{Builder, Cluster, eventually};

use crate::world::World;

/// A cluster that has a past: its first batch is pruned, and the start of its log is gone.
async fn established(size: usize) -> (Cluster, World) {
    establish(Cluster::builder(size)).await
}

async fn establish(builder: Builder) -> (Cluster, World) {
    let builder = builder.config(|config| {
        (config.retention, config.snapshot_after_bytes) = (Duration::ZERO, 50_000);
        // So that every restart needs the members' answers, as after a reboot.
        config.watermark = false;
    });
    let cluster = builder.start().await;
    let mut world = World::new(&cluster, 3).await;
    world.hire(&cluster, 2).await;
    world.prove().await;
    (cluster, world)
}

fn start_newcomer(cluster: &mut Cluster) -> usize {
    let newcomer = cluster.recruit();
    cluster.restart(newcomer);
    newcomer
}

/// Waits for the joint stage of a change that adds node 3. Gives nothing if the change ended between two looks.
async fn reaches_joint(cluster: &Cluster) -> Option<()> {
    let probe =
        async || Some(cluster.membership().await.stage()).filter(|it| *it != Some(Stage::Learning));
    let stage = eventually("the change to be joint", probe).await;
    let is_complete =
        async || cluster.membership().await.present().includes(cluster.key(3).address());
    assert!(stage.is_some() || is_complete().await, "the agreed change was lost");
    stage.map(drop)
}

/// The joint stage is short. A `scene` that misses it has struck no fault there, and so does not count.
async fn until_staged(scene: impl AsyncFn() -> Option<()>) {
    for _ in 0..5 {
        if scene().await.is_some() {
            return;
        }
    }
    panic!("the joint stage was never seen");
}

#[tokio::test(flavor = "multi_thread")]
async fn three_grow_to_five_which_outlive_two_founders() {
    let (mut cluster, mut world) = established(3).await;
    world
        .keeps_proving(async {
            let newcomers = [start_newcomer(&mut cluster), start_newcomer(&mut cluster)];
            cluster.change_to(&[0, 1, 2, newcomers[0], newcomers[1]]).await;
            cluster.wipe(0);
            cluster.wipe(1);
        })
        .await;
    world.audit(&cluster.client_of(4)).await;
}

/// Two newcomers join the `stayers` while node 2 is down. It comes back when the other founders are gone.
async fn add_two_without_a_founder(mut cluster: Cluster, stayers: &[usize]) {
    cluster.kill(2);
    let newcomers = [start_newcomer(&mut cluster), start_newcomer(&mut cluster)];
    cluster.agree(cluster.propose(&[stayers, &[2], &newcomers].concat()).await).await;
    let has_ended = async || cluster.membership().await.transition.is_none().then_some(());
    eventually("the change of members", has_ended).await;
    for node in newcomers {
        let is_anchored = async || cluster.status(node).await.filter(|it| it.anchor == 1);
        eventually("the anchor to be renewed", is_anchored).await;
    }
    (0..2).for_each(|founder| cluster.kill(founder));
    cluster.restart(2);
    let serves = async || cluster.status(2).await.filter(|it| it.ready);
    eventually("the laggard and the newcomers to serve", serves).await;
}

/// With the default genesis file, three grow no further than to four without a member.
#[tokio::test(flavor = "multi_thread")]
async fn newcomers_introduce_themselves_to_a_member_that_missed_their_addition() {
    add_two_without_a_founder(Cluster::start(3).await, &[1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn newcomers_introduce_themselves_to_a_member_that_missed_a_growth_to_five() {
    let cluster = Cluster::builder(3).genesis(|it| it.old_disks = Some(1)).start().await;
    add_two_without_a_founder(cluster, &[0, 1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn five_shrink_to_three_of_which_the_last_to_stay_has_everything() {
    let (mut cluster, mut world) = established(5).await;
    world
        .keeps_proving(async {
            cluster.change_to(&[2, 3, 4]).await;
            let newcomers = [start_newcomer(&mut cluster), start_newcomer(&mut cluster)];
            cluster.change_to(&[4, newcomers[0], newcomers[1]]).await;
        })
        .await;
    world.audit(&cluster.client_of(4)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_is_replaced() {
    let (mut cluster, mut world) = established(3).await;
    world
        .keeps_proving(async {
            let (leader, newcomer) = (cluster.leader().await, start_newcomer(&mut cluster));
            cluster.change_to(&[(leader + 1) % 3, (leader + 2) % 3, newcomer]).await;
        })
        .await;
    world.audit(&cluster.client_of(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_node_is_replaced_and_stops_again_if_it_ever_comes_back() {
    let (mut cluster, mut world) = established(3).await;
    world
        .keeps_proving(async {
            cluster.kill(0);
            let newcomer = start_newcomer(&mut cluster);
            cluster.change_to(&[1, 2, newcomer]).await;

            cluster.restart(0);
            assert!(cluster.ended(0).await.to_string().contains("has been removed"));
            cluster.kill(1);
        })
        .await;
    world.audit(&cluster.client_of(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn survivors_that_trust_their_disks_replace_a_lost_node_and_need_trust_no_more() {
    let (mut cluster, mut world) = established(3).await;
    cluster.wipe(0);
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    for node in [1, 2] {
        cluster.config(node).trust_disk = true;
        cluster.restart(node);
    }
    let newcomer = start_newcomer(&mut cluster);
    cluster.change_to(&[1, 2, newcomer]).await;
    // It stops only once consensus has dropped it, which is what the restart below depends on.
    cluster.restart(0);
    cluster.ended(0).await;

    (1..4).for_each(|node| cluster.kill(node));
    for node in 1..4 {
        cluster.config(node).trust_disk = false;
        cluster.restart(node);
    }
    world.prove().await;
    world.audit(&cluster.client_of(newcomer)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_founder_is_replaced_and_neither_history_nor_the_clients_are_lost() {
    let (mut cluster, mut world) = established(3).await;
    world
        .keeps_proving(async {
            for founder in 0..3 {
                start_newcomer(&mut cluster);
                cluster.change_to(&[founder + 1, founder + 2, founder + 3]).await;
            }
        })
        .await;

    // Each of them starts from a genesis file that names nobody who is left.
    cluster.kill(3);
    cluster.kill(4);
    cluster.wipe(5);
    (3..6).for_each(|node| cluster.restart(node));
    world.prove().await;
    world.audit(&cluster.client_of(5)).await;
    assert_eq!(cluster.membership().await.eras.len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_waits_until_those_who_stay_have_what_only_the_leavers_held() {
    let (mut cluster, mut world) = established(3).await;
    world.dismiss().await;
    cluster.wipe(2);
    world.submit().await;

    let stayers = [2, cluster.recruit(), cluster.recruit()];
    cluster.agree(cluster.propose(&stayers).await).await;
    world.submit().await;
    assert_eq!(cluster.membership().await.stage(), Some(Stage::Learning));

    stayers.iter().for_each(|node| cluster.restart(*node));
    cluster.changed().await;
    world.hire(&cluster, 2).await;
    world.audit(&cluster.client_of(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn newcomers_that_never_come_stop_neither_a_lone_node_nor_its_restart() {
    let (mut cluster, mut world) = establish(Cluster::builder(1).released()).await;
    let absent = [cluster.recruit(), cluster.recruit()];
    cluster.agree(cluster.propose(&[0, absent[0], absent[1]]).await).await;
    world.prove().await;
    cluster.kill(0);
    // With no watermark it needs this, unless the test's volume is one that a seal can name.
    coppice_coordinator::stamp_anchor(cluster.config(0)).unwrap();
    cluster.restart(0);
    world.prove().await;

    cluster.change_to(&[0]).await;
    world.audit(&cluster.client_of(0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_survives_the_crash_of_every_node_at_each_stage() {
    until_staged(crash_at_each_stage).await;
}

async fn crash_at_each_stage() -> Option<()> {
    let (mut cluster, mut world) = established(3).await;
    let crash = |cluster: &mut Cluster| {
        (0..5).for_each(|node| cluster.kill(node));
        (0..5).for_each(|node| cluster.restart(node));
    };
    let newcomers = [start_newcomer(&mut cluster), start_newcomer(&mut cluster)];
    world.submit().await;
    cluster.agree(cluster.propose(&[2, newcomers[0], newcomers[1]]).await).await;
    crash(&mut cluster);

    world.submit().await;
    let staged = reaches_joint(&cluster).await.map(|()| crash(&mut cluster));

    world.submit().await;
    cluster.changed().await;
    world.audit(&cluster.client_of(4)).await;
    staged
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_goes_through_though_a_newcomer_dies_for_good_half_way() {
    until_staged(lose_a_newcomer_half_way).await;
}

async fn lose_a_newcomer_half_way() -> Option<()> {
    let (mut cluster, mut world) = established(3).await;
    world
        .keeps_proving(async {
            let newcomer = start_newcomer(&mut cluster);
            cluster.agree(cluster.propose(&[1, 2, newcomer]).await).await;
            reaches_joint(&cluster).await?;
            cluster.wipe(newcomer);
            cluster.changed().await;
            Some(())
        })
        .await?;
    world.audit(&cluster.client_of(1)).await;
    Some(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_slept_through_a_change_follows_members_it_never_knew() {
    let (mut cluster, mut world) = established(3).await;
    cluster.kill(2);
    let newcomers = [start_newcomer(&mut cluster), start_newcomer(&mut cluster)];
    cluster.agree(cluster.propose(&[1, 2, newcomers[0], newcomers[1]]).await).await;
    // The leaver would wait for the sleeper, so it is switched off by hand.
    let sleeper = [cluster.key(2).address()].into();
    let is_all_but_done = async || (cluster.membership().await.awaited() == sleeper).then_some(());
    eventually("the others to renew their anchors", is_all_but_done).await;
    cluster.kill(0);
    cluster.restart(2);
    cluster.whole(2).await;
    cluster.kill(1);
    world.prove().await;
    world.audit(&cluster.client_of(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_stops_at_rules_that_it_does_not_know_and_stays_stopped() {
    let mut cluster = Cluster::start(1).await;
    let upgrade = Proposal { version: VERSION + 1, ..cluster.propose(&[0]).await };
    let complaint = format!("version {} of the rules", upgrade.version);
    // The node may stop before it has answered the consent that stops it.
    let port = cluster.config(0).listen;
    let is_gone = async || tokio::net::TcpStream::connect(port).await.err().map(drop);
    let agree = async {
        cluster.agree(upgrade).await;
        std::future::pending().await
    };
    tokio::select! {
        () = agree => {}
        () = eventually("the node to go", is_gone) => {}
    }
    assert!(cluster.ended(0).await.to_string().contains(&complaint));

    cluster.restart(0);
    assert!(cluster.ended(0).await.to_string().contains(&complaint));
}
