//! No member leaves with a worker that may have the only copy of a blob.

use std::time::Duration;

use coppice_proof::JobId;
use coppice_testbed::MemoryDisk;
use futures::future::join_all;
use tokio::time::sleep;

use crate::custody::staffed;
use crate::network::Manner;
use crate::stage::{Stage, proof_for};
use crate::vetting::has_won;

const SECOND: Duration = Duration::from_secs(1);

/// Every worker is away with the inputs of a job. Gives the disk of the first node's. Another has drained before.
async fn with_absent_workers() -> (Stage, JobId, MemoryDisk) {
    let (stage, hosts) = staffed(1).await;
    let drained = stage.add_worker(0, "ash").await;
    sleep(5 * SECOND).await;
    drained.worker.drain().await;
    drop(drained);
    let (prover, leaves) = stage.lease_leaves("prover").await;
    for held in &leaves {
        assert!(has_won(&stage.deliver_at(&hosts[0], &prover, held.lease, proof_for(held)).await));
    }
    let root = stage.assignments(&prover).await[0].lease.job;
    (stage, root, hosts[0].disk.clone())
}

fn has_left(stage: &Stage) -> bool {
    stage.nodes[1].reads.local_membership().eras.len() == 2
}

/// The inputs are written off, and the others then try to replace the first node.
async fn replace_in_vain(stage: &mut Stage) {
    sleep(90 * SECOND).await;
    stage.start(3).await;
    stage.agree_by(&[1, 2], &[1, 2, 3]).await;
    sleep(120 * SECOND).await;
    assert!(!has_left(stage), "it has left");
}

async fn see_it_leave_without(inputs_of: JobId, stage: &Stage) {
    sleep(40 * SECOND).await;
    assert!(has_left(stage));
    stage.behave(0, Manner::CutOff);
    stage.nodes[3].reads.inputs(inputs_of).await.unwrap();
}

async fn remove_a_member_whose_worker_is_away(meanwhile: impl AsyncFnOnce(&mut Stage)) {
    let (mut stage, root, disk) = with_absent_workers().await;
    meanwhile(&mut stage).await;
    replace_in_vain(&mut stage).await;
    let _host = stage.start_worker(0, "oak", disk).await;
    see_it_leave_without(root, &stage).await;
}

#[tokio::test(start_paused = true)]
async fn no_member_leaves_while_its_absent_worker_may_have_the_only_copy() {
    remove_a_member_whose_worker_is_away(async |_| {}).await;
}

#[tokio::test(start_paused = true)]
async fn no_member_leaves_after_a_restart_while_its_absent_worker_may_have_the_only_copy() {
    remove_a_member_whose_worker_is_away(async |it| it.restart_processes(&[0]).await).await;
}

#[tokio::test(start_paused = true)]
async fn no_member_leaves_after_a_wipe_while_its_absent_worker_may_have_the_only_copy() {
    remove_a_member_whose_worker_is_away(async |it| it.swap_disks(0, None).await).await;
}

