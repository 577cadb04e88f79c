//! Remote workers come and go under load, and only a coordinator's own are let in.

use coppice_protocol::tls::{self, Certificate, SERVER_NAME, Verifier};
use coppice_testbed::{Cluster, eventually};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::world::World;

const PROOF_BYTES: u32 = 100_000;

async fn has_checked(cluster: &Cluster, worker: usize) {
    let checks = async || cluster.worker_status(worker).await.filter(|status| status.checks > 0);
    eventually(&format!("worker {worker} to check a proof"), checks).await;
}

async fn is_unlisted(cluster: &Cluster, worker: usize) {
    let is_gone = async || cluster.worker_status(worker).await.is_none().then_some(());
    eventually(&format!("worker {worker} to be dropped"), is_gone).await;
}

/// Waits until a worker's `/readyz` says that it has no link, for a reason that includes `words`.
async fn is_refused(cluster: &mut Cluster, worker: usize, words: &str) {
    let address = cluster.worker_config(worker).listen;
    let probe = async || {
        let (mut socket, mut answer) = (TcpStream::connect(address).await.ok()?, String::new());
        socket.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").await.ok()?;
        socket.read_to_string(&mut answer).await.ok()?;
        (answer.contains("503") && answer.contains(words)).then_some(())
    };
    eventually(&format!("worker {worker} to say \"{words}\""), probe).await;
}

/// A lone coordinator has no other copy, so its workers are killed but keep their disks.
async fn workers_are_added_drained_and_lost(size: usize) {
    let mut cluster = Cluster::start(size).await;
    let mut world = World::with_proofs_of(&cluster, 3, PROOF_BYTES).await;
    world.hire(&cluster, 2).await;
    let events = async {
        for node in 0..size {
            cluster.add_worker(node).await;
        }
        let second = cluster.add_worker(0).await;
        for worker in 0..=second {
            has_checked(&cluster, worker).await;
        }
        cluster.drain_worker(0).await;
        let minority = Vec::from_iter(size - size / 2..size);
        minority.iter().for_each(|&worker| cluster.wipe_worker(worker));
        for worker in minority {
            is_unlisted(&cluster, worker).await;
            cluster.restart_worker(worker);
            has_checked(&cluster, worker).await;
        }
        cluster.kill_worker(second);
        is_unlisted(&cluster, second).await;
        cluster.restart_worker(second);
        has_checked(&cluster, second).await;
    };
    world.keeps_proving(events).await;
    world.audit(&cluster.client()).await;
}

#[tokio::test]
async fn workers_of_one_coordinator_come_and_go() {
    workers_are_added_drained_and_lost(1).await;
}

#[tokio::test]
async fn workers_of_three_coordinators_come_and_go() {
    workers_are_added_drained_and_lost(3).await;
}

#[tokio::test]
async fn workers_of_five_coordinators_come_and_go() {
    workers_are_added_drained_and_lost(5).await;
}

#[tokio::test]
async fn workers_of_seven_coordinators_come_and_go() {
    workers_are_added_drained_and_lost(7).await;
}

#[tokio::test]
async fn a_worker_finds_its_coordinator_again_after_a_restart() {
    let mut cluster = Cluster::start(3).await;
    let worker = cluster.add_worker(0).await;
    let mut world = World::with_proofs_of(&cluster, 3, PROOF_BYTES).await;
    world.hire(&cluster, 2).await;
    let events = async {
        has_checked(&cluster, worker).await;
        cluster.kill(0);
        is_refused(&mut cluster, worker, "no link").await;
        cluster.restart(0);
        let before = cluster.listed(worker).await.checks;
        let more = async || cluster.worker_status(worker).await.filter(|it| it.checks > before);
        eventually("the worker to check again", more).await;
    };
    world.keeps_proving(events).await;
    world.audit(&cluster.client()).await;
}

#[tokio::test]
async fn a_worker_that_stops_while_its_coordinator_is_down_says_to_keep_its_disk() {
    let mut cluster = Cluster::start(1).await;
    let worker = cluster.add_worker(0).await;
    cluster.kill(0);
    let error = cluster.stop_worker(worker).await.unwrap_err();
    assert!(error.to_string().ends_with("keep this disk"), "{error}");
}

#[tokio::test]
async fn a_revoked_worker_is_dropped_and_stays_out_even_after_a_lost_disk() {
    let mut cluster = Cluster::start(3).await;
    let (revoked, other) = (cluster.add_worker(0).await, cluster.add_worker(0).await);
    cluster.revoke_worker(revoked);
    is_unlisted(&cluster, revoked).await;
    cluster.wipe(0);
    is_refused(&mut cluster, revoked, "refused (os error").await;
    cluster.restart(0);
    cluster.listed(other).await;
    is_refused(&mut cluster, revoked, "has been revoked").await;
    assert_eq!(cluster.worker_status(revoked).await, None);
}

#[tokio::test]
async fn a_second_process_with_the_same_credential_is_refused() {
    let mut cluster = Cluster::start(1).await;
    let (first, second) = (cluster.add_worker(0).await, cluster.issue_worker(0));
    cluster.worker_config(second).credential = cluster.worker_config(first).credential.clone();
    cluster.restart_worker(second);
    is_refused(&mut cluster, second, "is linked already").await;
    let address = cluster.worker_config(first).listen.to_string();
    assert_eq!(cluster.listed(first).await.address, Some(address));
}

#[tokio::test]
async fn a_worker_is_let_in_by_no_other_coordinator_and_passes_for_none() {
    let mut cluster = Cluster::start(3).await;
    let credential = Certificate::for_worker(cluster.key(0), "oak".parse().unwrap());
    let connector = TlsConnector::from(std::sync::Arc::new(tls::client(
        Verifier::new(|_| true),
        Some(&credential),
    )));
    let socket = TcpStream::connect(cluster.config(1).peer_listen).await.unwrap();
    let mut stream = connector.connect(SERVER_NAME.try_into().unwrap(), socket).await.unwrap();
    let refusal = stream.read_u8().await.unwrap_err();
    assert!(refusal.to_string().contains("alert"), "{refusal}");

    let worker = cluster.add_worker(0).await;
    let socket = TcpStream::connect(cluster.worker_config(worker).listen).await.unwrap();
    let refusal = connector.connect(SERVER_NAME.try_into().unwrap(), socket).await.unwrap_err();
    assert!(refusal.to_string().contains("not a coordinator's own"), "{refusal}");
}
