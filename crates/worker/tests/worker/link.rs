//! The link between a worker and its coordinator.

use std::time::Duration;

use coppice_market::{Blob, LeaseTime};
use coppice_proof::Digest;
use coppice_protocol::NetworkId;
use coppice_telemetry::Monitored;
use coppice_worker::{Content, Failure, Finding, Needs, Worker};
use futures::future::join_all;
use tokio::time::{Instant, advance, sleep, timeout};

use crate::scene::{CHECK, Scene, order, pattern, proof};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn a_remote_worker_stores_reads_sweeps_and_reports() {
    let scene = Scene::new().await;
    let (remote, bytes) = (scene.remote().await, pattern(9 << 20));
    let blob = Blob::of(&bytes);
    assert_eq!(remote.read(blob, 0..1).await, None);
    let stored = remote.store(order(&bytes, None), Some(Content::new(bytes.clone()))).await;
    assert_eq!(stored, Ok(Finding::Stored));
    assert!(remote.read(blob, 7..usize::MAX).await == Some(bytes.slice(7..)));
    let needs = Needs { now: LeaseTime(0), blobs: vec![Digest::ZERO, blob.digest] };
    assert_eq!(remote.sweep(needs).await, Ok(vec![false, true]));
}

#[tokio::test(start_paused = true)]
async fn giving_up_a_call_cancels_it_at_the_other_end() {
    let scene = Scene::new().await;
    let remote = scene.remote().await;
    let stores = (0..50)
        .map(|number| proof(number, 30_000))
        .map(|(task, bytes)| remote.store(order(&bytes, Some(task)), Some(Content::new(bytes))));
    assert!(timeout(CHECK / 2, join_all(stores)).await.is_err());
    sleep(100 * CHECK).await;
    let status = remote.status();
    assert_eq!((status.name.as_str(), status.checks, status.check_backlog), ("oak", 3, 0));
}

#[tokio::test(start_paused = true)]
async fn a_silent_worker_is_dropped_after_two_seconds_and_comes_back() {
    let scene = Scene::new().await;
    let (remote, cut_at) = (scene.remote().await, Instant::now());
    scene.cut.send_replace(true);
    assert_eq!(remote.store(order(b"lost", None), None).await, Err(Failure::Unreachable));
    assert!((SECOND * 7 / 4..=SECOND * 9 / 4).contains(&cut_at.elapsed()));
    sleep(10 * SECOND).await;
    assert!(scene.attached.lock().upgrade().is_none() && scene.process.readiness().is_err());

    scene.cut.send_replace(false);
    let again = scene.remote().await;
    assert_eq!(again.store(order(b"lost", None), None).await, Err(Failure::NoBytes));
    assert_eq!(remote.store(order(b"lost", None), None).await, Err(Failure::Unreachable));
}

#[tokio::test(start_paused = true)]
async fn time_for_which_neither_end_ran_is_no_silence() {
    let scene = Scene::new().await;
    let remote = scene.remote().await;
    for _ in 0..20 {
        advance(10 * SECOND).await;
        sleep(Duration::from_millis(1)).await;
    }
    assert_eq!(remote.store(order(b"lost", None), None).await, Err(Failure::NoBytes));
}

#[tokio::test(start_paused = true)]
async fn a_worker_of_another_network_is_told_so() {
    let scene = Scene::of(NetworkId(Digest::of(b"other"))).await;
    sleep(SECOND).await;
    assert!(scene.process.readiness().unwrap_err().contains("check the genesis file"));
    assert!(scene.attached.lock().upgrade().is_none() && scene.local.status().blobs == 0);
}
