//! Every disk is restored, and the members begin a generation from the newest.

use std::sync::Arc;
use std::time::Duration;

use coppice_consensus::SimulatedDisk;
use coppice_coordinator::NodeError;
use coppice_coordinator::machine::MemoryAnchors;
use coppice_market::Amount;
use coppice_proof::Address;
use coppice_protocol::{Generation, Promotion, codec};
use coppice_telemetry::Monitored;
use coppice_testbed::{PATIENCE, Signatory, sign_rollback};
use tokio::time::{sleep, timeout};

use crate::network::Manner::{CutOff, Sound};
use crate::stage::{Stage, key};

const FOUNDERS: [usize; 3] = [0, 1, 2];

impl Stage {
    /// The three founders roll back to the newest of their disks. Gives the generation's serial.
    pub(crate) async fn roll_back(&mut self) -> u64 {
        self.roll_back_on(&FOUNDERS).await
    }

    /// The same for these `nodes`.
    pub(crate) async fn roll_back_on(&mut self, nodes: &[usize]) -> u64 {
        let serial = self.install_rollback(nodes).await.serial();
        self.restart_processes(nodes).await;
        serial
    }

    async fn install_rollback(&mut self, nodes: &[usize]) -> Generation {
        self.switch_off(nodes).await;
        let generation = self.sign_rollback(nodes);
        for &node in nodes {
            let (proofs, saved) = (self.anchors[node].promotions(), self.anchors[node].saved());
            self.anchors[node] =
                Arc::new(MemoryAnchors::new(saved).rolled_back(generation.clone()));
            self.anchors[node].save_promotions(&proofs).await.unwrap();
        }
        generation
    }

    fn sign_rollback(&self, nodes: &[usize]) -> Generation {
        let machine = |&it: &usize| Signatory {
            key: key(it),
            log: self.log_disks[it].clone(),
            anchors: self.anchors[it].clone(),
        };
        let (machines, now) =
            (Vec::from_iter(nodes.iter().map(machine)), self.clocks[0].true_time());
        sign_rollback(self.nodes[0].genesis(), &machines, now.0 / 1_000).unwrap()
    }

    async fn switch_off(&self, nodes: &[usize]) {
        self.all_behave(nodes, CutOff);
        for &node in nodes {
            self.nodes[node].stop().await;
        }
    }

    /// Stops these nodes, and puts each one's backup, or an empty disk, in place.
    pub(crate) async fn put_back(&mut self, backups: Vec<(usize, Option<SimulatedDisk>)>) {
        self.switch_off(&Vec::from_iter(backups.iter().map(|it| it.0))).await;
        for (node, backup) in backups {
            (self.log_disks[node], self.disks[node]) =
                (backup.unwrap_or_default(), Default::default());
        }
    }

    /// Waits until `node` stops for a generation that it was shown, and starts it again as its program does.
    pub(crate) async fn follow_rollback(&mut self, node: usize) {
        let failure = timeout(PATIENCE, self.nodes[node].failed()).await.expect("it is told");
        let NodeError::RolledBack(generation) = failure else { panic!("{failure}") };
        let store = MemoryAnchors::new(self.anchors[node].saved());
        self.anchors[node] = Arc::new(store.in_generation(*generation));
        self.restart_processes(&[node]).await;
    }

    async fn assert_unpaid(&self, nodes: &[usize], payee: Address) {
        self.until_these_serve(nodes).await;
        for &node in nodes {
            assert_eq!(self.nodes[node].reads.account(payee).await.unwrap().balance, Amount(0));
        }
    }

    /// A payment that every disk has synced.
    async fn settle_payment(&self, payee: &str) -> Address {
        let payee = self.pay_through(0, payee).await;
        sleep(Duration::from_secs(1)).await;
        payee
    }
}

/// Nodes 0 and 1 are restored and roll back, while node 2 is down with a history that has later terms.
/// Gives a payee of that history, and one of the new.
async fn roll_back_without_node_2() -> (Stage, Address, Address) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = [0, 1].map(|node| (node, Some(stage.back_up(node))));
    for _ in 0..3 {
        stage.cut_power(&FOUNDERS).await;
        stage.until_these_serve(&FOUNDERS).await;
    }
    let lost = stage.settle_payment("lost").await;
    stage.switch_off(&[2]).await;
    stage.put_back(backups.into()).await;
    let serial = stage.roll_back_on(&[0, 1]).await;
    stage.until_anchored_at(serial, &[0, 1]).await;
    let kept = stage.pay_through(0, "kept").await;
    (stage, lost, kept)
}

