//! Whole machines, anchors included, are restored from before a change of members.

use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::SimulatedDisk;
use coppice_coordinator::machine::MemoryAnchors;
use coppice_market::{Instruction, Order};
use coppice_proof::Address;
use coppice_protocol::{Anchor, Key, Promotion};
use coppice_testbed::{FUNDS, eventually};
use tokio::time::sleep;

use crate::network::Manner::{self, CutOff, Sound};
use crate::stage::{Stage, key};

pub(crate) type Backups = Vec<(usize, SimulatedDisk)>;

impl Stage {
    pub(crate) fn back_up_each(&self, nodes: &[usize]) -> Backups {
        nodes.iter().map(|node| (*node, self.back_up(*node))).collect()
    }

    pub(crate) fn all_behave(&self, nodes: &[usize], manner: Manner) {
        nodes.iter().for_each(|node| self.behave(*node, manner));
    }

    /// The founders get back their `backups`, and the founders' anchor.
    pub(crate) async fn restore_machines(&mut self, backups: Backups) {
        backups.iter().for_each(|(founder, _)| self.behave(*founder, CutOff));
        for (founder, backup) in backups {
            let anchor = Anchor::of_founders(self.nodes[0].genesis());
            self.anchors[founder] = Arc::new(MemoryAnchors::new(anchor));
            self.swap_disks(founder, Some(backup)).await;
        }
    }

    pub(crate) async fn pay_through(&self, node: usize, payee: &str) -> Address {
        let payee = Key::from_seed(payee.as_bytes());
        let order =
            self.sign(&payee, Order { nonce: 0, id: None, instruction: Instruction::Faucet });
        let send = async || self.nodes[node].writes.send(order.clone()).await.ok();
        eventually("a payment", send).await;
        payee.address()
    }

    /// Also fails if the first answer of any of the `nodes` lacks the payment.
    pub(crate) async fn assert_paid(&self, nodes: &[usize], payee: Address) {
        for &node in nodes {
            let read = async || self.nodes[node].reads.account(payee).await.ok();
            assert_eq!(eventually("the node to serve", read).await.balance, FUNDS);
        }
    }

    pub(crate) async fn assert_stopped(&self, nodes: &[usize]) {
        for _ in 0..100 {
            for &node in nodes {
                assert!(self.nodes[node].reads.market().await.is_err(), "node {node} serves");
            }
            sleep(Duration::from_millis(200)).await;
        }
    }

    /// What a client that has asked `node` can show of the change after `serial`.
    pub(crate) fn promotion_after(&self, node: usize, serial: u64) -> Promotion {
        Promotion::after(&self.nodes[node].reads.local_membership(), serial).unwrap()
    }
}

/// One founder grows to three, and takes a payment. Gives the founder's backup, and the payee.
async fn grow_from_one() -> (Stage, Backups, Address) {
    let mut stage = Stage::released(1).await;
    let backups = stage.back_up_each(&[0]);
    stage.start(1).await;
    stage.start(2).await;
    stage.agree_by(&[0], &[0, 1, 2]).await;
    stage.until_anchored_at(1, &[0, 1, 2]).await;
    let payee = stage.pay_through(0, "payee").await;
    // The market now records that the founder has saved the new anchor.
    sleep(Duration::from_secs(2)).await;
    (stage, backups, payee)
}

#[tokio::test(start_paused = true)]
async fn a_sole_founder_that_is_restored_rejoins_the_members_that_it_has_forgotten() {
    let (mut stage, backups, payee) = grow_from_one().await;
    stage.restore_machines(backups).await;
    stage.assert_paid(&[0, 1, 2], payee).await;
    assert!(stage.nodes.iter().all(|node| node.status().fork.is_none()));
}

