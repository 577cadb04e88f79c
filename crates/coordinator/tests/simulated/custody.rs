//! No batch is final without its proof, and no prover pays for inputs that nobody can read.

use std::time::Duration;

use coppice_market::{
    Abandon, BatchRecord, FailureCause, Instruction, LeaseOutcome, Order, Registration,
};
use coppice_proof::{BatchId, Sequence};
use coppice_testbed::MemoryDisk;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::network::Manner;
use crate::recollection::outcome;
use crate::stage::{Stage, first_batch, proof_for, transactions};
use crate::vetting::has_won;
use crate::worker_host::WorkerHost;

const SECOND: Duration = Duration::from_secs(1);

pub(crate) async fn staffed(depth: u8) -> (Stage, Vec<WorkerHost>) {
    let stage = Stage::new(3, depth, |_| {}).await;
    let hosts = join_all((0..3).map(|node| stage.add_worker(node, "oak"))).await;
    sleep(5 * SECOND).await;
    (stage, hosts)
}

async fn record(stage: &Stage, batch: BatchId) -> BatchRecord {
    stage.nodes[0].reads.batch(batch).await.unwrap().record
}

fn are_whole(stage: &Stage) -> bool {
    stage.nodes.iter().all(|node| node.status().repairing.is_none())
}

#[tokio::test(start_paused = true)]
async fn a_final_proof_outlives_every_worker_and_a_power_cut_from_the_moment_of_finality() {
    let (mut stage, hosts) = staffed(1).await;
    let (prover, _) = stage.lease_leaves("prover").await;
    while let [held, ..] = &stage.lease_offers(&prover).await[..] {
        assert!(has_won(&stage.deliver_at(&hosts[0], &prover, held.lease, proof_for(held)).await));
    }
    drop(hosts);
    stage.cut_power(&[0, 1, 2]).await;
    sleep(30 * SECOND).await;
    assert!(are_whole(&stage));
    for node in &stage.nodes {
        node.reads.final_proof(first_batch()).await.unwrap();
    }
}

/// Registers a rollup, and names the batches of a whole backlog.
async fn second_rollup<const BACKLOG: usize>(stage: &Stage) -> [BatchId; BACKLOG] {
    let usual = stage.nodes[0].reads.rollup(first_batch().rollup).await.unwrap().registration;
    let terms =
        Registration { name: "heron".parse().unwrap(), backlog_limit: BACKLOG as _, ..usual };
    let order = Order { nonce: 2, id: None, instruction: Instruction::Register(terms.clone()) };
    stage.nodes[0].writes.send(stage.sign(&stage.operator, order)).await.unwrap();
    std::array::from_fn(|number| BatchId::new(terms.name, Sequence(number as u64)))
}

#[tokio::test(start_paused = true)]
async fn a_batch_does_not_wait_for_the_custody_of_another_rollup_s_backlog() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let backlog: [_; 100] = second_rollup(&stage).await;
    let prover = stage.hire("prover", 128).await;
    for batch in backlog.into_iter().chain([first_batch()]) {
        stage.submit_as(batch, &stage.operator, transactions().bytes().clone()).await.unwrap();
    }
    let mut leases = stage.lease_offers(&prover).await;
    let last = [backlog[0], first_batch()];
    while let Some(held) = leases.iter().find(|it| !last.contains(&it.lease.job.batch)) {
        assert!(has_won(&stage.deliver(0, &prover, held.lease, proof_for(held)).await));
        leases = stage.lease_offers(&prover).await;
    }
    stage.disks.iter().for_each(|disk| disk.with(|it| it.sync_delay = SECOND / 2));
    for batch in last {
        let held = leases.iter().find(|it| it.lease.job.batch == batch).unwrap();
        assert!(has_won(&stage.deliver(0, &prover, held.lease, proof_for(held)).await));
    }
    sleep(30 * SECOND).await;
    let final_at = async |batch| record(&stage, batch).await.finality.unwrap().at;
    assert!(final_at(first_batch()).await < final_at(backlog[90]).await);
}

/// Two batches are proved. The second's root is only on these disks, whose workers are gone.
async fn with_lost_root() -> (Stage, [BatchId; 2], Vec<MemoryDisk>) {
    let (stage, mut hosts) = staffed(0).await;
    let [first, second] = second_rollup(&stage).await;
    let prover = stage.hire("prover", 2).await;
    for batch in [first, second] {
        stage.submit_as(batch, &stage.operator, transactions().bytes().clone()).await.unwrap();
    }
    let leases = stage.lease_offers(&prover).await;
    let root_of = |batch| leases.iter().find(|it| it.lease.job.batch == batch).unwrap();
    let (early, late) = (root_of(second), root_of(first));
    assert!(has_won(&stage.deliver_at(&hosts[0], &prover, early.lease, proof_for(early)).await));
    let disks = Vec::from_iter(hosts.drain(..).map(|host| host.disk.clone()));
    assert!(has_won(&stage.deliver(0, &prover, late.lease, proof_for(late)).await));
    (stage, [first, second], disks)
}

/// The workers of all nodes but the first start again.
async fn bring_back(stage: &Stage, disks: Vec<MemoryDisk>) -> Vec<WorkerHost> {
    let mut hosts = Vec::new();
    for (node, disk) in disks.into_iter().enumerate().skip(1) {
        hosts.push(stage.start_worker(node, "oak", disk).await);
    }
    hosts
}

