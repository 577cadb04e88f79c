//! Clients whose calls overlap a change of members.

use std::time::Duration;

use coppice_client::Signer;
use coppice_market::{Member, RefusalCode};
use coppice_testbed::eventually;
use tokio::time::sleep;

use crate::daemon::Line;
use crate::network::Manner;
use crate::stage::{Stage, key, member};

#[tokio::test(start_paused = true)]
async fn a_cancel_that_the_change_overtakes_is_no_consent_to_undo_it() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), key(0));
    stage.agree_by(&[0, 1], &[0, 1, 2, 3]).await;
    let seen = signer.client().agreed_membership().await.unwrap();
    let cancel = seen.propose(seen.present().members.clone());

    stage.start(3).await;
    let known = || stage.nodes[0].reads.local_membership();
    eventually("the change", async || known().transition.is_none().then_some(())).await;
    let signer = Signer::new(Line::to(&stage, Duration::ZERO).client(), key(0));
    let answer = signer.consent_in_era(seen.present().serial, cancel).await;
    assert!(answer.is_err_and(|it| it.is(RefusalCode::StaleConsent)));
    assert_eq!(known().pledges, []);
    signer.consent_in_era(seen.present().serial, seen.latest().clone()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_mover_that_is_told_to_stop_serves_until_its_clients_have_had_a_look() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let client = Line::to(&stage, Duration::ZERO).client();
    let moved = Member { rpc_url: "http://elsewhere:1".into(), ..member(0) };
    let proposal =
        stage.nodes[0].reads.local_membership().propose(vec![moved, member(1), member(2)]);
    for node in [0, 1] {
        Signer::new(client.clone(), key(node)).consent(proposal.clone()).await.unwrap();
    }
    stage.nodes[0].reads.market().await.unwrap();
    let look = async {
        sleep(Duration::from_secs(2)).await;
        stage.nodes[0].reads.market().await
    };
    assert!(tokio::join!(stage.nodes[0].leave(), look).1.is_ok());
}

/// The prover has seen the lost change, and so takes no answer from the restored nodes.
#[tokio::test(start_paused = true)]
async fn a_lease_in_the_backup_is_not_slashed_after_a_restore_that_kept_only_the_anchors() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let stake =
        async |stage: &Stage| stage.nodes[0].reads.account(prover.address()).await.unwrap().stake;
    let (backups, before) = (stage.back_up_each(&[0, 1, 2]), stake(&stage).await);
    stage.change_to(&[0, 1], &[0, 1, 2, 3]).await;
    for node in 0..4 {
        stage.nodes[node].stop().await;
    }
    stage.behave(3, Manner::CutOff);
    backups.into_iter().for_each(|(node, backup)| stage.log_disks[node] = backup);
    stage.cut_power(&[0, 1, 2]).await;
    sleep(leases[0].time_allowed.into()).await;
    stage.roll_back().await;
    stage.until_these_serve(&[0, 1, 2]).await;

    sleep(leases[0].time_allowed.into()).await;
    let is_over = async || {
        stage.assignments(&prover).await.iter().all(|it| it.lease != leases[0].lease).then_some(())
    };
    eventually("the lease to end", is_over).await;
    assert_eq!(stake(&stage).await, before);
}
