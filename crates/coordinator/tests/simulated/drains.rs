//! A drain that ends lets its worker's disk be deleted. A single coordinator has no other copies.

use std::time::Duration;

use coppice_coordinator::storage::Content;
use coppice_market::{Blob, LeaseTime};
use coppice_worker::blobs::Needs;
use coppice_worker::{Origin, Sweep, Worker};
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::network::Manner;
use crate::stage::{Stage, first_batch, proof_for};
use crate::vetting::has_won;
use crate::worker_host::WorkerHost;
use crate::workers::Farm;

const SECOND: Duration = Duration::from_secs(1);

/// Whether the drain ends in half a minute.
async fn drains(host: &WorkerHost) -> bool {
    timeout(30 * SECOND, host.worker.drain()).await.is_ok()
}

impl Farm {
    /// The first worker starts again, and so has read none of its blobs.
    pub(crate) async fn restart_first_worker(&mut self) {
        let disk = self.hosts.remove(0).disk.clone();
        self.hosts.insert(0, self.stage.start_worker(0, "oak", disk).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_until_its_worker_can_read_the_only_copies() {
    for restarts_coordinator in [false, true] {
        let mut farm = Farm::new(1).await;
        let proofs = farm.fill_first_worker().await;
        if restarts_coordinator {
            farm.stage.restart(0, false).await;
            let disk = farm.hosts.remove(1).disk.clone();
            farm.hosts.push(farm.stage.start_worker(0, "ash", disk).await);
        }
        farm.restart_first_worker().await;
        farm.hosts[0].disk.with(|platter| platter.fails_to_read = true);
        assert!(!drains(&farm.hosts[0]).await && farm.is_repairing());

        farm.hosts[0].disk.with(|platter| platter.fails_to_read = false);
        assert!(drains(&farm.hosts[0]).await);
        assert!(proofs.iter().all(|proof| farm.hosts[1].holds(*proof)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_is_repairing_once_a_move_finds_that_reads_fail() {
    let mut farm = Farm::new(1).await;
    farm.fill_first_worker().await;
    farm.restart_first_worker().await;
    sleep(10 * SECOND).await;
    assert!(!farm.is_repairing());
    farm.hosts[0].disk.with(|platter| platter.fails_to_read = true);
    assert!(!drains(&farm.hosts[0]).await && farm.is_repairing());
}

#[tokio::test(start_paused = true)]
async fn nothing_is_written_off_while_a_worker_that_may_have_it_cannot_read() {
    let mut farm = Farm::new(1).await;
    farm.fill_first_worker().await;
    farm.restart_first_worker().await;
    farm.hosts[0].disk.with(|platter| platter.fails_to_read = true);
    assert!(!drains(&farm.hosts[0]).await);
    sleep(180 * SECOND).await;
    assert_eq!((farm.is_repairing(), farm.stage.nodes[0].status().lost), (true, None));
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_a_final_proof_that_a_restarted_coordinator_has_yet_to_archive() {
    let mut farm = Farm::new(1).await;
    while farm.leases.len() > 1 {
        farm.prove_leaves().await;
        farm.leases = farm.stage.lease_offers(&farm.prover).await;
    }
    let crashed = farm.hosts.remove(1).disk.clone();
    farm.prove_leaves().await;
    sleep(60 * SECOND).await;
    farm.stage.restart(0, false).await;
    farm.restart_first_worker().await;
    assert!(!drains(&farm.hosts[0]).await);

    farm.hosts.push(farm.stage.start_worker(0, "ash", crashed).await);
    assert!(drains(&farm.hosts[0]).await);
    farm.hosts.clear();
    farm.stage.nodes[0].reads.final_proof(first_batch()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_drain_moves_an_undecided_proof() {
    let stage = Stage::with_checks_of(600 * SECOND, 1, 0, |_| {}).await;
    let hosts = [stage.add_worker(0, "oak").await, stage.add_worker(0, "ash").await];
    sleep(5 * SECOND).await;
    let (prover, leases) = stage.lease_leaves("prover").await;
    let proof = proof_for(&leases[0]);
    let delivery = stage.deliver_at(&hosts[0], &prover, leases[0].lease, proof.clone());
    timeout(SECOND, delivery).await.unwrap_err();
    for host in &hosts {
        assert!(host.holds(Blob::of(&proof)) && drains(host).await);
    }
    assert_eq!(stage.nodes[0].workers().built_in.blobs.doubtful(&[Blob::of(&proof)]), []);
}

#[tokio::test(start_paused = true)]
async fn a_drain_moves_the_parts_of_a_final_proof_that_no_majority_has_archived() {
    let mut farm = Farm::new(3).await;
    farm.stage.behave(2, Manner::CutOff);
    farm.hosts.truncate(4);
    sleep(10 * SECOND).await;
    let mut proofs = Vec::new();
    while !farm.leases.is_empty() {
        if farm.leases.len() == 1 {
            farm.stage.disks[1].with(|platter| platter.postpones_rows = true);
        }
        proofs.extend(farm.prove_leaves().await);
        farm.leases = farm.stage.lease_offers(&farm.prover).await;
    }
    sleep(20 * SECOND).await;
    proofs.retain(|proof| farm.hosts[0].holds(*proof));
    assert!(!proofs.is_empty() && drains(&farm.hosts[0]).await);
    let own = &farm.stage.nodes[0].workers().built_in.blobs;
    assert!(own.doubtful(&proofs).iter().all(|proof| farm.hosts[1].holds(*proof)));
}

#[tokio::test(start_paused = true)]
async fn a_proof_whose_store_outlasts_a_drain_is_acknowledged_only_from_another_worker() {
    let farm = Farm::new(1).await;
    let (host, held) = (&farm.hosts[0], &farm.leases[0]);
    *host.link.store_delays.lock() = [8 * SECOND, Duration::ZERO];
    let delivery = farm.stage.deliver_at(host, &farm.prover, held.lease, proof_for(held));
    let (answer, has_drained) = tokio::join!(delivery, sleep(SECOND).then(|()| drains(host)));
    assert!(has_won(&answer) && has_drained, "{answer:?}");
    assert!(farm.hosts[1].holds(Blob::of(&proof_for(held))));
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_moves_slowly_is_not_pruned_where_it_arrives() {
    let farm = Farm::new(1).await;
    let proofs = farm.fill_first_worker().await;
    *farm.hosts[1].link.store_delays.lock() = [12 * SECOND, 8 * SECOND];
    assert!(drains(&farm.hosts[0]).await);
    assert!(proofs.iter().all(|proof| farm.hosts[1].holds(*proof)));
}

#[tokio::test(start_paused = true)]
async fn a_worker_stays_unless_a_sweep_names_everything_and_all_of_that_is_absent() {
    let stage = Stage::new(1, 0, |_| {}).await;
    let content = Content::new("only copy".into()).uncached();
    let blob = content.blob();
    for (blobs, vouched, releases, ends) in [
        (vec![blob], vec![], true, false),
        (vec![], vec![blob.digest], true, false),
        (vec![], vec![], false, false),
        (vec![], vec![], true, true),
    ] {
        let host = stage.add_worker(0, "oak").await;
        let WorkerHost { worker, disk, .. } = &host;
        worker.store(blob, Origin::Given(content.clone()), LeaseTime(u64::MAX)).await.unwrap();
        disk.with(|platter| platter.fails_to_read = true);
        assert_eq!(worker.read(blob, 0..1).await.held(), None);
        let sweep = Sweep {
            needs: Needs { now: LeaseTime(0), blobs, vouched },
            retained: Vec::new(),
            inherits: None,
            releases,
            duty: None,
            amended: worker.checkers.amended(),
        };
        let mut drain = Box::pin(worker.drain());
        assert_eq!((&mut drain).now_or_never(), None);
        for _ in 0..5 {
            worker.sweep(sweep.clone()).await.unwrap();
        }
        assert_eq!(drain.now_or_never().is_some(), ends, "{sweep:?}");
    }
}