#[tokio::test(start_paused = true)]
async fn a_member_that_was_down_sets_its_longer_log_aside_and_catches_up() {
    let (mut stage, lost, kept) = roll_back_without_node_2().await;
    stage.restart_processes(&[2]).await;
    stage.follow_rollback(2).await;
    stage.assert_paid(&FOUNDERS, kept).await;
    stage.assert_unpaid(&FOUNDERS, lost).await;
    assert!(stage.nodes.iter().all(|node| node.status().fork.is_none()));
}

/// It has its watermark and the later terms, so it would be elected.
#[tokio::test(start_paused = true)]
async fn a_member_of_the_lost_history_makes_no_majority_with_one_of_the_new() {
    let (mut stage, ..) = roll_back_without_node_2().await;
    let generation = stage.anchors[1].generation().unwrap();
    stage.switch_off(&[0, 1]).await;
    stage.restart_processes(&[1, 2]).await;
    stage.assert_stopped(&[1, 2]).await;
    assert!(!stage.nodes[1].is_past_gate() && !stage.nodes[2].is_past_gate());
    assert_eq!(stage.log_disks[1].label(), generation.serial());
}

#[tokio::test(start_paused = true)]
async fn data_that_is_restored_from_the_lost_history_is_set_aside() {
    let (mut stage, lost, kept) = roll_back_without_node_2().await;
    let backup = stage.back_up(2);
    stage.restart_processes(&[2]).await;
    stage.follow_rollback(2).await;
    stage.assert_paid(&[2], kept).await;
    stage.swap_disks(2, Some(backup)).await;
    stage.assert_paid(&[2], kept).await;
    stage.assert_unpaid(&[2], lost).await;
}

/// The older backups are a majority, and start first. The newest has seen later runs of their nodes.
#[tokio::test(start_paused = true)]
async fn the_newest_backup_is_kept_however_late_its_node_starts() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let mut backups = Vec::from([0, 1].map(|node| (node, Some(stage.back_up(node)))));
    for _ in 0..2 {
        stage.cut_power(&[0]).await;
        stage.until_these_serve(&FOUNDERS).await;
    }
    let kept = stage.settle_payment("kept").await;
    backups.push((2, Some(stage.back_up(2))));
    let lost = stage.settle_payment("lost").await;
    stage.put_back(backups).await;
    stage.install_rollback(&FOUNDERS).await;
    stage.restart_processes(&[0, 1]).await;
    stage.assert_stopped(&[0, 1]).await;
    assert!(stage.nodes[0].readiness().unwrap_err().contains(&key(2).address().to_string()));
    stage.restart_processes(&[2]).await;
    stage.assert_paid(&FOUNDERS, kept).await;
    stage.assert_unpaid(&FOUNDERS, lost).await;
}

#[tokio::test(start_paused = true)]
async fn one_backup_and_one_empty_disk_need_a_rollback_and_no_flag_stands_in_for_it() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let kept = stage.settle_payment("kept").await;
    let backup = stage.back_up(1);
    stage.put_back(vec![(0, None), (1, Some(backup)), (2, None)]).await;
    stage.trusts_disks = true;
    stage.cut_power(&FOUNDERS).await;
    stage.assert_stopped(&FOUNDERS).await;
    assert!(stage.nodes[1].readiness().unwrap_err().contains("coordinator rollback"));

    stage.trusts_disks = false;
    stage.switch_off(&[2]).await;
    stage.roll_back_on(&[0, 1]).await;
    stage.assert_paid(&[0, 1], kept).await;
}

/// Only nodes 0 and 1 have the payment. Node 0 is then restored, and would be trusted beside node 2.
#[tokio::test(start_paused = true)]
async fn the_operator_s_word_holds_only_until_a_node_has_taken_part() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backup = stage.back_up(0);
    stage.roll_back().await;
    stage.until_these_serve(&FOUNDERS).await;
    stage.behave(2, CutOff);
    let payee = stage.pay_through(0, "payee").await;
    stage.behave(1, CutOff);
    stage.restart_on(0, Some(backup)).await;
    stage.behave(2, Sound);
    stage.assert_stopped(&[0, 2]).await;
    stage.behave(1, Sound);
    stage.assert_paid(&FOUNDERS, payee).await;
}