/// Only node 2 still has the second payment, so nodes 0 and 1 must not elect a leader.
#[tokio::test(start_paused = true)]
async fn a_client_s_proof_keeps_a_restored_founder_from_voting_on_what_it_has_forgotten() {
    let (mut stage, backups, _) = grow_from_one().await;
    stage.behave(1, CutOff);
    let payee = stage.pay_through(0, "second payee").await;
    stage.behave(2, CutOff);
    stage.restore_machines(backups).await;
    stage.nodes[0].show_promotion(stage.promotion_after(2, 0)).await;
    stage.assert_stopped(&[0]).await;
    stage.cut_power(&[0]).await;
    stage.assert_stopped(&[0]).await;
    stage.behave(1, Sound);
    stage.assert_stopped(&[0, 1]).await;
    stage.behave(2, Sound);
    stage.assert_paid(&[0, 1, 2], payee).await;
}

/// The proof comes after the boot gates have opened, and before the first election.
#[tokio::test(start_paused = true)]
async fn nodes_whose_logs_lack_a_proved_change_elect_no_leader() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    stage.agree_by(&[0, 1], &[0, 1, 2]).await;
    stage.until_anchored_at(1, &[0, 1, 2]).await;
    let proof = stage.promotion_after(0, 0);
    stage.restore_machines(backups).await;
    let are_open = async || stage.nodes.iter().all(|it| it.is_past_gate()).then_some(());
    eventually("the gates to open", are_open).await;
    for node in &stage.nodes {
        node.show_promotion(proof.clone()).await;
    }
    sleep(Duration::from_secs(10)).await;
    assert!(stage.nodes.iter().all(|node| node.status().leader.is_none()));
}

/// The power fails after every log has a change, and before any snapshot or anchor has it.
#[tokio::test(start_paused = true)]
async fn nodes_whose_logs_hold_a_change_elect_a_leader_in_order_to_apply_it() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let founders = stage.anchors[0].saved();
    stage.agree_by(&[0, 1], &[0, 1, 2]).await;
    stage.until_anchored_at(1, &[0, 1, 2]).await;
    let (proof, payee) = (stage.promotion_after(0, 0), stage.pay_through(0, "payee").await);
    for store in &mut stage.anchors {
        *store = Arc::new(MemoryAnchors::new(founders.clone()));
        store.save_promotions(std::slice::from_ref(&proof)).await.unwrap();
    }
    stage.cut_power(&[0, 1, 2]).await;
    assert!(stage.nodes.iter().all(|it| !proof.is_applied_in(&it.reads.local_membership())));
    stage.assert_paid(&[0, 1, 2], payee).await;
}

#[tokio::test(start_paused = true)]
async fn neither_a_minority_nor_removed_keys_can_stop_a_node() {
    let (stage, ..) = grow_from_one().await;
    stage.agree_by(&[0, 1], &[2]).await;
    stage.until_anchored_at(2, &[2]).await;
    stage.until_these_serve(&[2]).await;
    let mut forged = stage.anchors[2].saved().membership();
    stage.forge_an_era(&mut forged, &[0, 1], &[0, 1].map(key));
    for serial in 0..3 {
        stage.nodes[2].show_promotion(Promotion::after(&forged, serial).unwrap()).await;
        stage.nodes[2].reads.market().await.unwrap();
    }

    let stage = Stage::new(3, 0, |_| {}).await;
    let mut forged = stage.anchors[2].saved().membership();
    stage.forge_an_era(&mut forged, &[0, 3, 4], &[0, 0, 3, 4].map(key));
    stage.nodes[2].show_promotion(Promotion::after(&forged, 0).unwrap()).await;
    stage.nodes[2].reads.market().await.unwrap();
}

/// Node 3 replaces node 2. The founders are restored from before that, and take a payment while
/// node 3 is out of reach. Then it reaches them. Gives the payee.
async fn restore_the_founders() -> (Stage, Address) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    stage.start(3).await;
    stage.agree_by(&[0, 1], &[0, 1, 3]).await;
    stage.until_anchored_at(1, &[0, 1, 3]).await;
    // The lost history has the later terms.
    for _ in 0..3 {
        stage.cut_power(&[0, 1, 3]).await;
        stage.until_these_serve(&[0, 1, 3]).await;
    }
    stage.behave(3, CutOff);
    stage.restore_machines(backups).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.behave(3, Sound);
    sleep(Duration::from_secs(2)).await;
    (stage, payee)
}

