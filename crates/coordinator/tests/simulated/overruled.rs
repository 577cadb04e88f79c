//! Release 0.3.0 has given up some changes of members for a rival, and their proofs are still about.

use std::sync::Arc;

use coppice_coordinator::machine::MemoryAnchors;
use coppice_market::Membership;
use coppice_protocol::Promotion;

use crate::stage::{Stage, key};

const MEMBERS: [usize; 4] = [0, 1, 2, 4];

/// The founders have added node 4. Gives also the longer chain of a history in which they added node 3.
async fn rivals() -> (Stage, Membership) {
    let mut lost = Stage::new(3, 0, |_| {}).await;
    lost.change_to(&[0, 1], &[0, 1, 2, 3]).await;
    lost.change_to(&[0, 1, 2], &[0, 1, 2, 3]).await;
    let mut stage = Stage::new(3, 0, |_| {}).await;
    stage.start(3).await;
    stage.change_to(&[0, 1], &MEMBERS).await;
    (stage, lost.anchors[0].saved().membership())
}

#[tokio::test(start_paused = true)]
async fn no_proof_of_an_overruled_change_stops_the_members() {
    let (mut stage, lost) = rivals().await;
    for node in MEMBERS {
        let overruled = Promotion::all_in(&lost).map(|it| it.proposal.digest()).collect();
        let store = MemoryAnchors::new(stage.anchors[node].saved()).with_overruled(overruled);
        stage.anchors[node] = Arc::new(store);
    }
    stage.restart_processes(&MEMBERS).await;
    let payee = stage.pay_through(0, "payee").await;
    for proof in Promotion::all_in(&lost) {
        stage.nodes[0].show_promotion(proof).await;
    }
    stage.nodes[1].answer_peer(key(0).address(), stage.introduction(&lost)).await.unwrap();
    stage.assert_paid(&MEMBERS, payee).await;
    stage.cut_power(&MEMBERS).await;
    stage.assert_paid(&MEMBERS, payee).await;
}

#[tokio::test(start_paused = true)]
async fn the_same_proofs_stop_a_member_that_has_not_overruled_them() {
    let (stage, lost) = rivals().await;
    for proof in Promotion::all_in(&lost) {
        stage.nodes[0].show_promotion(proof).await;
    }
    stage.assert_stopped(&[0]).await;
}
