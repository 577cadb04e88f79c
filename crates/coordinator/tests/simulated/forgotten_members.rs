//! A restored machine passes its boot gate only under the latest members of which it has proof.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_consensus::SimulatedDisk;
use coppice_coordinator::machine::{Lane, MemoryAnchors};
use coppice_proof::Address;
use coppice_protocol::{Anchor, NetworkId};
use coppice_testbed::{FUNDS, THIEF_TERM, eventually};
use tokio::time::{sleep, timeout};

use crate::daemon::Line;
use crate::later_eras::Backups;
use crate::network::Manner::{CutOff, Sound};
use crate::network::Tamper;
use crate::removed_keys::LosesAppends;
use crate::stage::{Stage, key};

/// Longer than a node listens for forgotten members.
const LONG_SILENCE: Duration = Duration::from_secs(40);

impl Stage {
    /// Starts the newcomers among `members`, and waits until every member has saved the change.
    pub(crate) async fn change_to(&mut self, signers: &[usize], members: &[usize]) {
        for &node in members {
            if node == self.nodes.len() {
                self.start(node).await;
            }
        }
        let serial = self.nodes[signers[0]].reads.local_membership().latest().serial + 1;
        self.agree_by(signers, members).await;
        self.until_anchored_at(serial, members).await;
        self.until_these_serve(members).await;
    }

    pub(crate) async fn restore_machine(
        &mut self,
        node: usize,
        (disk, anchor): (SimulatedDisk, Anchor),
    ) {
        self.anchors[node] = Arc::new(MemoryAnchors::new(anchor));
        self.swap_disks(node, Some(disk)).await;
    }

    pub(crate) fn back_up_machine(&self, node: usize) -> (SimulatedDisk, Anchor) {
        (self.back_up(node), self.anchors[node].saved())
    }

    fn founders(&self) -> Anchor {
        Anchor::of_founders(self.nodes[0].genesis())
    }

    /// Has a client confirm the present era, and keep its notes in the folder that is returned.
    async fn take_notes(&self) -> tempfile::TempDir {
        let notes = tempfile::tempdir().unwrap();
        let client = Line::to(self, Duration::ZERO).client_with_notes(notes.path());
        client.agreed_membership().await.unwrap();
        notes
    }

    /// Runs `check` while a client with these `notes` keeps reading from the nodes.
    async fn with_a_reader(&self, notes: &tempfile::TempDir, check: impl Future<Output = ()>) {
        let client = Line::to(self, Duration::ZERO).client_with_notes(notes.path());
        let reading = async {
            loop {
                _ = client.market().await;
                sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            biased;
            () = check => {}
            () = reading => {}
        }
    }
}

/// Only node 3 still has the payment. The thief's floor is below every entry of the true history.
#[tokio::test(start_paused = true)]
async fn a_floor_from_a_removed_key_is_given_up_when_a_later_era_is_shown() {
    let mut stage = Stage::released(2).await;
    let backup = stage.back_up_machine(1);
    stage.change_to(&[0, 1], &[1]).await;
    stage.nodes[0].stop().await;
    while stage.nodes[1].status().term <= THIEF_TERM {
        stage.restart_processes(&[1]).await;
        stage.until_these_serve(&[1]).await;
    }
    stage.change_to(&[1], &[1, 2, 3]).await;
    stage.behave(2, CutOff);
    let payee = stage.pay_through(1, "payee").await;
    stage.behave(3, CutOff);
    stage.steal(0, &[1], stage.founders().membership()).await;
    stage.restore_machine(1, backup).await;
    sleep(Duration::from_secs(5)).await;

    // Every member answers the boot gate, but no entry gets through.
    [1, 2].into_iter().for_each(|node| stage.tamper(node, Arc::new(LosesAppends)));
    stage.all_behave(&[2, 3], Sound);
    eventually("Raft to start", async || (stage.nodes[1].status().term > 0).then_some(())).await;
    stage.behave(3, CutOff);
    stage.network.tampers.lock().clear();
    stage.assert_stopped(&[1, 2]).await;
    stage.behave(3, Sound);
    stage.assert_paid(&[1, 2, 3], payee).await;
}

/// The first change adds nobody, so its proof leaves the boot gate nobody new to wait for.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_shown_one_change_learns_a_new_floor_for_the_next() {
    let mut stage = Stage::released(2).await;
    let backups = stage.back_up_each(&[0, 1]);
    stage.change_to(&[0, 1], &[0, 1]).await;
    stage.change_to(&[0, 1], &[1, 2, 3]).await;
    stage.behave(2, CutOff);
    let payee = stage.pay_through(1, "payee").await;
    stage.behave(3, CutOff);
    stage.restore_machines(backups).await;
    for founder in &stage.nodes[..2] {
        founder.show_promotion(stage.promotion_after(3, 0)).await;
    }
    sleep(LONG_SILENCE).await;