#[tokio::test(start_paused = true)]
async fn no_member_leaves_while_its_worker_has_come_back_after_the_write_off_and_cannot_read() {
    let (stage, root, disk) = with_absent_workers().await;
    sleep(90 * SECOND).await;
    let host = stage.start_worker(0, "oak", disk).await;
    host.disk.with(|platter| platter.fails_to_read = true);
    stage.agree_by(&[1, 2], &[1, 2]).await;
    sleep(120 * SECOND).await;
    assert!(!has_left(&stage), "it has left");

    host.disk.with(|platter| platter.fails_to_read = false);
    sleep(40 * SECOND).await;
    assert!(has_left(&stage));
    drop(host);
    stage.nodes[1].reads.inputs(root).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_member_leaves_once_its_absent_worker_is_revoked_or_is_back_with_an_empty_disk() {
    for is_revoked in [false, true] {
        let ((mut stage, ..), mut hosts) = (with_absent_workers().await, Vec::new());
        stage.restart_processes(&[0]).await;
        replace_in_vain(&mut stage).await;
        match is_revoked {
            true => stage.nodes[0].workers().give_up_on("oak".parse().unwrap()).await,
            false => hosts.push(stage.add_worker(0, "oak").await),
        }
        sleep(40 * SECOND).await;
        assert!(has_left(&stage));
    }
}

#[tokio::test(start_paused = true)]
async fn no_member_leaves_in_a_pause_while_its_absent_worker_may_have_the_only_copy() {
    let (mut stage, root, _) = with_absent_workers().await;
    replace_in_vain(&mut stage).await;
    stage.behave(0, Manner::Vanished);
    sleep(90 * SECOND).await;
    stage.behave(0, Manner::Sound);
    sleep(40 * SECOND).await;
    let is_kept = !has_left(&stage) || stage.nodes[3].reads.inputs(root).await.is_ok();
    assert!(is_kept, "it has taken the last copy with it");
}

#[tokio::test(start_paused = true)]
async fn a_leaver_that_dies_with_the_last_copy_leaves_once_the_others_agree_again() {
    let (stage, ..) = with_absent_workers().await;
    sleep(90 * SECOND).await;
    stage.agree_by(&[1, 2], &[1, 2]).await;
    sleep(10 * SECOND).await;
    stage.behave(0, Manner::Vanished);
    sleep(200 * SECOND).await;
    assert!(!has_left(&stage), "it has left");

    stage.agree_by(&[1, 2], &[0, 1, 2]).await;
    sleep(10 * SECOND).await;
    stage.agree_by(&[1, 2], &[1, 2]).await;
    sleep(40 * SECOND).await;
    assert_eq!(stage.nodes[1].reads.local_membership().present().members.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn after_a_write_off_a_member_leaves_though_one_that_stays_is_down() {
    let stage = Stage::new(5, 1, |_| {}).await;
    let hosts = join_all((0..5).map(|node| stage.add_worker(node, "oak"))).await;
    sleep(5 * SECOND).await;
    let (prover, leaves) = stage.lease_leaves("prover").await;
    for held in &leaves {
        assert!(has_won(&stage.deliver_at(&hosts[0], &prover, held.lease, proof_for(held)).await));
    }
    drop(hosts);
    sleep(90 * SECOND).await;
    stage.nodes[0].workers().give_up_on("oak".parse().unwrap()).await;
    stage.behave(4, Manner::Vanished);
    stage.agree_by(&[1, 2, 3], &[1, 2, 3, 4]).await;
    sleep(120 * SECOND).await;
    assert!(has_left(&stage));
}

#[tokio::test(start_paused = true)]
async fn a_leaver_that_dies_after_it_has_denied_what_is_lost_is_replaced() {
    let (mut stage, ..) = with_absent_workers().await;
    stage.nodes[0].workers().give_up_on("oak".parse().unwrap()).await;
    sleep(90 * SECOND).await;
    stage.start(3).await;
    stage.agree_by(&[1, 2], &[1, 2, 3]).await;
    sleep(10 * SECOND).await;
    assert!(!has_left(&stage), "it dies too late");
    stage.behave(0, Manner::Vanished);
    sleep(200 * SECOND).await;
    assert!(has_left(&stage));
}

/// At the end of each outage the monotonic clocks gain over a second on the lease clock.
#[tokio::test(start_paused = true)]
async fn outages_do_not_date_a_leaver_s_pause_back_to_before_the_agreement() {
    let (stage, ..) = with_absent_workers().await;
    sleep(90 * SECOND).await;
    stage.agree_by(&[1, 2], &[1, 2]).await;
    sleep(10 * SECOND).await;
    stage.behave(0, Manner::Vanished);
    for manner in [Manner::Vanished, Manner::Sound].repeat(16) {
        stage.behave(2, manner);
        sleep(5 * SECOND).await;
    }
    sleep(90 * SECOND).await;
    assert!(!has_left(&stage), "it has taken the last copy with it");
}

// Known issue: to the others, this run is the removal of a dead member, which must succeed.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it has taken the last copy with it")]
async fn no_member_leaves_with_the_only_copy_in_a_pause_that_began_before_the_agreement() {
    let (stage, root, disk) = with_absent_workers().await;
    sleep(90 * SECOND).await;
    stage.behave(0, Manner::Vanished);
    sleep(10 * SECOND).await;
    stage.agree_by(&[1, 2], &[1, 2]).await;
    sleep(90 * SECOND).await;
    stage.behave(0, Manner::Sound);
    let _host = stage.start_worker(0, "oak", disk).await;
    sleep(40 * SECOND).await;
    stage.behave(0, Manner::CutOff);
    assert!(stage.nodes[1].reads.inputs(root).await.is_ok(), "it has taken the last copy with it");
}
