//! Restored machines that nobody reaches: silence is no sign that the members have stayed the same.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coppice_consensus::SimulatedDisk;
use coppice_coordinator::Node;
use coppice_coordinator::machine::{AnchorStore, MemoryAnchors};
use coppice_market::{Consent, RefusalCode};
use coppice_proof::Digest;
use coppice_protocol::{Anchor, Promotion, Rollback};
use coppice_telemetry::Monitored;
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::network::Manner::{CutOff, Sound};
use crate::stage::{Stage, key, member};

/// Longer than any time for which a node listens.
const LONG_SILENCE: Duration = Duration::from_secs(100);

impl Stage {
    /// A power cut with no operator at hand.
    async fn reboot_unattended(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.anchors[node] = Arc::new(MemoryAnchors::new(self.anchors[node].saved()));
        }
        self.cut_power(nodes).await;
    }

    /// The founders get the disks and the anchors that they had before their first start, and no seals.
    async fn restore_to_founding(&mut self, founders: &[usize]) {
        let mut backups = Vec::new();
        for &founder in founders {
            let (genesis, disk) = (self.nodes[0].genesis(), SimulatedDisk::default());
            Node::found(genesis, key(founder).address(), disk.open()).await.unwrap();
            backups.push((founder, disk));
        }
        self.restore_machines(backups).await;
    }

    /// Three newcomers take the place of the third founder, and then every node is cut off.
    async fn replace_a_founder_by_three(&mut self) {
        for node in 3..6 {
            self.start(node).await;
        }
        self.agree_by(&[0, 1], &[0, 1, 3, 4, 5]).await;
        self.until_anchored_at(1, &[0, 1, 3, 4, 5]).await;
        self.all_behave(&[0, 1, 2, 3, 4, 5], CutOff);
    }

    fn waits_for(&self, node: usize, what: &str) -> bool {
        self.nodes[node].readiness().is_err_and(|why| why.contains(what))
    }
}