    stage.behave(2, Sound);
    stage.assert_stopped(&[1, 2]).await;
    stage.behave(3, Sound);
    stage.assert_paid(&[1, 2, 3], payee).await;
}

/// The node has applied nothing yet, so its answers name an earlier era than its anchor's.
#[tokio::test(start_paused = true)]
async fn a_client_stops_a_node_whose_market_is_behind_its_restored_anchor() {
    let mut stage = Stage::released(1).await;
    stage.change_to(&[0], &[0]).await;
    let backup = stage.back_up_machine(0);
    stage.change_to(&[0], &[0, 1, 2]).await;
    let (payee, notes) = (stage.pay_through(0, "payee").await, stage.take_notes().await);
    stage.all_behave(&[1, 2], CutOff);
    stage.restore_machine(0, backup).await;
    assert_eq!(stage.nodes[0].reads.local_membership().present().serial, 0);

    stage.with_a_reader(&notes, stage.assert_stopped(&[0])).await;
    assert!(stage.nodes[0].status().leader.is_none());
    stage.all_behave(&[1, 2], Sound);
    stage.assert_paid(&[0, 1, 2], payee).await;
}

/// The founders are a majority of the five, so they could complete the change by themselves.
#[tokio::test(start_paused = true)]
async fn founders_that_are_restored_to_the_joint_stage_wait_for_the_newcomers() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.behave(0, CutOff);
    stage.until_these_serve(&[1, 2]).await;
    stage.start(3).await;
    stage.start(4).await;
    *stage.network.grows_without_absentees.lock() = true;
    stage.agree_by(&[1, 2], &[0, 1, 2, 3, 4]).await;
    while stage.anchors[1..3].iter().any(|it| it.saved().incoming().is_none()) {
        sleep(Duration::from_millis(1)).await;
    }
    let backups = [1, 2].map(|node| (node, stage.back_up_machine(node)));
    stage.until_anchored_at(1, &[1, 2, 3, 4]).await;
    let payee = stage.pay_through(1, "payee").await;

    stage.all_behave(&[1, 2, 3, 4], CutOff);
    for (node, backup) in backups {
        stage.restore_machine(node, backup).await;
    }
    stage.behave(0, Sound);
    stage.assert_stopped(&[0, 1, 2]).await;
    stage.all_behave(&[3, 4], Sound);
    stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
}

/// Node 3 joins. The founders are restored, and add node 4 while node 3 is out of reach. Gives the
/// notes of a client that saw the lost change.
async fn complete_a_rival_change() -> (Stage, tempfile::TempDir) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    stage.change_to(&[0, 1], &[0, 1, 2, 3]).await;
    let notes = stage.take_notes().await;
    stage.behave(3, CutOff);
    stage.restore_machines(backups).await;
    stage.until_these_serve(&[0, 1, 2]).await;
    stage.change_to(&[0, 1], &[0, 1, 2, 4]).await;
    (stage, notes)
}

#[tokio::test(start_paused = true)]
async fn the_newcomer_of_a_lost_change_stops_the_members_of_a_rival_until_they_roll_back() {
    let (mut stage, _) = complete_a_rival_change().await;
    let payee = stage.pay_through(0, "payee").await;
    stage.behave(3, Sound);
    sleep(Duration::from_secs(3)).await;
    stage.assert_stopped(&[0, 1, 2]).await;
    // Node 4 hears of the lost change only from the founders.
    let read = timeout(LONG_SILENCE, stage.nodes[4].reads.market()).await;
    assert!(!read.is_ok_and(|it| it.is_ok()), "node 4 serves");
    assert!(stage.nodes[..3].iter().all(|founder| founder.status().fork.is_some()));

    let skip = stage.roll_back().await;
    stage.follow_rollback(4).await;
    stage.until_anchored_at(skip, &[0, 1, 2, 4]).await;
    stage.nodes[4].show_promotion(stage.promotion_after(3, 0)).await;
    stage.assert_paid(&[0, 1, 2, 4], payee).await;
}

