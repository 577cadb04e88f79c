//! Workers come, drain and are lost while the network runs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_coordinator::storage::Content;
use coppice_market::{
    Abandon, Assignment, Blob, LeaseOutcome, Receipt, Span, Upload, UploadTarget,
};
use coppice_proof::{BatchId, Plan};
use coppice_protocol::{Key, SignedRequest};
use coppice_worker::Worker;
use futures::{future::join_all, stream};
use tokio::time::{sleep, timeout};

use crate::confirmation::Mute;
use crate::network::Manner;
use crate::stage::{PROOF_BYTES, Stage, first_batch, proof_for, transactions};
use crate::vetting::has_won;
use crate::worker_host::WorkerHost;

const SECOND: Duration = Duration::from_secs(1);

/// Nodes with two workers each, and a prover that holds sixteen leaves.
pub(crate) struct Farm {
    pub(crate) stage: Stage,
    /// Those of node `n` are at `2n` and `2n + 1`.
    pub(crate) hosts: Vec<WorkerHost>,
    pub(crate) prover: Key,
    pub(crate) leases: Vec<Assignment>,
}

impl Farm {
    pub(crate) async fn new(size: usize) -> Farm {
        Farm::with(size, 2).await
    }

    /// With at most two `workers` for each node.
    pub(crate) async fn with(size: usize, workers: usize) -> Farm {
        let (stage, mut hosts) = (Stage::new(size, 4, |_| {}).await, Vec::new());
        for node in 0..size {
            for name in &["oak", "ash"][..workers] {
                hosts.push(stage.add_worker(node, name).await);
            }
        }
        sleep(5 * SECOND).await;
        let (prover, leases) = stage.lease_leaves("prover").await;
        Farm { stage, hosts, prover, leases }
    }

    /// Delivers each leaf to the next worker, and gives the proofs' names.
    pub(crate) async fn prove_leaves(&self) -> Vec<Blob> {
        let deliver = async |(held, host): (&Assignment, _)| {
            let answer =
                self.stage.deliver_at(host, &self.prover, held.lease, proof_for(held)).await;
            assert!(has_won(&answer), "{answer:?}");
            Blob::of(&proof_for(held))
        };
        join_all(self.leases.iter().zip(self.hosts.iter().cycle()).map(deliver)).await
    }

    /// Proves the leaves, and gives those that the first worker holds.
    pub(crate) async fn fill_first_worker(&self) -> Vec<Blob> {
        let mut proofs = self.prove_leaves().await;
        sleep(10 * SECOND).await;
        proofs.retain(|proof| self.hosts[0].holds(*proof));
        assert!(!proofs.is_empty() && !proofs.iter().any(|proof| self.hosts[1].holds(*proof)));
        proofs
    }

    pub(crate) fn is_repairing(&self) -> bool {
        self.stage.nodes[0].status().repairing.is_some()
    }
}

