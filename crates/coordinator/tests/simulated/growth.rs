//! A network does not grow to where a restored minority and the members that missed it could start an old era.

use std::time::Duration;

use coppice_market::Stage::{Joint, Learning};
use coppice_market::{Consent, RefusalCode};
use tokio::time::{sleep, timeout};

use crate::later_eras::Backups;
use crate::network::Manner::{CutOff, Sound, Straggling};
use crate::stage::{Stage, key, member};

/// Longer than any time for which a node listens, or is waited for.
const LONG_SILENCE: Duration = Duration::from_secs(70);
const FIVE: [usize; 5] = [0, 1, 2, 3, 4];

/// Node 0 is cut off just after the backups of the other two founders, so it cannot prove those old.
async fn three_with_one_away() -> (Stage, Backups) {
    let stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[1, 2]);
    stage.behave(0, CutOff);
    stage.until_these_serve(&[1, 2]).await;
    (stage, backups)
}

impl Stage {
    async fn agree_on_five(&mut self, signers: &[usize]) {
        for node in self.nodes.len()..5 {
            self.start(node).await;
        }
        self.agree_by(signers, &FIVE).await;
    }

    async fn until_forewarned(&self) {
        let saved = async {
            while self.anchors[..3].iter().any(|it| it.forewarning().is_none()) {
                sleep(Duration::from_millis(1)).await;
            }
        };
        timeout(LONG_SILENCE, saved).await.expect("the founders are forewarned");
    }

