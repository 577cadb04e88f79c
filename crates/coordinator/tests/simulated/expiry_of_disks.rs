//! With no running majority, a node starts by itself only if it has served within the last hour, and its files are no copies.

use std::sync::Arc;
use std::time::Duration;

use coppice_coordinator::NodeError;
use coppice_coordinator::machine::{MemoryAnchors, Stamp, WallClock};
use coppice_market::Membership;
use futures::FutureExt;
use tokio::time::{advance, sleep};

use crate::network::Manner::CutOff;
use crate::stage::Stage;

const ALL: [usize; 3] = [0, 1, 2];
const MINUTE: Duration = Duration::from_secs(60);
const EXPIRED: &str = "has not served within the last hour";

impl Stage {
    /// Does as `coppice coordinator resume` does.
    pub(crate) fn give_word(&self, nodes: &[usize]) {
        for &node in nodes {
            self.anchors[node].stamp(Some(self.clocks[node].now())).now_or_never();
        }
    }

    async fn stay_down(&self, nodes: &[usize], length: Duration) {
        self.all_behave(nodes, CutOff);
        for &node in nodes {
            self.nodes[node].stop().await;
        }
        advance(length).await;
    }

    async fn assert_waiting(&self, nodes: &[usize], reason: &str) {
        self.assert_stopped(nodes).await;
        for &node in nodes {
            assert!(self.waits_for(node, reason) && self.waits_for(node, "coordinator resume"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_network_that_was_off_for_under_an_hour_starts_by_itself_unless_it_is_small_and_rebooted()
{
    for all in [&ALL[..1], &ALL[..2], &ALL] {
        let mut stage = Stage::new(all.len(), 0, |_| {}).await;
        let payee = stage.pay_through(0, "payee").await;
        stage.stay_down(all, 59 * MINUTE).await;
        match all.len() > Membership::SMALL_ERA {
            true => stage.reboot_unattended(all).await,
            false => stage.restart_processes(all).await,
        }
        stage.assert_paid(all, payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_was_off_for_longer_needs_the_word_of_half_its_operators_even_with_watermarks() {
    for (size, has_watermarks) in (1..=3).flat_map(|size| [(size, false), (size, true)]) {
        let (all, half) = (&ALL[..size], size.div_ceil(2));
        let mut stage = Stage::new(size, 0, |_| {}).await;
        let payee = stage.pay_through(0, "payee").await;
        stage.stay_down(all, 61 * MINUTE).await;
        match has_watermarks {
            true => stage.restart_processes(all).await,
            false => stage.reboot_unattended(all).await,
        }
        stage.give_word(&all[..half - 1]);
        stage.assert_waiting(&all[half - 1..], EXPIRED).await;
        stage.give_word(&all[..half]);
        stage.assert_paid(all, payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_operator_s_word_expires_too_and_is_used_up_by_serving() {
    let mut stage = Stage::new(1, 0, |_| {}).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.stay_down(&[0], MINUTE).await;
    stage.give_word(&[0]);
    advance(61 * MINUTE).await;
    stage.restart_processes(&[0]).await;
    stage.assert_waiting(&[0], EXPIRED).await;

    stage.give_word(&[0]);
    stage.assert_paid(&[0], payee).await;
    let backup = stage.back_up(0);
    sleep(Duration::from_secs(1)).await;
    stage.restart_on(0, Some(backup)).await;
    stage.assert_waiting(&[0], "older than one that it has served on").await;
}

#[tokio::test(start_paused = true)]
async fn a_word_that_is_given_to_a_serving_node_is_used_up_too() {
    let mut stage = Stage::new(1, 0, |_| {}).await;
    let backup = stage.back_up(0);
    stage.pay_through(0, "payee").await;
    sleep(Duration::from_secs(1)).await;
    stage.give_word(&[0]);
    sleep(Duration::from_secs(1)).await;
    stage.restart_on(0, Some(backup)).await;
    stage.assert_waiting(&[0], "older than one that it has served on").await;
}

#[tokio::test(start_paused = true)]
async fn a_word_is_not_for_files_that_were_restored_after_it() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.pay_through(0, "payee").await;
    stage.stay_down(&ALL, MINUTE).await;
    for node in ALL {
        let word = Some(stage.clocks[node].now());
        let stamp = Stamp { is_intact: true, is_copy: true, word, ..Stamp::default() };
        let anchors = MemoryAnchors::new(stage.anchors[node].saved());
        stage.anchors[node] = Arc::new(anchors.with_stamp(stamp));
    }
    stage.restart_processes(&ALL).await;
    stage.assert_waiting(&ALL, "its files are copies").await;
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_has_gone_back_is_no_proof_of_youth_even_when_it_has_caught_up() {
    let mut stage = Stage::new(1, 0, |_| {}).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.stay_down(&[0], Duration::ZERO).await;
    stage.clocks[0].set_skew(-60_000);
    stage.restart_processes(&[0]).await;
    sleep(2 * MINUTE).await;
    stage.assert_waiting(&[0], "its clock is behind").await;
    stage.clocks[0].set_skew(0);
    stage.assert_paid(&[0], payee).await;
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_has_always_been_wrong_makes_no_disk_old() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.clocks[0].set_skew(86_400_000);
    let payee = stage.pay_through(0, "payee").await;
    sleep(Duration::from_secs(1)).await;
    stage.stay_down(&ALL, MINUTE).await;
    stage.restart_processes(&[0, 1]).await;
    stage.assert_paid(&[0, 1], payee).await;
}

#[tokio::test(start_paused = true)]
async fn an_expired_disk_needs_no_operator_beside_a_running_majority() {
    for has_watermark in [false, true] {
        let mut stage = Stage::new(3, 0, |_| {}).await;
        stage.stay_down(&[2], Duration::ZERO).await;
        let payee = stage.pay_through(0, "payee").await;
        stage.clocks[2].set_skew(7_200_000);
        match has_watermark {
            true => stage.restart_processes(&[2]).await,
            false => stage.reboot_unattended(&[2]).await,
        }
        stage.assert_paid(&ALL, payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_of_every_member_wait_however_young_they_are() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let payee = stage.pay_through(0, "payee").await;
    for node in ALL {
        stage.anchors[node] = Arc::new(MemoryAnchors::copied(stage.anchors[node].saved()));
    }
    stage.cut_power(&ALL).await;
    stage.assert_waiting(&ALL, "its files are copies").await;
    stage.give_word(&[0, 1]);
    stage.assert_paid(&ALL, payee).await;
}

/// Node 1 forgets a payment that only it and node 0 had, and node 2 has been down since node 1's snapshot.
#[tokio::test(start_paused = true)]
async fn a_machine_that_is_restored_with_its_memory_makes_no_majority_with_one_that_was_down_for_an_hour()
 {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.stay_down(&[2], Duration::ZERO).await;
    stage.until_these_serve(&[0, 1]).await;
    let (disk, memory) = (stage.back_up(1), stage.memories[1].backup());
    let payee = stage.pay_through(0, "payee").await;
    stage.stay_down(&[0, 1], Duration::ZERO).await;
    // The restored machine has its old clock again.
    stage.clocks[2].set_skew(7_200_000);
    stage.memories[1] = memory;
    stage.restart_on(1, Some(disk)).await;
    stage.restart_processes(&[2]).await;
    stage.assert_stopped(&[1, 2]).await;
    assert!(stage.waits_for(2, EXPIRED));

    stage.restart_processes(&[0]).await;
    stage.give_word(&[2]);
    stage.assert_paid(&[0, 2], payee).await;
}

/// Otherwise it could make such a majority too.
#[tokio::test(start_paused = true)]
async fn a_node_that_was_cut_off_for_an_hour_goes_through_its_gate_again() {
    let stage = Stage::new(3, 0, |_| {}).await;
    stage.stay_down(&[0, 1], Duration::ZERO).await;
    sleep(Duration::from_secs(10)).await;
    let failure = || stage.nodes[2].failed().now_or_never();
    advance(59 * MINUTE).await;
    sleep(Duration::from_secs(1)).await;
    assert!(failure().is_none());
    sleep(MINUTE).await;
    assert!(matches!(failure(), Some(NodeError::Expired)));
}

#[tokio::test(start_paused = true)]
async fn nodes_that_have_rebooted_name_the_dead_member_that_they_wait_for_and_the_ways_out() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.stay_down(&[2], Duration::ZERO).await;
    stage.reboot_unattended(&[0, 1]).await;
    stage.assert_stopped(&[0, 1]).await;
    for words in [&stage.nodes[2].address().to_string(), "empty disk", "--trust-disk"] {
        assert!(stage.waits_for(0, words), "{words}");
    }
}
