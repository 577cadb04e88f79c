//! Every disk is restored from before a change of members, the anchors are kept, and a rival change follows.

use std::sync::Arc;
use std::time::Duration;

use coppice_coordinator::machine::MemoryAnchors;
use coppice_market::{Consent, RefusalCode};
use coppice_proof::Address;
use coppice_protocol::{Anchor, Promotion};
use coppice_telemetry::Monitored;
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::network::Manner::CutOff;
use crate::stage::{Stage, key};

const MEMBERS: [usize; 4] = [0, 1, 2, 4];

/// So many changes are `lost`, the first of which added node 3. Then node 4 is added. Gives the anchor of the lost changes.
async fn overrule(lost: usize) -> (Stage, Anchor) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    for _ in 0..lost {
        let signers = stage.anchors[0].saved().present().members.len() / 2 + 1;
        stage.change_to(&[0, 1, 2][..signers], &[0, 1, 2, 3]).await;
    }
    let kept = stage.anchors[0].saved();
    for node in 0..4 {
        stage.nodes[node].stop().await;
        stage.behave(node, CutOff);
    }
    stage.trusts_disks = true;
    for (node, backup) in backups {
        stage.swap_disks(node, Some(backup)).await;
    }
    stage.trusts_disks = false;
    stage.until_these_serve(&[0, 1, 2]).await;
    stage.start(4).await;
    stage.anchors[4] = Arc::new(MemoryAnchors::new(kept.clone()));
    stage.swap_disks(4, None).await;
    stage.agree_by(&[0, 1], &MEMBERS).await;
    let is_renewed = |it: &usize| stage.anchors[*it].saved().present().includes(key(4).address());
    eventually("the anchors to give way", async || MEMBERS.iter().all(is_renewed).then_some(()))
        .await;
    (stage, kept)
}

#[tokio::test(start_paused = true)]
async fn a_member_that_lost_its_disk_before_its_anchor_gave_way_stops_nobody() {
    for lost in [1, 2] {
        let (mut stage, kept) = overrule(lost).await;
        let payee = stage.pay_through(1, "payee").await;
        stage.anchors[0] = Arc::new(MemoryAnchors::new(kept.clone()));
        stage.swap_disks(0, None).await;
        let introduction = stage.introduction(&kept.membership());
        stage.nodes[1].answer_peer(key(0).address(), introduction).await.unwrap();
        stage.assert_paid(&MEMBERS, payee).await;
        stage.cut_power(&MEMBERS).await;
        stage.assert_paid(&MEMBERS, payee).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_proof_of_an_overruled_change_stops_the_members() {
    let (stage, kept) = overrule(2).await;
    for proof in Promotion::all_in(&kept.membership()) {
        stage.nodes[0].show_promotion(proof).await;
    }
    let payee = stage.pay_through(0, "payee").await;
    stage.assert_paid(&MEMBERS, payee).await;
}

/// Machines that were then restored would ignore its proof. They do heed that of another change.
#[tokio::test(start_paused = true)]
async fn an_overruled_change_is_not_made_again() {
    let (mut stage, kept) = overrule(2).await;
    let (signed_at, lease_time) = stage.nodes[0].inspect(|it, _| (it.now(), it.lease_time()));
    let consent = Consent { proposal: kept.present().clone(), signed_at, lease_time };
    let refusal = stage.nodes[0].writes.send(stage.sign(&key(0), consent)).await.unwrap_err();
    assert!(refusal.is(RefusalCode::BadMembers), "{refusal}");

    let ((disk, anchor), overruled) = (stage.back_up_machine(0), stage.anchors[0].overruled());
    stage.change_to(&[0, 1, 2], &MEMBERS).await;
    stage.all_behave(&MEMBERS, CutOff);
    stage.anchors[0] = Arc::new(MemoryAnchors::new(anchor));
    stage.anchors[0].save_overruled(&overruled).await.unwrap();
    stage.swap_disks(0, Some(disk)).await;
    stage.nodes[0].show_promotion(stage.promotion_after(1, 1)).await;
    assert!(stage.nodes[0].readiness().is_err_and(|why| why.contains("change 2")));
}

/// Its anchor never had the lost change, so it has only the members' word that they have given that up.
#[tokio::test(start_paused = true)]
async fn proof_of_an_overruled_change_stops_no_later_newcomer() {
    let (mut stage, kept) = overrule(1).await;
    stage.start(5).await;
    stage.anchors[5] = Arc::new(MemoryAnchors::new(stage.anchors[0].saved()));
    stage.swap_disks(5, None).await;
    stage.agree_by(&[0, 1, 2], &[0, 1, 2, 4, 5]).await;
    stage.until_anchored_at(2, &[0, 1, 2, 4, 5]).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.nodes[5].show_promotion(Promotion::after(&kept.membership(), 0).unwrap()).await;
    stage.assert_paid(&[5], payee).await;
}

#[tokio::test(start_paused = true)]
async fn proof_of_an_overruled_change_stops_no_member_on_a_new_machine() {
    let (mut stage, kept) = overrule(1).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.anchors[1] = Arc::new(MemoryAnchors::new(stage.anchors[0].saved()));
    stage.swap_disks(1, None).await;
    stage.nodes[1].show_promotion(Promotion::after(&kept.membership(), 0).unwrap()).await;
    stage.assert_paid(&MEMBERS, payee).await;
}

/// A founder grows to three, which take a payment. Out of their reach, it is told to trust a disk from before that.
async fn trust_a_founder_s_backup() -> (Stage, Address) {
    let mut stage = Stage::new(1, 0, |_| {}).await;
    let backup = stage.back_up(0);
    stage.change_to(&[0], &[0, 1, 2]).await;
    let payee = stage.pay_through(0, "payee").await;
    stage.all_behave(&[1, 2], CutOff);
    stage.trusts_disks = true;
    stage.swap_disks(0, Some(backup)).await;
    sleep(Duration::from_secs(120)).await;
    (stage, payee)
}

/// Two of three have lost their data, so the runbook has every member start with `--trust-disk`.
#[tokio::test(start_paused = true)]
async fn a_restored_founder_that_is_first_to_trust_its_disk_waits_for_the_last_copy() {
    let (mut stage, payee) = trust_a_founder_s_backup().await;
    stage.cut_power(&[2]).await;
    stage.swap_disks(1, None).await;
    stage.assert_paid(&[0, 1, 2], payee).await;
}

// Known issue: a limit, since the founder sees the same as in the run above, where it must wait. It takes a rollback.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the founder never serves")]
async fn a_restored_founder_that_is_no_majority_of_its_anchor_serves_on_its_operator_s_word() {
    let (stage, _) = trust_a_founder_s_backup().await;
    assert!(stage.nodes[0].status().ready, "the founder never serves");
}