/// Node 2 misses both, and the second goes back to the same backups as the first.
#[tokio::test(start_paused = true)]
async fn a_second_rollback_gives_up_the_first_one_s_generation() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1]);
    let (mut lost, mut first) = (Vec::new(), None);
    for name in ["first", "second"] {
        lost.push(stage.settle_payment(name).await);
        first = Some(stage.back_up(1));
        stage.switch_off(&[2]).await;
        stage.put_back(backups.iter().map(|(node, it)| (*node, Some(it.backup()))).collect()).await;
        let serial = stage.roll_back_on(&[0, 1]).await;
        stage.until_anchored_at(serial, &[0, 1]).await;
    }
    let kept = stage.pay_through(0, "kept").await;
    stage.restart_processes(&[2]).await;
    stage.follow_rollback(2).await;
    stage.assert_paid(&[2], kept).await;
    stage.swap_disks(1, first).await;
    stage.assert_paid(&FOUNDERS, kept).await;
    for payee in lost {
        stage.assert_unpaid(&FOUNDERS, payee).await;
    }
}

/// The lost change keeps the members, so nobody else is waited for, and the operators wrongly resume.
#[tokio::test(start_paused = true)]
async fn a_log_that_lacks_the_anchor_s_era_serves_only_after_a_rollback_which_finds_its_era() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.change_to(&[0, 1], &FOUNDERS).await;
    let kept = stage.settle_payment("kept").await;
    let backups = FOUNDERS.map(|node| (node, Some(stage.back_up(node))));
    stage.change_to(&[0, 1], &FOUNDERS).await;
    let lost = Promotion::after(&stage.anchors[0].saved().membership(), 1).unwrap();
    stage.put_back(backups.into()).await;
    stage.restart_processes(&FOUNDERS).await;
    for store in &stage.anchors {
        store.stamp(Some(stage.clocks[0].true_time())).await.unwrap();
    }
    stage.assert_stopped(&FOUNDERS).await;
    let why = stage.nodes[0].readiness().unwrap_err();
    assert!(why.contains("waiting for change 2") && why.contains("coordinator rollback"), "{why}");

    let serial = stage.roll_back().await;
    assert_eq!(stage.anchors[0].generation().unwrap().members().serial, 1);
    stage.until_anchored_at(serial, &FOUNDERS).await;
    stage.nodes[0].show_promotion(lost).await;
    stage.assert_paid(&FOUNDERS, kept).await;
}

/// As when the backups were taken around an upgrade's switch, which keeps the members.
#[tokio::test(start_paused = true)]
async fn backups_from_both_sides_of_a_change_keep_that_change() {
    for older in [&[][..], &[0], &[0, 1]] {
        let mut stage = Stage::new(3, 0, |_| {}).await;
        let (backups, founders) = (stage.back_up_each(older), stage.anchors[0].saved());
        stage.change_to(&[0, 1], &FOUNDERS).await;
        let kept = stage.settle_payment("kept").await;
        stage.put_back(backups.into_iter().map(|(node, it)| (node, Some(it))).collect()).await;
        for &node in older {
            stage.anchors[node] = Arc::new(MemoryAnchors::new(founders.clone()));
        }
        let serial = stage.roll_back().await;
        stage.until_anchored_at(serial, &FOUNDERS).await;
        stage.cut_power(&FOUNDERS).await;
        stage.assert_paid(&FOUNDERS, kept).await;
    }
}