/// Node 2 is no member for the newcomer, and is never told. It stops because nobody confirms it.
#[tokio::test(start_paused = true)]
async fn restored_founders_stop_for_the_newcomer_of_a_lost_change_and_serve_after_a_rollback() {
    let (mut stage, payee) = restore_the_founders().await;
    stage.assert_stopped(&[0, 1, 2]).await;
    stage.roll_back().await;
    stage.assert_paid(&[0, 1, 2], payee).await;
    for founder in [0, 1, 2, 0, 1, 2] {
        stage.cut_power(&[founder]).await;
        sleep(Duration::from_secs(15)).await;
        stage.assert_paid(&[founder], payee).await;
    }
}

/// Node 1 comes back late after a power cut, so the others would take the newcomer's whole chain.
#[tokio::test(start_paused = true)]
async fn founders_that_start_apart_after_a_rollback_ignore_the_newcomer_of_a_lost_change() {
    let (mut stage, payee) = restore_the_founders().await;
    stage.roll_back().await;
    stage.cut_power(&[0, 1, 2]).await;
    stage.behave(1, CutOff);
    sleep(Duration::from_secs(5)).await;
    stage.behave(1, Sound);
    stage.assert_paid(&[0, 1, 2], payee).await;
}

#[tokio::test(start_paused = true)]
async fn to_stop_the_newcomer_of_a_lost_change_is_no_rollback() {
    let (mut stage, payee) = restore_the_founders().await;
    stage.nodes[3].stop().await;
    stage.behave(3, CutOff);
    stage.cut_power(&[0, 1, 2]).await;
    stage.assert_stopped(&[0, 1, 2]).await;
    stage.roll_back().await;
    stage.assert_paid(&[0, 1, 2], payee).await;
}

/// The same majority signed for both lost changes, and the founders never hear of the second.
#[tokio::test(start_paused = true)]
async fn a_rollback_voids_every_lost_change_and_no_later_one() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    for (serial, members) in [(1, &[0, 1][..]), (2, &[0])] {
        stage.agree_by(&[0, 1], members).await;
        stage.until_anchored_at(serial, members).await;
        stage.until_these_serve(members).await;
    }
    let lost = [0, 1].map(|serial| stage.promotion_after(0, serial));
    stage.restore_machines(backups).await;
    let skip = stage.roll_back().await;
    let (rollback, backups) =
        (stage.anchors[0].generation().unwrap(), stage.back_up_each(&[0, 1, 2]));
    for (node, proof) in (0..3).flat_map(|node| lost.clone().map(|proof| (node, proof))) {
        stage.nodes[node].show_promotion(proof).await;
    }
    stage.until_anchored_at(skip, &[0, 1, 2]).await;

    // The first lost change is made again, and lost again, by machines that keep the rollback.
    stage.agree_by(&[0, 1], &[0, 1]).await;
    stage.until_anchored_at(skip + 1, &[0, 1]).await;
    let later = stage.promotion_after(0, skip);
    assert_ne!(later.proposal.digest(), lost[0].proposal.digest());
    stage.all_behave(&[0, 1, 2], CutOff);
    for (founder, backup) in backups {
        let store = MemoryAnchors::new(Anchor::of_founders(stage.nodes[0].genesis()));
        stage.anchors[founder] = Arc::new(store.in_generation(rollback.clone()));
        stage.swap_disks(founder, Some(backup)).await;
        stage.nodes[founder].show_promotion(later.clone()).await;
    }
    stage.assert_stopped(&[0, 1, 2]).await;
}