#[tokio::test(start_paused = true)]
async fn a_batch_is_final_soon_after_its_lost_root_returns_during_the_repair() {
    let (stage, [_, second], disks) = with_lost_root().await;
    for _ in 0..200 {
        assert!(stage.nodes[0].status().repairing.is_some());
        sleep(SECOND / 10).await;
    }
    assert_eq!(record(&stage, second).await.finality, None);

    let hosts = bring_back(&stage, disks).await;
    sleep(30 * SECOND).await;
    assert!(are_whole(&stage));
    assert!(record(&stage, second).await.finality.is_some());
    drop(hosts);
    stage.nodes[0].reads.final_proof(second).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_loses_its_root_while_it_waits_its_turn_is_failing_and_never_final() {
    for do_disks_return in [false, true] {
        let (stage, [first, second], disks) = with_lost_root().await;
        for _ in 0..500 {
            assert!(stage.nodes[0].status().repairing.is_some());
            sleep(SECOND / 10).await;
        }
        sleep(40 * SECOND).await;
        assert!(are_whole(&stage) && stage.nodes[0].status().lost.is_some());
        assert!(record(&stage, first).await.finality.is_some());
        let BatchRecord { finality, failing, .. } = record(&stage, second).await;
        assert_eq!((finality, failing.map(|it| it.cause)), (None, Some(FailureCause::InputsLost)));

        if do_disks_return {
            let hosts = bring_back(&stage, disks).await;
            sleep(30 * SECOND).await;
            assert!(are_whole(&stage) && record(&stage, second).await.finality.is_some());
            drop(hosts);
            stage.nodes[0].reads.final_proof(second).await.unwrap();
        } else {
            let BatchId { rollup, sequence: from, epoch } = second;
            let abandon = stage.sign(&stage.operator, Abandon { rollup, from, epoch, data: None });
            stage.nodes[0].writes.send(abandon).await.unwrap();
        }
        sleep(20 * SECOND).await;
        assert!(are_whole(&stage) && stage.nodes.iter().all(|node| node.status().lost.is_none()));
    }
}

#[tokio::test(start_paused = true)]
async fn the_prover_of_a_root_is_paid_though_the_leaves_under_it_are_lost() {
    let (stage, mut hosts) = staffed(1).await;
    let (prover, leaves) = stage.lease_leaves("prover").await;
    for held in &leaves {
        assert!(has_won(&stage.deliver_at(&hosts[0], &prover, held.lease, proof_for(held)).await));
    }
    let root = &stage.lease_offers(&prover).await[0];
    hosts.clear();
    assert!(has_won(&stage.deliver(0, &prover, root.lease, proof_for(root)).await));
    sleep(80 * SECOND).await;
    let BatchRecord { finality, failing, .. } = record(&stage, first_batch()).await;
    assert_eq!((finality, failing.map(|it| it.cause)), (None, Some(FailureCause::InputsLost)));
}

#[tokio::test(start_paused = true)]
async fn a_dead_member_is_replaced_though_nobody_abandons_a_batch_whose_proofs_are_lost() {
    let (mut stage, mut hosts) = staffed(1).await;
    let (prover, leaves) = stage.lease_leaves("prover").await;
    for held in &leaves {
        assert!(has_won(&stage.deliver_at(&hosts[0], &prover, held.lease, proof_for(held)).await));
    }
    stage.behave(2, Manner::CutOff);
    hosts.clear();
    sleep(120 * SECOND).await;
    assert!(stage.nodes[0].status().repairing.is_some(), "the silent member may have them");

    stage.start(3).await;
    stage.agree_by(&[0, 1], &[0, 1, 3]).await;
    sleep(150 * SECOND).await;
    assert_eq!(stage.nodes[0].reads.local_membership().eras.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_leaf_s_prover_keeps_its_bond_if_no_coordinator_can_read_the_batch() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    // The restart empties the caches.
    stage.restart_processes(&[0, 1, 2]).await;
    stage.disks.iter().for_each(|disk| disk.with(|platter| platter.fails_to_read = true));
    sleep(10 * SECOND).await;
    stage.nodes[0].reads.inputs(leases[0].lease.job).await.unwrap_err();
    let stake = async || stage.nodes[0].reads.account(prover.address()).await.unwrap().stake;
    let before = stake().await;
    sleep(Duration::from(leases[0].time_allowed) + 80 * SECOND).await;
    assert!(stage.assignments(&prover).await.iter().all(|it| it.lease != leases[0].lease));
    assert_eq!(stake().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_leaf_s_prover_keeps_its_bond_if_every_read_of_the_batch_hangs() {
    let mut stage = Stage::new(3, 0, |rules| rules.speedup = 10).await;
    let (_, leases) = stage.lease_leaves("prover").await;
    stage.restart_processes(&[0, 1, 2]).await;
    sleep(10 * SECOND).await;
    stage.disks.iter().for_each(|disk| disk.with(|platter| platter.read_delay = 9_000 * SECOND));
    let reads = stage.nodes.iter().map(|node| node.reads.inputs(leases[0].lease.job));
    timeout(3 * SECOND, join_all(reads)).await.unwrap_err();
    let outcome = outcome(&stage, 0, &leases[0]).await;
    assert_eq!(outcome, LeaseOutcome::Excused);
}