#[tokio::test(start_paused = true)]
async fn no_long_proof_reaches_the_disk_of_a_coordinator_that_has_a_worker() {
    let mut farm = Farm::new(3).await;
    let by_the_old_port = farm.leases.pop().unwrap();
    let proof = proof_for(&by_the_old_port);
    assert!(has_won(&farm.stage.deliver(0, &farm.prover, by_the_old_port.lease, proof).await));
    farm.prove_leaves().await;
    sleep(10 * SECOND).await;
    assert!(farm.stage.stored().iter().all(|bytes| *bytes < PROOF_BYTES as usize));
    assert!(!farm.is_repairing());
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_is_repairing_from_the_loss_of_a_worker_until_the_blobs_are_back() {
    let mut farm = Farm::new(3).await;
    let proofs = farm.fill_first_worker().await;
    assert!(!farm.is_repairing());

    farm.hosts.remove(0);
    assert!(farm.is_repairing());
    let repaired = async {
        while farm.is_repairing() {
            sleep(SECOND / 100).await;
        }
    };
    timeout(30 * SECOND, repaired).await.unwrap();
    assert!(proofs.iter().all(|proof| farm.hosts[0].holds(*proof)));

    farm.hosts.remove(0);
    assert!(farm.is_repairing());
    sleep(10 * SECOND).await;
    assert!(!farm.is_repairing());
    assert_eq!(farm.stage.nodes[0].workers().built_in.blobs.doubtful(&proofs), []);
}

#[tokio::test(start_paused = true)]
async fn an_undecided_proof_is_restored_if_its_worker_is_lost_during_or_after_a_restart() {
    for is_lost_after in [true, false] {
        let mut stage = Stage::with_checks_of(600 * SECOND, 3, 0, |_| {}).await;
        let host = stage.add_worker(stage.follower(), "oak").await;
        sleep(5 * SECOND).await;
        let (prover, leases) = stage.lease_leaves("prover").await;
        let (node, disk, proof) = (host.node, host.disk.clone(), proof_for(&leases[0]));
        let delivery = stage.deliver_at(&host, &prover, leases[0].lease, proof.clone());
        timeout(SECOND, delivery).await.unwrap_err();
        drop(host);
        stage.restart(node, false).await;
        if is_lost_after {
            let host = stage.start_worker(node, "oak", disk).await;
            sleep(15 * SECOND).await;
            assert!(stage.nodes[node].status().repairing.is_none());
            drop(host);
            assert!(stage.nodes[node].status().repairing.is_some());
        }
        sleep(15 * SECOND).await;
        assert!(stage.nodes[node].status().repairing.is_none());
        assert_eq!(stage.nodes[node].workers().built_in.blobs.doubtful(&[Blob::of(&proof)]), []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_whose_disk_hangs_counts_as_lost() {
    let mut farm = Farm::new(3).await;
    let last = &farm.leases.pop().unwrap();
    let proofs = farm.fill_first_worker().await;
    farm.hosts[0].disk.with(|platter| platter.sync_delay = 1_000 * SECOND);
    let deliver = farm.stage.deliver_at(&farm.hosts[0], &farm.prover, last.lease, proof_for(last));
    assert!(has_won(&deliver.await));
    // The write's caller gives up, and the disk still hangs.
    let hung = farm.hosts[0].worker.blobs.put(Content::new("hung".into()), Default::default());
    timeout(SECOND, hung).await.unwrap_err();
    sleep(40 * SECOND).await;
    assert_eq!(farm.stage.nodes[0].workers().open().len(), 1);
    assert!(!farm.is_repairing() && proofs.iter().all(|proof| farm.hosts[1].holds(*proof)));
}

#[tokio::test(start_paused = true)]
async fn a_worker_whose_reads_hang_counts_as_lost() {
    let mut farm = Farm::new(3).await;
    let proofs = farm.fill_first_worker().await;
    farm.restart_first_worker().await;
    sleep(10 * SECOND).await;
    farm.hosts[0].disk.with(|platter| platter.read_delay = 1_000 * SECOND);
    timeout(SECOND, farm.hosts[0].worker.read(proofs[0], 0..1)).await.unwrap_err();
    sleep(20 * SECOND).await;
    assert_eq!(farm.stage.nodes[0].workers().open().len(), 1);
    let own = farm.stage.nodes[0].workers().built_in.blobs.doubtful(&proofs);
    assert!(!farm.is_repairing() && own.iter().all(|proof| farm.hosts[1].holds(*proof)));
}

#[tokio::test(start_paused = true)]
async fn repair_does_not_wait_for_a_disk_that_hangs() {
    let mut farm = Farm::with(3, 1).await;
    let mut proofs = farm.prove_leaves().await;
    sleep(10 * SECOND).await;
    proofs.retain(|proof| farm.hosts[0].holds(*proof));
    farm.restart_first_worker().await;
    sleep(10 * SECOND).await;
    farm.hosts[0].disk.with(|it| (it.read_delay, it.sync_delay) = (1_000 * SECOND, 1_000 * SECOND));
    let hung = farm.hosts[0].worker.blobs.put(Content::new("hung".into()), Default::default());
    timeout(SECOND, hung).await.unwrap_err();
    sleep(18 * SECOND).await;
    assert_eq!(farm.stage.nodes[0].workers().built_in.blobs.doubtful(&proofs), []);
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_meets_a_full_worker_is_stored_by_another() {
    let farm = Farm::new(1).await;
    let (held, proof) = (&farm.leases[0], proof_for(&farm.leases[0]));
    farm.hosts[0].disk.with(|platter| platter.leave_free(0, 1 << 30));
    sleep(SECOND).await;
    assert!(has_won(&farm.stage.deliver_at(&farm.hosts[0], &farm.prover, held.lease, proof).await));
    assert!(farm.hosts[1].holds(Blob::of(&proof_for(held))));
}

#[tokio::test(start_paused = true)]
async fn blobs_leave_a_worker_that_has_its_link_and_a_blocked_port() {
    let farm = Farm::new(1).await;
    let proofs = farm.fill_first_worker().await;
    farm.stage.network.workers.lock().retain(|(_, name), _| name.as_str() != "oak");
    timeout(30 * SECOND, farm.hosts[0].worker.drain()).await.unwrap();
    assert!(proofs.iter().all(|proof| farm.hosts[1].holds(*proof)));
}

#[tokio::test(start_paused = true)]
async fn the_only_copies_move_to_a_sibling_before_a_drain_ends() {
    let mut farm = Farm::new(1).await;
    let proofs = farm.fill_first_worker().await;
    timeout(30 * SECOND, farm.hosts[0].worker.drain()).await.unwrap();
    assert!(proofs.iter().all(|proof| farm.hosts[1].holds(*proof)));
    timeout(30 * SECOND, farm.hosts[1].worker.drain()).await.unwrap();
    farm.hosts.clear();
    assert!(!farm.is_repairing());
    assert_eq!(farm.stage.nodes[0].workers().built_in.blobs.doubtful(&proofs), []);
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_to_a_coordinator_and_its_workers_loses_nothing() {
    let mut farm = Farm::new(1).await;
    let proofs = farm.prove_leaves().await;
    let disks = Vec::from_iter(farm.hosts.drain(..).map(|host| host.disk.clone()));
    farm.stage.cut_power(&[0]).await;
    sleep(20 * SECOND).await;
    assert!(farm.is_repairing());

    for (disk, name) in disks.into_iter().zip(["oak", "ash"]) {
        farm.hosts.push(farm.stage.start_worker(0, name, disk).await);
    }
    sleep(20 * SECOND).await;
    assert!(!farm.is_repairing());
    assert!(proofs.iter().all(|proof| farm.hosts.iter().any(|host| host.holds(*proof))));
}

#[tokio::test(start_paused = true)]
async fn a_forgery_outlives_every_worker() {
    let mut farm = Farm::new(3).await;
    let (lease, forgery) = (farm.leases[0].lease, Bytes::from(vec![7; PROOF_BYTES as usize]));
    let answer = farm.stage.deliver_at(&farm.hosts[0], &farm.prover, lease, forgery.clone()).await;
    assert!(matches!(answer, Ok(Receipt::Delivered(LeaseOutcome::Forged { .. }))), "{answer:?}");
    farm.hosts.clear();
    for node in &farm.stage.nodes {
        assert_eq!(node.reads.slash(lease).await.unwrap().proof, Some(forgery.clone()));
    }
}

#[tokio::test(start_paused = true)]
async fn space_adds_up_over_workers_and_a_name_is_taken_once() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let spare = async || {
        sleep(SECOND).await;
        stage.nodes[0].status().spare_bytes
    };
    let (alone, host) = (spare().await, stage.add_worker(0, "oak").await);
    assert!(spare().await > alone + alone / 2);
    assert!(stage.nodes[0].workers().attach(host.worker.clone()).is_err());
    drop(host);
    assert!(spare().await <= alone);
}

/// The log still commits, so the proof is accepted. But no second member confirms that entry.
#[tokio::test(start_paused = true)]
async fn a_worker_gets_no_receipt_that_a_majority_has_not_confirmed() {
    let Farm { stage, hosts, prover, leases } = Farm::with(3, 1).await;
    let (leader, mute) = (stage.leader(), stage.follower());
    stage.behave(3 - leader - mute, Manner::CutOff);
    stage.tamper(mute, Arc::new(Mute));
    let (lease, proof) = (leases[0].lease, proof_for(&leases[0]));
    let answer = stage.deliver_at(&hosts[leader], &prover, lease, proof).await;
    assert!(answer.unwrap_err().message.starts_with("no majority confirms"));
}

/// With a minority dead, each of the others holds every proof.
#[tokio::test(start_paused = true)]
async fn each_coordinator_reserves_space_for_all_the_proofs_of_an_open_batch() {
    let stage = Stage::new(3, 4, |_| {}).await;
    let _host = stage.add_worker(0, "oak").await;
    let spare = async || {
        sleep(5 * SECOND).await;
        Vec::from_iter(stage.nodes.iter().map(|node| node.status().spare_bytes))
    };
    let before = spare().await;
    let jobs = 2 * stage.lease_leaves("prover").await.1.len() as u64 - 1;
    for (before, after) in before.into_iter().zip(spare().await) {
        assert!(before - after >= jobs * u64::from(PROOF_BYTES), "{} bytes", before - after);
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_that_does_not_return_to_its_restarted_coordinator_is_listed_nowhere() {
    let mut stage = Stage::new(3, 0, |_| {}).await;
    let is_listed = |stage: &Stage, node: usize| {
        stage.nodes[node].workers().directory.all().iter().any(|it| it.worker.is_some())
    };
    let _host = stage.add_worker(0, "oak").await;
    sleep(SECOND).await;
    assert!(is_listed(&stage, 1) && is_listed(&stage, 2));

    stage.behave(2, Manner::CutOff);
    stage.restart_processes(&[0]).await;
    sleep(20 * SECOND).await;
    stage.behave(2, Manner::Sound);
    sleep(5 * SECOND).await;
    assert!(!is_listed(&stage, 1) && !is_listed(&stage, 2));
}

/// Only one node gets the operator's first request. Its second brings the witness, and the others
/// prune that as soon as the leaf is proved, or the batch abandoned.
#[tokio::test(start_paused = true)]
async fn a_lost_copy_of_a_witness_that_no_request_can_use_any_more_is_not_missed() {
    let stage = Stage::new(3, 0, |_| {}).await;
    let (stranded, witness) = (stage.follower(), Bytes::from(vec![7; 50_000]));
    let host = stage.add_worker(stranded, "oak").await;
    sleep(5 * SECOND).await;
    let (blob, target) = (Blob::of(&witness), UploadTarget::Witness(first_batch()));
    let batch = transactions().with_plan(Plan::even(transactions().count(), [Some(blob)])).unwrap();
    stage.submit(&stage.operator, batch.bytes().clone()).await.unwrap();
    let (key, network) = (&stage.operator, stage.nodes[0].genesis().id());
    let upload = |node: usize, expires_at| {
        let upload = Upload { target, blob };
        let request = SignedRequest::expiring(key, network, key.address(), upload, expires_at);
        stage.nodes[node].writes.upload_blob(request, stream::iter([Ok(witness.clone())]))
    };
    sleep(SECOND).await;
    stage.behave(stranded, Manner::CutOff);
    timeout(SECOND / 10, upload(stranded, None)).await.unwrap_err();
    assert!(host.holds(blob));
    sleep(SECOND).await;
    let now = stage.nodes[0].inspect(|market, _| market.lease_time());
    upload(stage.leader(), Some(now + Span::seconds(60))).await.unwrap();
    let BatchId { rollup, sequence: from, epoch } = first_batch();
    let abandon = stage.sign(&stage.operator, Abandon { rollup, from, epoch, data: None });
    stage.nodes[stage.leader()].writes.send(abandon).await.unwrap();
    sleep(10 * SECOND).await;
    stage.behave(stranded, Manner::Sound);
    sleep(5 * SECOND).await;

    drop(host);
    sleep(15 * SECOND).await;
    assert_eq!(stage.nodes[stranded].status().repairing, None);
}