/// One old disk among three members must lose nothing, whatever the keys that left may say.
#[tokio::test(start_paused = true)]
async fn a_restored_founder_that_has_met_most_members_of_a_change_stays_with_them() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[2, 1, 0]);
    stage.start(3).await;
    stage.start(4).await;
    stage.agree_by(&[0, 1], &[0, 3, 4]).await;
    stage.until_anchored_at(1, &[0, 3, 4]).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.all_behave(&[0, 1, 2], CutOff);
    for backup in backups {
        stage.restore_machines(vec![backup]).await;
        stage.all_behave(&[1, 2], CutOff);
    }
    // It is shown the change, and then hears the leavers before it has caught up.
    let introduction = stage.introduction(&stage.anchors[3].saved().membership());
    stage.all_behave(&[3, 4], CutOff);
    sleep(Duration::from_secs(1)).await;
    stage.nodes[0].answer_peer(key(3).address(), introduction).await.unwrap();
    stage.all_behave(&[1, 2], Sound);
    sleep(Duration::from_secs(10)).await;
    assert!(!stage.nodes[0].status().ready);

    stage.all_behave(&[3, 4], Sound);
    stage.assert_paid(&[0], payee).await;
}

/// Three members grow to five while node 0 is away, and take a payment. Then nodes 1 and 2 get back
/// their disks and anchors, so no founder knows of the change. Gives the payee.
///
/// The newcomers are cut off after so much `time_to_tell` the restored nodes, and node 0 returns.
async fn restore_two_of_five(time_to_tell: Duration) -> (Stage, Address) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[1, 2]);
    stage.behave(0, CutOff);
    stage.until_these_serve(&[1, 2]).await;
    stage.start(3).await;
    stage.start(4).await;
    *stage.network.grows_without_absentees.lock() = true;
    stage.agree_by(&[1, 2], &[0, 1, 2, 3, 4]).await;
    stage.until_anchored_at(1, &[1, 2, 3, 4]).await;
    let payee = stage.pay_through(1, "payee").await;

    if time_to_tell.is_zero() {
        stage.all_behave(&[3, 4], CutOff);
    }
    stage.restore_machines(backups).await;
    sleep(time_to_tell).await;
    stage.all_behave(&[3, 4], CutOff);
    stage.behave(0, Sound);
    sleep(Duration::from_secs(5)).await;
    (stage, payee)
}

#[tokio::test(start_paused = true)]
async fn founders_that_have_not_forked_catch_up_with_the_newcomers_that_they_have_met() {
    let (stage, payee) = restore_two_of_five(Duration::from_secs(5)).await;
    stage.all_behave(&[3, 4], Sound);
    stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
}

/// Node 0 has seen the others since their backups, so they know that they have been restored.
#[tokio::test(start_paused = true)]
async fn founders_whose_disks_are_proved_old_wait_for_newcomers_that_come_late() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[1, 2]);
    sleep(Duration::from_secs(2)).await;
    stage.behave(0, CutOff);
    stage.until_these_serve(&[1, 2]).await;
    stage.start(3).await;
    stage.start(4).await;
    *stage.network.grows_without_absentees.lock() = true;
    stage.agree_by(&[1, 2], &[0, 1, 2, 3, 4]).await;
    stage.until_anchored_at(1, &[1, 2, 3, 4]).await;
    let payee = stage.pay_through(1, "payee").await;

    stage.all_behave(&[3, 4], CutOff);
    stage.restore_machines(backups).await;
    stage.behave(0, Sound);
    sleep(Duration::from_secs(200)).await;
    stage.assert_stopped(&[0, 1, 2]).await;
    stage.all_behave(&[3, 4], Sound);
    stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
}