    /// Node 0 returns only if the change `serial` needs it. Then two of the five are restored, out of the newcomers' reach.
    async fn complete_and_restore(&mut self, serial: u64, backups: Backups) {
        sleep(LONG_SILENCE).await;
        self.pay_through(1, "meanwhile").await;
        if self.nodes[1].status().anchor < serial {
            self.behave(0, Sound);
        }
        self.until_anchored_at(serial, &[1, 2, 3, 4]).await;
        self.behave(0, CutOff);
        let payee = self.pay_through(1, "payee").await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(self.anchors[1].forewarning(), None, "it could come back to life");

        self.all_behave(&[3, 4], CutOff);
        self.restore_machines(backups).await;
        self.cut_power(&[0]).await;
        self.assert_stopped(&[0, 1, 2]).await;
        self.all_behave(&[3, 4], Sound);
        self.assert_paid(&FIVE, payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_images_of_five_do_not_start_their_era_with_a_founder_that_was_away() {
    let (mut stage, backups) = three_with_one_away().await;
    stage.agree_on_five(&[1, 2]).await;
    stage.complete_and_restore(1, backups).await;
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_if_the_newcomers_came_one_by_one() {
    let (mut stage, backups) = three_with_one_away().await;
    stage.start(3).await;
    stage.agree_by(&[1, 2], &[0, 1, 2, 3]).await;
    stage.until_anchored_at(1, &[1, 2, 3]).await;
    stage.agree_on_five(&[1, 2, 3]).await;
    stage.complete_and_restore(2, backups).await;
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_if_it_can_show_them_an_earlier_change() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[1, 2]);
    stage.change_to(&[0, 1], &[0, 1, 2]).await;
    stage.behave(0, CutOff);
    stage.until_these_serve(&[1, 2]).await;
    stage.agree_on_five(&[1, 2]).await;
    stage.complete_and_restore(2, backups).await;
}

/// Three grow to five, and node 0 is cut off before it has saved the promotion.
async fn lose_one_as_the_change_goes_joint() -> (Stage, Backups) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.agree_on_five(&[1, 2]).await;
    stage.until_forewarned().await;
    // Node 0 has no time to see the others beyond these backups, so it cannot prove them old.
    let backups = stage.back_up_each(&[1, 2]);
    let own = stage.back_up(0);
    while stage.nodes.iter().all(|it| it.reads.local_membership().stage() != Some(Joint)) {
        sleep(Duration::from_millis(1)).await;
    }
    stage.swap_disks(0, Some(own)).await;
    stage.behave(0, CutOff);
    sleep(LONG_SILENCE).await;
    assert_eq!(stage.anchors[0].saved().latest().serial, 0);
    (stage, backups)
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_if_it_has_only_its_forewarning() {
    let (mut stage, backups) = lose_one_as_the_change_goes_joint().await;
    stage.complete_and_restore(1, backups).await;
}

#[tokio::test(start_paused = true)]
async fn nor_do_they_if_it_left_as_the_change_went_joint() {
    let (mut stage, backups) = three_with_one_away().await;
    stage.behave(0, Sound);
    stage.agree_on_five(&[1, 2]).await;
    let stage_of = |node: usize| stage.nodes[node].reads.local_membership().stage();
    while (0..3).all(|node| stage_of(node) != Some(Joint)) {
        sleep(Duration::from_millis(1)).await;
    }
    stage.behave(0, CutOff);
    sleep(LONG_SILENCE).await;
    assert_eq!((stage.anchors[0].saved().latest().serial, stage_of(1)), (0, None));
    stage.complete_and_restore(1, backups).await;
}

#[tokio::test(start_paused = true)]
async fn a_growth_ends_though_a_member_dies_as_it_goes_joint_and_that_one_can_be_replaced() {
    let (mut stage, _) = lose_one_as_the_change_goes_joint().await;
    stage.until_anchored_at(1, &[1, 2, 3, 4]).await;
    stage.change_to(&[1, 2, 3], &[1, 2, 3, 4, 5]).await;
}

/// The founders have saved their forewarnings, the newcomers are cut off, and the power fails.
async fn cut_power_once_forewarned() -> Stage {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.agree_on_five(&[1, 2]).await;
    stage.until_forewarned().await;
    stage.all_behave(&[3, 4], CutOff);
    stage.cut_power(&[0, 1, 2]).await;
    stage.assert_stopped(&[0, 1, 2]).await;
    stage
}

#[tokio::test(start_paused = true)]
async fn forewarned_members_start_with_no_operator_once_the_newcomers_answer() {
    let mut stage = cut_power_once_forewarned().await;
    stage.cut_power(&[3, 4]).await;
    stage.until_anchored_at(1, &FIVE).await;
}

#[tokio::test(start_paused = true)]
async fn a_forewarning_gives_way_to_the_operators_word_and_lapses_with_a_cancellation() {
    let mut stage = cut_power_once_forewarned().await;
    for founder in [0, 1] {
        stage.give_word(&[founder]);
    }
    stage.until_these_serve(&[0, 1, 2]).await;
    stage.change_to(&[0, 1], &[0, 1, 2]).await;
    stage.cut_power(&[0, 1, 2]).await;
    stage.until_these_serve(&[0, 1, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_that_never_came_holds_up_no_start() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.start(3).await;
    stage.agree_by(&[1, 2], &FIVE).await;
    sleep(LONG_SILENCE).await;
    stage.cut_power(&[0, 1, 2, 3]).await;
    stage.until_these_serve(&[0, 1, 2]).await;
}

/// The dead founder's machine may be started again, and then answers for the founders' era.
#[tokio::test(start_paused = true)]
async fn a_growth_that_waits_for_a_dead_member_gives_way_to_its_replacement() {
    let (mut stage, _) = three_with_one_away().await;
    stage.agree_on_five(&[1, 2]).await;
    sleep(LONG_SILENCE).await;
    assert_eq!(stage.nodes[1].reads.local_membership().stage(), Some(Learning));
    stage.change_to(&[1, 2], &[1, 2, 3, 4]).await;

    let (proposal, signed_at, lease_time) = stage.nodes[1].inspect(|market, _| {
        let proposal = market.membership().propose((1..6).map(member).collect());
        (proposal, market.now(), market.lease_time())
    });
    let consent = stage.sign(&key(1), Consent { proposal, signed_at, lease_time });
    let refusal = stage.nodes[1].writes.send(consent).await.unwrap_err();
    assert!(refusal.is(RefusalCode::BadMembers), "{refusal}");

    stage.change_to(&[1, 2, 3], &[1, 3, 4, 5]).await;
    stage.change_to(&[1, 3, 4], &[1, 3, 4, 5, 6]).await;
}

#[tokio::test(start_paused = true)]
async fn a_network_that_allows_for_one_old_disk_grows_with_any_majority() {
    let mut stage = Stage::allowing_for(Some(1), 3).await;
    stage.behave(0, CutOff);
    stage.until_these_serve(&[1, 2]).await;
    stage.agree_on_five(&[1, 2]).await;
    stage.until_anchored_at(1, &[1, 2, 3, 4]).await;
}

#[tokio::test(start_paused = true)]
async fn a_leaver_that_is_only_far_away_bars_no_growth() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let leaver = (stage.leader() + 1) % 3;
    let stayers = [(leaver + 1) % 3, (leaver + 2) % 3];
    stage.behave(leaver, Straggling);
    stage.change_to(&stayers, &[stayers[0], stayers[1], 3]).await;
    stage.change_to(&stayers, &[stayers[0], stayers[1], 3, 4, 5]).await;
}

#[tokio::test(start_paused = true)]
async fn a_leaver_that_stalls_as_its_replacement_goes_joint_bars_no_growth() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.start(3).await;
    stage.agree_by(&[1, 2], &[1, 2, 3]).await;
    while stage.nodes.iter().all(|it| it.reads.local_membership().stage() != Some(Joint)) {
        sleep(Duration::from_millis(1)).await;
    }
    stage.behave(0, CutOff);
    sleep(Duration::from_secs(4)).await;
    stage.behave(0, Sound);
    stage.until_anchored_at(1, &[1, 2, 3]).await;
    stage.change_to(&[1, 2], &[1, 2, 3, 4, 5]).await;
}