#[tokio::test(start_paused = true)]
async fn a_client_that_saw_a_lost_change_stops_a_member_of_a_rival() {
    let (stage, notes) = complete_a_rival_change().await;
    let has_forked = async || stage.nodes[0].status().fork.map(drop);
    stage.with_a_reader(&notes, eventually("the report of a fork", has_forked)).await;
    stage.assert_stopped(&[0]).await;
}

/// To nodes 3 and 4 the proof is one member's word. The founder knows its own signature.
#[tokio::test(start_paused = true)]
async fn a_lost_change_that_a_minority_of_a_rival_endorsed_stops_only_its_signers() {
    let mut stage = Stage::released(1).await;
    let backup = stage.back_up_machine(0);
    stage.change_to(&[0], &[0, 1, 2]).await;
    stage.all_behave(&[1, 2], CutOff);
    stage.restore_machine(0, backup).await;
    // Its operator wrongly gives its word.
    stage.give_word(&[0]);
    stage.until_these_serve(&[0]).await;
    stage.change_to(&[0], &[0, 3, 4]).await;
    for node in [0, 3, 4] {
        stage.nodes[node].show_promotion(stage.promotion_after(1, 0)).await;
    }
    stage.assert_stopped(&[0]).await;
    assert!(stage.nodes[0].status().fork.is_some());
    stage.until_these_serve(&[3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn a_sole_founder_that_starts_with_a_restored_watermark_listens_for_its_newcomers() {
    let mut stage = Stage::released(1).await;
    let (disk, memory) = (stage.back_up(0), stage.memories[0].backup());
    stage.change_to(&[0], &[0, 1, 2]).await;
    let payee = stage.pay_through(0, "payee").await;

    stage.all_behave(&[1, 2], CutOff);
    stage.nodes[0].stop().await;
    stage.memories[0] = memory;
    stage.anchors[0] = Arc::new(MemoryAnchors::new(stage.founders()));
    stage.restart_on(0, Some(disk)).await;
    sleep(Duration::from_secs(1)).await;
    stage.all_behave(&[1, 2], Sound);
    stage.assert_paid(&[0, 1, 2], payee).await;
    assert!(stage.nodes.iter().all(|node| node.status().fork.is_none()));
}

/// Node 0 is the only member of the lost era that is left, so that era could confirm no answer.
#[tokio::test(start_paused = true)]
async fn a_node_that_is_restored_from_an_era_which_was_rolled_back_keeps_no_client_waiting() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    stage.change_to(&[0, 1], &[0, 3, 4]).await;
    // Time for a snapshot that has the change.
    sleep(LONG_SILENCE).await;
    let lost = stage.back_up_machine(0);
    stage.all_behave(&[3, 4], CutOff);
    stage.restore_machines(backups).await;
    let skip = stage.roll_back().await;
    stage.until_anchored_at(skip, &[0, 1, 2]).await;

    stage.restore_machine(0, lost).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(stage.nodes[0].reads.local_membership().present().serial, 1);
    let client = Line::to(&stage, Duration::ZERO).without(&[3, 4]).client();
    assert_eq!(client.agreed_membership().await.unwrap().present().serial, skip);
}

/// Two founders roll an era back while node 2 is away. A client that saw that era accepts the rollback,
/// with its `notes`. Then node 2 is restored from that era, of which it is the only member left.
async fn restore_into_a_lost_era(notes: &std::path::Path) -> (Stage, u64) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    stage.change_to(&[0, 1], &[2, 3, 4]).await;
    sleep(LONG_SILENCE).await;
    let lost = stage.back_up_machine(2);
    let witness = Line::to(&stage, Duration::ZERO).client_of_all_with_notes(notes);
    assert_eq!(witness.agreed_membership().await.unwrap().present().serial, 1);

    stage.all_behave(&[3, 4], CutOff);
    stage.restore_machines(backups).await;
    stage.until_these_serve(&[0, 1, 2]).await;
    let skip = stage.roll_back().await;
    stage.behave(2, CutOff);
    stage.until_anchored_at(skip, &[0, 1]).await;
    let client = Line::to(&stage, Duration::ZERO).without(&[2, 3, 4]).client_with_notes(notes);
    client.accept_rollback().await.unwrap();
    stage.restore_machine(2, lost).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(stage.nodes[2].reads.local_membership().present().serial, 1);
    (stage, skip)
}

#[tokio::test(start_paused = true)]
async fn a_node_with_no_proof_of_a_rollback_keeps_no_client_waiting_that_has_accepted_it() {
    let notes = tempfile::tempdir().unwrap();
    let (stage, skip) = restore_into_a_lost_era(notes.path()).await;
    let client = Line::to(&stage, Duration::ZERO).without(&[3, 4]).client_with_notes(notes.path());
    assert_eq!(client.agreed_membership().await.unwrap().present().serial, skip);
}

// Known issue: a limit, since a client that never gave that era up sees the same when removed keys sign a rollback.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the members are in dispute")]
async fn a_node_with_no_proof_of_a_rollback_keeps_no_new_client_waiting() {
    let (stage, _) = restore_into_a_lost_era(tempfile::tempdir().unwrap().path()).await;
    let client = Line::to(&stage, Duration::ZERO).without(&[3, 4]).client();
    client.agreed_membership().await.unwrap();
}

/// Three founders grow to five, take a payment, and are restored out of the newcomers' reach.
async fn restore_three_of_five() -> (Stage, Address) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    stage.change_to(&[0, 1], &[0, 1, 2, 3, 4]).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.all_behave(&[3, 4], CutOff);
    stage.restore_machines(backups).await;
    (stage, payee)
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_one_restored_founder_holds_keeps_the_others_behind_their_gates() {
    let (stage, payee) = restore_three_of_five().await;
    stage.nodes[0].show_promotion(stage.promotion_after(3, 0)).await;
    stage.assert_stopped(&[0, 1, 2]).await;
    stage.all_behave(&[3, 4], Sound);
    stage.assert_paid(&[0, 1, 2, 3, 4], payee).await;
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_one_restored_founder_holds_stops_the_others_that_serve_already() {
    let (stage, _) = restore_three_of_five().await;
    stage.until_these_serve(&[0, 1, 2]).await;
    stage.nodes[0].show_promotion(stage.promotion_after(3, 0)).await;
    sleep(Duration::from_secs(1)).await;
    stage.assert_stopped(&[0, 1, 2]).await;
}

/// Members of change 1, of which they are a majority, and of no other era.
const LEAVERS: [usize; 4] = [3, 4, 5, 6];

/// Three founders add the [`LEAVERS`], replace those by nodes 7 and 8, and take a payment. Then
/// every node is cut off. Gives the founders' backups, the leavers' backups of change 1, and the payee.
async fn add_and_remove_a_majority() -> (Stage, Backups, [(SimulatedDisk, Anchor); 4], Address) {
    let mut stage = Stage::free_to_grow().await;
    let founders = stage.back_up_each(&[0, 1, 2]);
    stage.change_to(&[0, 1], &[0, 1, 2, 3, 4, 5, 6]).await;
    let leavers = LEAVERS.map(|node| stage.back_up_machine(node));
    stage.change_to(&[0, 1, 2, 3], &[0, 1, 2, 7, 8]).await;
    let payee = stage.pay_through(0, "payee").await;
    (0..9).for_each(|node| stage.behave(node, CutOff));
    (stage, founders, leavers, payee)
}

#[tokio::test(start_paused = true)]
async fn restored_founders_give_up_a_made_up_second_change_for_the_one_that_they_signed() {
    for made_up in [&[0, 3, 4], &[3, 4, 5]] {
        let (mut stage, founders, leavers, payee) = add_and_remove_a_majority().await;
        let mut forged = leavers[0].1.membership();
        stage.forge_an_era(&mut forged, made_up, &LEAVERS.map(key));
        stage.restore_machines(founders).await;
        sleep(Duration::from_secs(1)).await;
        for founder in &stage.nodes[..3] {
            founder.answer_peer(key(3).address(), stage.introduction(&forged)).await.unwrap();
        }
        stage.assert_stopped(&[0, 1, 2]).await;
        stage.all_behave(&[7, 8], Sound);
        stage.assert_paid(&[0, 1, 2, 7, 8], payee).await;
    }
}

/// The leavers run change 1 as a network of their own, and call two seconds before the true members.
#[tokio::test(start_paused = true)]
async fn a_removed_majority_of_a_later_era_cannot_lead_restored_founders_by_calling_first() {
    let (mut stage, founders, leavers, payee) = add_and_remove_a_majority().await;
    stage.trusts_disks = true;
    for (node, backup) in LEAVERS.into_iter().zip(leavers) {
        stage.restore_machine(node, backup).await;
    }
    stage.until_these_serve(&LEAVERS).await;
    stage.trusts_disks = false;

    stage.restore_machines(founders).await;
    sleep(Duration::from_secs(2)).await;
    stage.all_behave(&[7, 8], Sound);
    stage.assert_paid(&[0, 1, 2, 7, 8], payee).await;
}

/// The founders were away for change 2, so they have signed neither the true one nor the leavers' own.
#[tokio::test(start_paused = true)]
async fn a_founder_that_cannot_rank_two_branches_follows_neither() {
    let mut stage = Stage::free_to_grow().await;
    let founder = stage.back_up_machine(0);
    stage.change_to(&[0, 1], &[0, 1, 2, 3, 4, 5, 6]).await;
    let mut rival = stage.anchors[0].saved().membership();
    stage.forge_an_era(&mut rival, &[0, 7, 8], &[3, 4, 5, 6, 7, 8].map(key));
    stage.all_behave(&[0, 1, 2], CutOff);
    stage.until_these_serve(&LEAVERS).await;
    stage.agree_by(&LEAVERS, &[0, 3, 4]).await;
    stage.until_anchored_at(2, &[3, 4]).await;

    stage.restore_machine(0, founder).await;
    sleep(Duration::from_secs(1)).await;
    for _ in 0..40 {
        sleep(Duration::from_millis(500)).await;
        stage.nodes[0].answer_peer(key(7).address(), stage.introduction(&rival)).await.unwrap();
        assert!(!stage.nodes[0].is_past_gate(), "it follows the branch that came first");
    }
    stage.until_anchored_at(2, &[0]).await;
}

/// Loses every entry and every request for a vote, and passes the messages of the boot gate.
struct LosesRaft;

impl Tamper for LosesRaft {
    fn message(&self, _: Lane, message: Bytes) -> Option<Bytes> {
        // The peers' version, the topic, the version of consensus, and three kinds of request.
        (!matches!(message[size_of::<NetworkId>()..], [1, 0, 1, 4..=6, ..])).then_some(message)
    }
}

/// The backup has an entry that no other log has, so the others' floors wait for its node.
#[tokio::test(start_paused = true)]
async fn a_proved_backup_with_the_longest_log_does_not_keep_a_running_majority_waiting() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let leader = stage.leader();
    (0..3).for_each(|node| stage.tamper(node, Arc::new(LosesRaft)));
    let moment = Duration::from_millis(50);
    timeout(moment, stage.pay_through(leader, "before the backup")).await.unwrap_err();
    let backup = stage.back_up(leader);
    timeout(moment, stage.pay_through(leader, "after the backup")).await.unwrap_err();
    sleep(Duration::from_secs(2)).await;

    stage.swap_disks(leader, Some(backup)).await;
    stage.cut_power(&[(leader + 1) % 3, (leader + 2) % 3]).await;
    stage.network.tampers.lock().clear();
    let serving = timeout(Duration::from_secs(10), stage.until_these_serve(&[0, 1, 2]));
    serving.await.expect("the others have listened for 3 s, and need this log");
}

/// A minority of the present members cannot complete the change again, and so make its proof no news.
#[tokio::test(start_paused = true)]
async fn a_founder_from_any_moment_of_a_change_serves_nothing_old_once_it_is_reached() {
    let (mut stage, mut backups) = (Stage::released(1).await, Vec::new());
    stage.start(1).await;
    stage.start(2).await;
    stage.agree_by(&[0], &[0, 1, 2]).await;
    while stage.nodes.iter().any(|node| node.status().anchor == 0) {
        backups.push(stage.back_up_machine(0));
        sleep(Duration::from_millis(100)).await;
    }
    let payee = stage.pay_through(0, "payee").await;

    for (moment, backup) in backups.into_iter().enumerate() {
        stage.all_behave(&[1, 2], CutOff);
        stage.restore_machine(0, backup).await;
        sleep(Duration::from_secs(8)).await;
        stage.all_behave(&[1, 2], Sound);
        sleep(Duration::from_secs(1)).await;
        let read = timeout(Duration::from_secs(2), stage.nodes[0].reads.account(payee)).await;
        assert!(!matches!(read, Ok(Ok(it)) if it.balance != FUNDS), "backup {moment} serves");
    }
    stage.assert_paid(&[0, 1, 2], payee).await;
}