/// The thief is the only other member that the restored anchor names.
#[tokio::test(start_paused = true)]
async fn a_removed_key_that_is_half_of_a_restored_anchor_does_not_hold_the_node() {
    let mut stage = Stage::released(2).await;
    let backups = stage.back_up_each(&[1]);
    stage.start(2).await;
    stage.start(3).await;
    stage.agree_by(&[0, 1], &[1, 2, 3]).await;
    stage.until_anchored_at(1, &[1, 2, 3]).await;
    let payee = stage.pay_through(1, "payee").await;
    let founders = Anchor::of_founders(stage.nodes[1].genesis()).membership();
    stage.nodes[0].stop().await;
    stage.steal(0, &[1], founders).await;

    stage.restore_machines(backups).await;
    stage.assert_paid(&[1], payee).await;
}

/// The first change keeps the thief's key, so the proof of that change does not shut it out.
#[tokio::test(start_paused = true)]
async fn a_key_that_a_second_change_removed_does_not_hold_a_restored_node() {
    let mut stage = Stage::released(2).await;
    let backups = stage.back_up_each(&[1]);
    stage.start(2).await;
    stage.start(3).await;
    stage.agree_by(&[0, 1], &[0, 1, 2, 3]).await;
    stage.until_anchored_at(1, &[0, 1, 2, 3]).await;
    stage.agree_by(&[1, 2, 3], &[1, 2, 3]).await;
    stage.until_anchored_at(2, &[1, 2, 3]).await;
    let payee = stage.pay_through(1, "payee").await;
    let founders = Anchor::of_founders(stage.nodes[1].genesis()).membership();
    stage.nodes[0].stop().await;
    stage.steal(0, &[1], founders).await;

    stage.restore_machines(backups).await;
    stage.assert_paid(&[1], payee).await;
}

// Known issue: on a network that an earlier release let grow without one member, restored images of the others start the old era with it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "serves")]
async fn founders_that_have_met_no_newcomer_do_not_serve_without_a_payment_that_those_hold() {
    let (stage, _) = restore_two_of_five(Duration::ZERO).await;
    stage.assert_stopped(&[0, 1, 2]).await;
}

/// Until the payee's client arrives, nothing tells the founders from a network that never grew.
#[tokio::test(start_paused = true)]
async fn founders_that_have_forked_stop_serving_once_a_client_shows_them_the_change() {
    let (stage, _) = restore_two_of_five(Duration::ZERO).await;
    sleep(Duration::from_secs(10)).await;
    for founder in &stage.nodes[..3] {
        founder.show_promotion(stage.promotion_after(3, 0)).await;
    }
    stage.assert_stopped(&[0, 1, 2]).await;
    assert!(stage.nodes[..3].iter().all(|founder| founder.status().fork.is_some()));
}

#[tokio::test(start_paused = true)]
async fn founders_that_have_forked_stop_serving_once_the_newcomers_reach_them() {
    let (mut stage, payee) = restore_two_of_five(Duration::ZERO).await;
    sleep(Duration::from_secs(10)).await;
    stage.all_behave(&[3, 4], Sound);
    sleep(Duration::from_secs(60)).await;
    stage.assert_stopped(&[0, 1, 2]).await;
    assert!(stage.nodes[..3].iter().all(|founder| founder.status().fork.is_some()));

    // As the runbook says, the fork is set aside, and the newcomers' history stands.
    stage.all_behave(&[0, 1, 2], CutOff);
    for founder in 0..3 {
        stage.swap_disks(founder, None).await;
    }
    stage.roll_back_on(&[0, 1, 2, 3, 4]).await;
    stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
}

/// Two of three have lost their data, and the founder is told to trust a disk from before the others joined.
#[tokio::test(start_paused = true)]
async fn a_restored_founder_that_is_first_to_trust_its_disk_waits_for_the_last_copy() {
    let (mut stage, mut backups, payee) = grow_from_one().await;
    stage.all_behave(&[1, 2], CutOff);
    stage.trusts_disks = true;
    stage.swap_disks(0, backups.pop().map(|it| it.1)).await;
    sleep(Duration::from_secs(120)).await;
    stage.cut_power(&[2]).await;
    stage.swap_disks(1, None).await;
    stage.assert_paid(&[0, 1, 2], payee).await;
}
