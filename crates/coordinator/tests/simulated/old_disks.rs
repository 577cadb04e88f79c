//! A disk from before a change of members, beside a trust anchor from after it.

use std::time::Duration;

use coppice_market::{Instruction, Order};
use coppice_protocol::Key;
use coppice_testbed::{FUNDS, eventually};
use tokio::time::sleep;

use crate::network::Manner;
use crate::stage::{Stage, member};

#[tokio::test(start_paused = true)]
async fn a_disk_from_the_time_of_one_member_does_not_become_a_network_of_its_own() {
    // The node also stops trusting its anchor once it is cut off, which it notices once a second.
    for moment in [8_000, 8_300, 8_600] {
        restore_and_cut_off(Duration::from_millis(moment)).await;
    }
}

async fn restore_and_cut_off(moment: Duration) {
    let mut stage = Stage::released(1).await;
    let backup = stage.back_up(0);
    for newcomer in 1..4 {
        stage.start(newcomer).await;
    }
    stage.agree_by(&[0], &[0, 1, 2, 3]).await;
    let all_anchored = async || stage.nodes.iter().all(|it| it.status().anchor == 1).then_some(());
    eventually("every anchor to be renewed", all_anchored).await;
    let payee = Key::from_seed(b"payee");
    let order = stage.sign(&payee, Order { nonce: 0, id: None, instruction: Instruction::Faucet });
    eventually("a payment", async || stage.nodes[1].writes.send(order.clone()).await.ok()).await;

    // Two others confirm its anchor, but are too few to lead. Then it hears nobody.
    stage.behave(3, Manner::CutOff);
    stage.swap_disks(0, Some(backup)).await;
    sleep(moment).await;
    stage.behave(0, Manner::CutOff);
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(stage.nodes[0].status().leader, None, "it leads itself");
    }

    (0..4).for_each(|node| stage.behave(node, Manner::Sound));
    let read = async || stage.nodes[0].reads.account(payee.address()).await.ok();
    assert_eq!(eventually("it to serve", read).await.balance, FUNDS);
}

#[tokio::test(start_paused = true)]
async fn after_every_disk_is_restored_from_before_a_change_another_change_renews_the_anchors() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = [0, 1].map(|node| stage.back_up(node));
    let all_anchored_at = async |stage: &Stage, members: [usize; 3]| {
        let present = |node: usize| stage.anchors[node].saved().present().addresses();
        let is_so = async || {
            members
                .iter()
                .all(|it| present(*it) == members.map(|it| member(it).address).into())
                .then_some(())
        };
        eventually("every anchor to be renewed", is_so).await;
    };
    stage.start(3).await;
    stage.agree_by(&[0, 1], &[0, 1, 3]).await;
    all_anchored_at(&stage, [0, 1, 3]).await;

    for node in 0..4 {
        stage.nodes[node].stop().await;
        stage.behave(node, Manner::CutOff);
    }
    for (node, backup) in backups.into_iter().enumerate() {
        stage.swap_disks(node, Some(backup)).await;
    }
    let serial = stage.roll_back_on(&[0, 1]).await;
    stage.until_anchored_at(serial, &[0, 1]).await;
    eventually("it to serve", async || stage.nodes[0].reads.market().await.ok()).await;
    stage.start(4).await;
    stage.agree_by(&[0, 1], &[0, 1, 4]).await;
    stage.follow_rollback(4).await;
    all_anchored_at(&stage, [0, 1, 4]).await;

    stage.swap_disks(0, None).await;
    eventually("the wiped node to serve", async || stage.nodes[0].reads.market().await.ok()).await;
}
