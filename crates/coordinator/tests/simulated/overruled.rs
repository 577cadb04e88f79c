//! Every disk is restored from before a change of members, the anchors are kept, and a rival change follows.

use std::sync::Arc;
use std::time::Duration;

use coppice_coordinator::machine::MemoryAnchors;
use coppice_market::{Consent, Receipt, RefusalCode};
use coppice_proof::Address;
use coppice_protocol::{Anchor, ApiError, Promotion, Rollback};
use coppice_telemetry::Monitored;
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::network::Manner::CutOff;
use crate::stage::{Stage, key, member};

const FOUNDERS: [usize; 3] = [0, 1, 2];
const MEMBERS: [usize; 4] = [0, 1, 2, 4];

/// The founders serve again, without the changes to these `lost` sets of members. Gives the anchor that they have kept.
async fn lose(lost: &[&[usize]]) -> (Stage, Anchor) {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let backups = stage.back_up_each(&[0, 1, 2]);
    for members in lost {
        let signers = stage.anchors[0].saved().present().members.len() / 2 + 1;
        stage.change_to(&[0, 1, 2][..signers], members).await;
    }
    let kept = stage.anchors[0].saved();
    for node in 0..stage.nodes.len() {
        stage.nodes[node].stop().await;
        stage.behave(node, CutOff);
    }
    stage.trusts_disks = true;
    for (node, backup) in backups {
        stage.swap_disks(node, Some(backup)).await;
    }
    stage.trusts_disks = false;
    stage.until_these_serve(&[0, 1, 2]).await;
    (stage, kept)
}

/// So many changes are `lost`, the first of which added node 3. Then node 4 is added.
async fn overrule(lost: usize) -> (Stage, Anchor) {
    let (mut stage, kept) = lose(&vec![&[0, 1, 2, 3][..]; lost]).await;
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

#[tokio::test(start_paused = true)]
async fn a_change_is_cancelled_though_a_lost_change_had_that_serial_and_those_members() {
    let (mut stage, kept) = lose(&[&[0, 1, 2, 3], &FOUNDERS, &FOUNDERS]).await;
    stage.change_to(&[0, 1], &FOUNDERS).await;
    stage.agree_by(&[0, 1], &[0, 1, 2, 5]).await;
    stage.change_to(&[0, 1], &FOUNDERS).await;
    assert_eq!(stage.anchors[0].saved().present(), kept.present());
    stage.change_to(&[0, 1], &MEMBERS).await;
    stage.outlive_reboots(&MEMBERS).await;
}

impl Stage {
    async fn outlive_reboots(&mut self, members: &[usize]) {
        let payee = self.pay_through(0, "payee").await;
        for rebooted in [&members[..1], members] {
            self.cut_power(rebooted).await;
            self.assert_paid(members, payee).await;
        }
    }

    async fn consent_to_add_5(&self, signer: usize) -> Result<Receipt, ApiError> {
        let consent = self.nodes[signer].inspect(|market, _| Consent {
            proposal: market.membership().propose([0, 1, 2, 5].map(member).into()),
            signed_at: market.now(),
            lease_time: market.lease_time(),
        });
        self.nodes[signer].writes.send(self.sign(&key(signer), consent)).await
    }

    /// The founders give up all the changes in their `kept` anchor.
    async fn roll_back_to_the_founders(&mut self, kept: &Anchor) {
        let founders = kept.back_at(0).unwrap().present().clone();
        let mut rollback = Rollback::keeping(founders, kept, 0);
        [0, 1].into_iter().for_each(|signer| rollback.sign(&key(signer)));
        for store in &mut self.anchors[..3] {
            let anchor = rollback.undo_in(kept).unwrap();
            *store = Arc::new(MemoryAnchors::new(anchor).with_rollback(rollback.clone()));
            store.seal(Some(self.clocks[0].true_time())).await.unwrap();
        }
        self.restart_processes(&FOUNDERS).await;
        self.until_anchored_at(rollback.next_serial(), &FOUNDERS).await;
        self.until_these_serve(&FOUNDERS).await;
    }
}

/// Two founders are a majority of three, but not half of five.
#[tokio::test(start_paused = true)]
async fn a_change_that_the_kept_anchors_cannot_follow_is_refused_until_a_rollback() {
    let (mut stage, kept) = lose(&[&[0, 1, 2, 3, 4]]).await;
    stage.consent_to_add_5(0).await.unwrap();
    let refusal = stage.consent_to_add_5(1).await.unwrap_err();
    assert!(refusal.is(RefusalCode::BadMembers), "{refusal}");

    stage.roll_back_to_the_founders(&kept).await;
    for lost_newcomer in [3, 4] {
        stage.anchors[lost_newcomer] = Arc::new(MemoryAnchors::new(stage.anchors[0].saved()));
        stage.restart_on(lost_newcomer, None).await;
    }
    stage.change_to(&[0, 1], &[0, 1, 2, 3, 4]).await;
    for node in &stage.nodes {
        node.show_promotion(Promotion::after(&kept.membership(), 0).unwrap()).await;
    }
    stage.outlive_reboots(&[0, 1, 2, 3, 4]).await;
}

/// Neither gateway sees the other's consent.
#[tokio::test(start_paused = true)]
async fn such_a_change_waits_for_a_rollback_if_its_consents_cross() {
    let (mut stage, kept) = lose(&[&[0, 1, 2, 3, 4]]).await;
    stage.start(5).await;
    tokio::try_join!(stage.consent_to_add_5(0), stage.consent_to_add_5(1)).unwrap();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(
        stage.nodes[0].reads.local_membership().eras.len(),
        1,
        "the anchors are left behind"
    );
    stage.roll_back_to_the_founders(&kept).await;
    stage.outlive_reboots(&FOUNDERS).await;
}

/// As when the backups were taken around an upgrade's switch, which keeps the members.
#[tokio::test(start_paused = true)]
async fn a_rollback_goes_by_the_oldest_backup_if_the_others_have_the_next_change() {
    for older in [&[][..], &[0], &[0, 1]] {
        let mut stage = Stage::new(3, 0, |_| {}).await;
        let backups = stage.back_up_each(older);
        stage.change_to(&[0, 1], &FOUNDERS).await;
        let kept = stage.anchors[0].saved();
        for node in &stage.nodes {
            node.stop().await;
        }
        for (node, backup) in backups {
            stage.log_disks[node] = backup;
            (stage.disks[node], stage.memories[node]) = Default::default();
        }
        stage.roll_back_to_the_founders(&kept).await;
        stage.outlive_reboots(&FOUNDERS).await;
    }
}

/// A founder grows to three, which take a payment. Out of their reach, it is told to trust a disk from before that.
async fn trust_a_founder_s_backup() -> (Stage, Address) {
    let mut stage = Stage::released(1).await;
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
