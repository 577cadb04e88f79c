//! A disk from before a change of members, beside a trust anchor from after it.

use std::time::Duration;

use coppice_market::{Instruction, Order};
use coppice_protocol::Key;
use coppice_testbed::{FUNDS, eventually};
use tokio::time::sleep;

use crate::network::Manner;
use crate::stage::Stage;

#[tokio::test(start_paused = true)]
async fn a_disk_from_the_time_of_one_member_does_not_become_a_network_of_its_own() {
    // The node also stops trusting its anchor once it is cut off, which it notices once a second.
    for moment in [8_000, 8_300, 8_600] {
        restore_and_cut_off(Duration::from_millis(moment)).await;
    }
}

async fn restore_and_cut_off(moment: Duration) {
    let mut stage = Stage::new(1, 0, |_| {}).await;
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
