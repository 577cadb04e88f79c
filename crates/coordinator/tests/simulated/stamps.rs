//! Restored machines that nobody reaches: silence is no sign that the members have stayed the same.

use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::SimulatedDisk;
use coppice_coordinator::machine::{MemoryAnchors, Stamp};
use coppice_market::{Consent, RefusalCode};
use coppice_protocol::Anchor;
use coppice_telemetry::Monitored;
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::network::Manner::{CutOff, Sound};
use crate::stage::{Stage, key, member};

/// Longer than any time for which a node listens.
const LONG_SILENCE: Duration = Duration::from_secs(100);

impl Stage {
    /// A power cut with no operator at hand.
    pub(crate) async fn reboot_unattended(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.anchors[node] = Arc::new(MemoryAnchors::new(self.anchors[node].saved()));
        }
        self.cut_power(nodes).await;
    }

    async fn restore_files(&mut self, node: usize, (disk, anchor): (SimulatedDisk, Anchor)) {
        self.anchors[node] = Arc::new(MemoryAnchors::copied(anchor));
        self.swap_disks(node, Some(disk)).await;
    }

    pub(crate) fn waits_for(&self, node: usize, what: &str) -> bool {
        self.nodes[node].readiness().is_err_and(|why| why.contains(what))
    }
}