/// Two founders are a majority of three, but not of the five that the lost change made.
#[tokio::test(start_paused = true)]
async fn the_newcomers_of_a_lost_growth_can_be_added_again() {
    const FIVE: [usize; 5] = [0, 1, 2, 3, 4];
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = FOUNDERS.map(|node| (node, Some(stage.back_up(node))));
    stage.change_to(&[0, 1], &FIVE).await;
    let lost = stage.settle_payment("lost").await;
    let proof = stage.promotion_after(3, 0);
    stage.put_back(backups.into()).await;
    let serial = stage.roll_back().await;
    stage.until_anchored_at(serial, &FOUNDERS).await;
    stage.until_these_serve(&FOUNDERS).await;

    stage.agree_by(&[0, 1], &FIVE).await;
    for newcomer in [3, 4] {
        stage.follow_rollback(newcomer).await;
    }
    stage.until_anchored_at(serial + 1, &FIVE).await;
    for node in &stage.nodes {
        node.show_promotion(proof.clone()).await;
    }
    let kept = stage.pay_through(0, "kept").await;
    stage.cut_power(&FIVE).await;
    stage.assert_paid(&FIVE, kept).await;
    stage.assert_unpaid(&FIVE, lost).await;
}

/// Its anchor has the generation's change, and no file says more.
#[tokio::test(start_paused = true)]
async fn a_new_machine_with_only_an_anchor_is_brought_into_the_generation() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let serial = stage.roll_back_on(&[0, 1]).await;
    stage.follow_rollback(2).await;
    stage.until_anchored_at(serial, &FOUNDERS).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.anchors[2] = Arc::new(MemoryAnchors::new(stage.anchors[0].saved()));
    stage.swap_disks(2, None).await;
    stage.follow_rollback(2).await;
    stage.assert_paid(&[2], payee).await;
}

#[tokio::test(start_paused = true)]
async fn neither_removed_keys_nor_a_minority_can_roll_a_node_back() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let by_leavers = stage.sign_rollback(&[0, 1]);
    stage.change_to(&[0, 1], &[2, 3, 4]).await;
    let agreed = stage.sign_rollback(&[2, 3]);
    let mut by_one = Generation::new(*agreed.backup(), stage.anchors[2].saved(), 0, 0);
    by_one.sign(&key(2));
    let show = async |generation: &Generation| {
        // The version of the peers' protocol, and the topic's number.
        let header = [&stage.nodes[2].genesis().id().0.as_bytes()[..], &[1, 21]].concat();
        let message = codec::encode_after(&header, generation);
        stage.nodes[2].answer_peer(key(3).address(), message).await.unwrap();
        timeout(Duration::from_secs(1), stage.nodes[2].failed()).await.is_ok()
    };
    assert!(!show(&by_leavers).await && !show(&by_one).await);
    assert!(show(&agreed).await);
}

/// The leaver's log may be the longest, and give it no vote.
#[tokio::test(start_paused = true)]
async fn backups_from_any_moment_of_a_change_will_do_if_its_newcomer_takes_part() {
    const ALL: [usize; 4] = [2, 0, 1, 3];
    for age in (0..8_000).step_by(400).map(Duration::from_millis) {
        let mut stage = Stage::new(3, 0, |_| {}).await;
        let kept = stage.settle_payment("kept").await;
        stage.start(3).await;
        stage.agree_by(&[0, 1], &[0, 1, 3]).await;
        sleep(age).await;
        stage.switch_off(&ALL).await;
        stage.put_back(vec![(3, None)]).await;
        let serial = stage.roll_back_on(&ALL).await;
        stage.until_anchored_at(serial, &[0, 1]).await;
        stage.assert_paid(&[0, 1], kept).await;
    }
}

/// That release passes no generation on, so those who join under it have none on their disks.
#[tokio::test(start_paused = true)]
async fn newcomers_keep_their_data_after_a_rollback_to_an_earlier_release_s_log() {
    let mut stage = Stage::released(1).await;
    let serial = stage.roll_back_on(&[0]).await;
    assert!(stage.anchors[0].generation().unwrap().backup().needs_earlier_release);
    stage.until_anchored_at(serial, &[0]).await;
    stage.until_these_serve(&[0]).await;
    stage.change_to(&[0], &FOUNDERS).await;
    stage.restart_processes(&FOUNDERS).await;
    let older = stage.back_up(0);
    let payee = stage.pay_through(1, "payee").await;
    stage.assert_paid(&FOUNDERS, payee).await;

    // Only the founder's backup is marked, and that must not make it the newest.
    stage.put_back(vec![(0, Some(older))]).await;
    stage.roll_back().await;
    stage.assert_paid(&FOUNDERS, payee).await;
}