#[tokio::test(start_paused = true)]
async fn the_members_of_a_small_era_that_are_restored_out_of_reach_serve_nothing() {
    for size in [1, 2] {
        let all = Vec::from_iter(0..2 * size + 1);
        let (founders, newcomers) = all.split_at(size);
        let mut stage = Stage::new(size, 0, |_| {}).await;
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
async fn a_small_network_goes_on_after_a_reboot_on_the_word_of_one_operator() {
    for all in [&[0][..], &[0, 1]] {
        let mut stage = Stage::new(all.len(), 0, |_| {}).await;
        let payee = stage.pay_through(0, "payee").await;
        stage.reboot_unattended(all).await;
        stage.assert_stopped(all).await;
        assert!(stage.waits_for(0, "coppice coordinator resume"));
        stage.anchors[0].seal().await.unwrap();
        stage.assert_paid(all, payee).await;
        eventually("a seal", async || stage.anchors[all.len() - 1].is_sealed().await.then_some(()))
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_operator_is_needed_beside_a_running_member_or_where_no_minority_could_fork() {
    for (old_disks, size, rebooted) in
        [(None, 2, 1), (None, 3, 1), (Some(1), 3, 3), (Some(0), 1, 1), (Some(1), 2, 2)]
    {
        let mut stage = Stage::allowing_for(old_disks, size).await;
        let (payee, rebooted) = (stage.pay_through(0, "payee").await, Vec::from_iter(0..rebooted));
        stage.reboot_unattended(&rebooted).await;
        stage.assert_paid(&rebooted, payee).await;
    }
}

/// A store whose disk is full: it keeps the anchor that it has, and the seal.
struct FullStore(MemoryAnchors);

#[async_trait]
impl AnchorStore for FullStore {
    fn saved(&self) -> Anchor {
        self.0.saved()
    }

    async fn save(&self, anchor: &Anchor) -> io::Result<()> {
        (*anchor == self.saved()).then_some(()).ok_or(io::ErrorKind::StorageFull.into())
    }

    async fn save_sealed(&self, anchor: &Anchor) -> io::Result<()> {
        self.save(anchor).await
    }

    async fn is_sealed(&self) -> bool {
        true
    }

    async fn was_ever_sealed(&self) -> bool {
        true
    }

    async fn seal(&self) -> io::Result<()> {
        Ok(())
    }

    fn overruled(&self) -> BTreeSet<Digest> {
        self.0.overruled()
    }

    async fn save_overruled(&self, changes: &BTreeSet<Digest>) -> io::Result<()> {
        self.0.save_overruled(changes).await
    }

    fn promotions(&self) -> Vec<Promotion> {
        self.0.promotions()
    }

    async fn save_promotions(&self, promotions: &[Promotion]) -> io::Result<()> {
        self.0.save_promotions(promotions).await
    }

    fn rollback(&self) -> Option<Rollback> {
        None
    }
}

/// Otherwise the founder's data could be restored under a sealed anchor that knows of no newcomer.
#[tokio::test(start_paused = true)]
async fn no_change_completes_while_most_sealed_anchors_lack_it() {
    let mut stage = Stage::new(1, 0, |_| {}).await;
    let sound = stage.anchors[0].clone();
    stage.anchors[0] = Arc::new(FullStore(MemoryAnchors::new(sound.saved())));
    stage.restart_processes(&[0]).await;
    stage.until_these_serve(&[0]).await;
    stage.start(1).await;
    stage.start(2).await;
    stage.agree_by(&[0], &[0, 1, 2]).await;
    sleep(LONG_SILENCE).await;
    assert!(stage.nodes[1].inspect(|market, _| market.membership().is_promoted()));
    assert_eq!(stage.anchors[1].saved().present().serial, 0);

    stage.anchors[0] = sound;
    stage.restart_processes(&[0]).await;
    stage.until_anchored_at(1, &[0, 1, 2]).await;
}

/// Only node 2 still has the payment. The founder's operator wrongly gives its word, so only the proof
/// of the change is left to stop the newcomer: from a client, or else by way of the founder.
#[tokio::test(start_paused = true)]
async fn a_newcomer_that_is_restored_to_its_time_as_a_learner_heeds_the_proof_of_its_promotion() {
    for shown in [&[0, 1][..], &[0]] {
        let mut stage = Stage::new(1, 0, |_| {}).await;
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
        stage.anchors[1].seal().await.unwrap();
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
    let mut stage = Stage::new(1, 0, |_| {}).await;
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
    stage.anchors[1].seal().await.unwrap();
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
        stage.agree_by(&[1, 2], &[0, 1, 2, 3, 4]).await;
        stage.until_anchored_at(1, &[1, 2, 3, 4]).await;
        let payee = stage.pay_through(1, "payee").await;

        stage.all_behave(&[1, 2, 3, 4], CutOff);
        for (node, backup) in backups {
            stage.restore_machine(node, backup).await;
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
    stage.replace_a_founder_by_three().await;
    for (node, backup) in backups {
        stage.restore_machine(node, backup).await;
    }
    sleep(LONG_SILENCE).await;
    stage.assert_stopped(&[0, 1, 2]).await;
}

/// Node 0 shows the others the first change, and has missed the second.
#[tokio::test(start_paused = true)]
async fn proof_of_one_forgotten_change_is_no_assurance_that_there_was_no_other() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[1, 2]);
    stage.change_to(&[0, 1], &[0, 1, 2]).await;
    stage.behave(0, CutOff);
    stage.until_these_serve(&[1, 2]).await;
    stage.start(3).await;
    stage.start(4).await;
    stage.agree_by(&[1, 2], &[0, 1, 2, 3, 4]).await;
    stage.until_anchored_at(2, &[1, 2, 3, 4]).await;
    let payee = stage.pay_through(1, "payee").await;

    stage.all_behave(&[3, 4], CutOff);
    stage.restore_machines(backups).await;
    stage.behave(0, Sound);
    sleep(LONG_SILENCE).await;
    stage.assert_stopped(&[0, 1, 2]).await;
    stage.all_behave(&[3, 4], Sound);
    stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
}

/// Their files may have been made on another machine.
#[tokio::test(start_paused = true)]
async fn three_founders_need_no_seals_for_their_first_start() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.restore_to_founding(&[0, 1, 2]).await;
    stage.until_these_serve(&[0, 1, 2]).await;
}

// Known issue: all the founders' backups from before their first start, a removed founder's among them, found the network again.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "serves")]
async fn founders_that_are_restored_to_before_their_first_start_serve_nothing() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.replace_a_founder_by_three().await;
    stage.restore_to_founding(&[0, 1, 2]).await;
    stage.assert_stopped(&[0, 1, 2]).await;
}

/// A sole founder grows to three, and is then as it was before, seal and all, out of the others' reach.
async fn bring_back_a_seal(has_watermark: bool) {
    let mut stage = Stage::new(1, 0, |_| {}).await;
    let (disk, memory) = (stage.back_up(0), stage.memories[0].backup());
    stage.change_to(&[0], &[0, 1, 2]).await;
    stage.all_behave(&[1, 2], CutOff);
    stage.nodes[0].stop().await;
    stage.memories[0] = if has_watermark { memory } else { Default::default() };
    stage.anchors[0] = Arc::new(MemoryAnchors::founded(stage.nodes[0].genesis()));
    stage.restart_on(0, Some(disk)).await;
    stage.assert_stopped(&[0]).await;
}

// Known issue: the old machine of a sole member that has moved keeps its watermark and its seal, and serves if nobody calls it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "serves")]
async fn the_machine_that_a_sole_founder_has_left_serves_nothing() {
    bring_back_a_seal(true).await;
}

// Known issue: a volume other than ext4 or XFS that is rolled back with no reboot keeps its seal, if the watermark's folder is lost too.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "serves")]
async fn a_sole_founder_whose_volume_is_rolled_back_with_its_seal_serves_nothing() {
    bring_back_a_seal(false).await;
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_to_all_the_network_goes_on_once_half_of_its_members_have_the_word() {
    for size in [3, 5] {
        let (mut stage, all) = (Stage::new(size, 0, |_| {}).await, Vec::from_iter(0..size));
        let payee = stage.pay_through(0, "payee").await;
        stage.reboot_unattended(&all).await;
        for node in 0..size.div_ceil(2) {
            stage.assert_stopped(&all).await;
            assert!(stage.waits_for(node, "coppice coordinator resume"));
            stage.anchors[node].seal().await.unwrap();
        }
        stage.assert_paid(&all, payee).await;
    }
}

/// A container loses its watermark when it restarts, and keeps its seal.
#[tokio::test(start_paused = true)]
async fn containers_that_all_restart_at_any_moment_of_a_replacement_need_no_operator() {
    for moment in (0..2_400).step_by(60).map(Duration::from_millis) {
        let mut stage = Stage::new(3, 0, |_| {}).await;
        stage.behave(2, CutOff);
        stage.until_these_serve(&[0, 1]).await;
        stage.start(3).await;
        stage.agree_by(&[0, 1], &[0, 1, 3]).await;
        stage.until_these_serve(&[3]).await;
        sleep(moment).await;
        stage.memories.fill_with(Default::default);
        stage.restart_processes(&[0, 1, 2, 3]).await;
        stage.until_anchored_at(1, &[0, 1, 3]).await;
        stage.until_these_serve(&[0, 1, 3]).await;
    }
}

/// A container that is killed then has no watermark, and must not need a person.
#[tokio::test(start_paused = true)]
async fn a_founder_s_anchor_has_its_seal_from_the_moment_that_it_has_the_change() {
    let stage = Stage::new(1, 0, |_| {}).await;
    stage.agree_by(&[0], &[0]).await;
    while stage.anchors[0].saved().present().serial == 0 {
        sleep(Duration::from_millis(1)).await;
        let lacks_change = stage.anchors[0].saved().latest().serial == 0;
        assert!(lacks_change || stage.anchors[0].is_sealed().await);
    }
}