#[tokio::test(start_paused = true)]
async fn the_members_of_a_small_era_that_are_restored_out_of_reach_serve_nothing() {
    for size in [1, 2] {
        let all = Vec::from_iter(0..2 * size + 1);
        let (founders, newcomers) = all.split_at(size);
        let mut stage = Stage::released(size).await;
        let backups = stage.back_up_each(founders);
        stage.change_to(founders, &all).await;
        let payee = stage.pay_through(0, "payee").await;
        stage.all_behave(newcomers, CutOff);
        stage.restore_machines(backups).await;
        sleep(LONG_SILENCE).await;
        stage.assert_stopped(founders).await;
        stage.all_behave(newcomers, Sound);
        stage.assert_paid(&all, payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn members_that_were_replaced_serve_nothing_when_their_volumes_are_rolled_back() {
    for (founders, successors) in [(&[0][..], &[1][..]), (&[0, 1], &[2, 3])] {
        let mut stage = Stage::new(founders.len(), 0, |_| {}).await;
        let images = Vec::from_iter(founders.iter().map(|&it| (it, stage.back_up(it))));
        let anchor = Anchor::of_founders(stage.nodes[0].genesis());
        let mut members = founders.to_vec();
        for (place, &successor) in successors.iter().enumerate() {
            let before = members.clone();
            members[place] = successor;
            stage.change_to(&before, &members).await;
        }
        stage.pay_through(successors[0], "payee").await;
        stage.all_behave(successors, CutOff);
        for (founder, image) in images {
            stage.nodes[founder].stop().await;
            stage.memories[founder] = Default::default();
            stage.anchors[founder] = Arc::new(MemoryAnchors::new(anchor.clone()));
            stage.restart_on(founder, Some(image)).await;
        }
        sleep(LONG_SILENCE).await;
        stage.assert_stopped(founders).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_network_goes_on_after_a_reboot_on_the_word_of_one_operator() {
    for all in [&[0][..], &[0, 1]] {
        let mut stage = Stage::new(all.len(), 0, |_| {}).await;
        let payee = stage.pay_through(0, "payee").await;
        stage.reboot_unattended(all).await;
        stage.assert_stopped(all).await;
        assert!(stage.waits_for(0, "coppice coordinator resume"));
        stage.give_word(&[0]);
        stage.assert_paid(all, payee).await;
        eventually("a stamp", async || {
            stage.anchors[all.len() - 1].read_stamp().await.is_intact.then_some(())
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_operator_is_needed_beside_a_running_member_or_where_no_minority_could_fork() {
    for (old_disks, size, rebooted) in
        [(None, 2, 1), (None, 3, 3), (Some(0), 1, 1), (Some(1), 2, 2)]
    {
        let mut stage = Stage::released_allowing_for(old_disks, size).await;
        let (payee, rebooted) = (stage.pay_through(0, "payee").await, Vec::from_iter(0..rebooted));
        stage.reboot_unattended(&rebooted).await;
        stage.assert_paid(&rebooted, payee).await;
    }
}

/// The newcomers can go on without the founder from its endorsement on, whether or not its anchor is renewed.
#[tokio::test(start_paused = true)]
async fn a_founder_s_anchor_has_no_stamp_once_it_has_endorsed_a_change() {
    let mut stage = Stage::released(1).await;
    stage.start(1).await;
    stage.start(2).await;
    stage.agree_by(&[0], &[0, 1, 2]).await;
    assert!(stage.anchors[0].read_stamp().await.is_intact);
    let is_promoted = || stage.nodes[0].inspect(|market, _| market.membership().is_promoted());
    while !is_promoted() {
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(stage.anchors[0].saved().latest().serial, 0);
    assert!(!stage.anchors[0].read_stamp().await.is_intact);
}

/// Only node 2 still has the payment. The founder's operator wrongly gives its word, so only the proof
/// of the change is left to stop the newcomer: from a client, or else by way of the founder.
#[tokio::test(start_paused = true)]
async fn a_newcomer_that_is_restored_to_its_time_as_a_learner_heeds_the_proof_of_its_promotion() {
    for shown in [&[0, 1][..], &[0]] {
        let mut stage = Stage::released(1).await;
        let founder = stage.back_up_machine(0);
        stage.start(1).await;
        stage.agree_by(&[0], &[0, 1, 2, 3, 4]).await;
        stage.until_these_serve(&[1]).await;
        let learner = stage.back_up_machine(1);
        for node in 2..5 {
            stage.start(node).await;
        }
        stage.until_anchored_at(1, &[0, 1, 2, 3, 4]).await;
        stage.all_behave(&[3, 4], CutOff);
        let payee = stage.pay_through(0, "payee").await;
        stage.all_behave(&[0, 1, 2], CutOff);
        stage.restore_machine(0, founder).await;
        stage.restore_machine(1, learner).await;
        stage.give_word(&[1]);
        for &node in shown {
            stage.nodes[node].show_promotion(stage.promotion_after(2, 0)).await;
        }
        sleep(LONG_SILENCE).await;
        assert!(!stage.nodes[1].is_past_gate() && stage.waits_for(1, "change 1"));
        stage.all_behave(&[3, 4], Sound);
        stage.assert_stopped(&[0, 1, 3, 4]).await;
        stage.behave(2, Sound);
        stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
    }
}

/// Node 1 has the first change, and its operator wrongly gives its word.
#[tokio::test(start_paused = true)]
async fn a_restored_node_keeps_and_passes_on_the_latest_change_that_it_was_shown() {
    let mut stage = Stage::released(1).await;
    let first = stage.back_up_machine(0);
    stage.change_to(&[0], &[0, 1]).await;
    let second = stage.back_up_machine(1);
    stage.change_to(&[0, 1], &[0, 1, 2, 3, 4]).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.all_behave(&[0, 1, 2, 3, 4], CutOff);
    stage.restore_machine(0, first).await;
    for serial in [0, 1] {
        stage.nodes[0].show_promotion(stage.promotion_after(2, serial)).await;
    }
    sleep(Duration::from_secs(1)).await;
    stage.cut_power(&[0]).await;
    stage.restore_machine(1, second).await;
    stage.give_word(&[1]);
    sleep(LONG_SILENCE).await;
    stage.assert_stopped(&[0, 1]).await;
    assert!(stage.waits_for(0, "change 2") && stage.waits_for(1, "change 2"));
    stage.all_behave(&[2, 3, 4], Sound);
    stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
}

/// Three restored machines of seven would all answer each other, and need nobody's word.
#[tokio::test(start_paused = true)]
async fn the_members_of_a_larger_era_never_become_a_minority() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.change_to(&[0, 1], &[0, 1, 2, 3, 4]).await;
    let (proposal, signed_at, lease_time) = stage.nodes[0].inspect(|market, _| {
        let proposal = market.membership().propose((0..7).map(member).collect());
        (proposal, market.now(), market.lease_time())
    });
    let consent = stage.sign(&key(0), Consent { proposal, signed_at, lease_time });
    let refusal = stage.nodes[0].writes.send(consent).await.unwrap_err();
    assert!(refusal.is(RefusalCode::BadMembers), "{refusal}");

    stage.change_to(&[0, 1, 2], &[0, 1, 3, 4, 5, 6, 7]).await;
}

/// Node 0 has not seen the others since their backups, so it cannot prove them old.
#[tokio::test(start_paused = true)]
async fn copies_of_two_founders_do_not_start_their_era_with_a_third_that_missed_the_change() {
    for has_rebooted in [false, true] {
        let mut stage = Stage::new(3, 0, |_| {}).await;
        stage.behave(0, CutOff);
        stage.until_these_serve(&[1, 2]).await;
        let backups = [1, 2].map(|node| (node, stage.back_up_machine(node)));
        stage.start(3).await;
        stage.start(4).await;
        *stage.network.grows_without_absentees.lock() = true;
        stage.agree_by(&[1, 2], &[0, 1, 2, 3, 4]).await;
        stage.until_anchored_at(1, &[1, 2, 3, 4]).await;
        let payee = stage.pay_through(1, "payee").await;

        stage.all_behave(&[1, 2, 3, 4], CutOff);
        for (node, backup) in backups {
            stage.restore_files(node, backup).await;
        }
        stage.behave(0, Sound);
        if has_rebooted {
            stage.reboot_unattended(&[0]).await;
        }
        sleep(LONG_SILENCE).await;
        stage.assert_stopped(&[0, 1, 2]).await;
        assert!(stage.waits_for(1, "coppice coordinator resume"));
        stage.all_behave(&[3, 4], Sound);
        stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_of_two_founders_do_not_start_their_era_with_a_copy_of_a_removed_one() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = [0, 1, 2].map(|node| (node, stage.back_up_machine(node)));
    for node in 3..6 {
        stage.start(node).await;
    }
    stage.agree_by(&[0, 1], &[0, 1, 3, 4, 5]).await;
    stage.until_anchored_at(1, &[0, 1, 3, 4, 5]).await;

    stage.all_behave(&[0, 1, 2, 3, 4, 5], CutOff);
    for (node, backup) in backups {
        stage.restore_files(node, backup).await;
    }
    sleep(LONG_SILENCE).await;
    stage.assert_stopped(&[0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_minority_need_no_operator_after_a_power_cut() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let payee = stage.pay_through(0, "payee").await;
    for node in 0..3 {
        let store = if node == 0 { MemoryAnchors::copied } else { MemoryAnchors::new };
        stage.anchors[node] = Arc::new(store(stage.anchors[node].saved()));
    }
    stage.cut_power(&[0, 1, 2]).await;
    stage.assert_paid(&[0, 1, 2], payee).await;
}

/// A container that is killed then has no watermark, and must not need a person.
#[tokio::test(start_paused = true)]
async fn a_founder_s_anchor_has_its_stamp_from_the_moment_that_it_has_the_change() {
    let stage = Stage::released(1).await;
    stage.agree_by(&[0], &[0]).await;
    while stage.anchors[0].saved().present().serial == 0 {
        sleep(Duration::from_millis(1)).await;
        let lacks_change = stage.anchors[0].saved().latest().serial == 0;
        assert!(lacks_change || stage.anchors[0].read_stamp().await.is_intact);
    }
}

/// A sole founder grows to three, and is then as it was before, `stamp` and all, out of the others' reach.
async fn bring_back(stamp: Stamp, has_watermark: bool, age: Duration) {
    let mut stage = Stage::released(1).await;
    let (disk, memory) = (stage.back_up(0), stage.memories[0].backup());
    stage.change_to(&[0], &[0, 1, 2]).await;
    stage.all_behave(&[1, 2], CutOff);
    stage.nodes[0].stop().await;
    stage.clocks[0].set_skew(age.as_millis() as i64);
    stage.memories[0] = if has_watermark { memory } else { Default::default() };
    let founders = Anchor::of_founders(stage.nodes[0].genesis());
    stage.anchors[0] = Arc::new(MemoryAnchors::new(founders).with_stamp(stamp));
    stage.restart_on(0, Some(disk)).await;
    stage.assert_stopped(&[0]).await;
}

const INTACT: Stamp =
    Stamp { is_intact: true, is_on_unknown_volume: false, is_copy: false, word: None };

#[tokio::test(start_paused = true)]
async fn a_sole_founder_that_is_restored_with_its_memory_after_an_hour_serves_nothing() {
    bring_back(INTACT, true, Duration::from_mins(61)).await;
}

// Known issue: a limit, since that machine is, byte for byte, a network of one that was stopped for a moment.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "serves")]
async fn nor_does_one_that_is_restored_with_its_memory_within_the_hour() {
    bring_back(INTACT, true, Duration::ZERO).await;
}

#[tokio::test(start_paused = true)]
async fn a_sole_founder_whose_volume_is_rolled_back_with_its_stamp_serves_nothing() {
    bring_back(Stamp { is_on_unknown_volume: true, ..INTACT }, false, Duration::ZERO).await;
}
