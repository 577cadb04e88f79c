//! Storing, checking and pruning.

use bytes::Bytes;
use coppice_market::{Blob, LeaseTime};
use coppice_proof::Digest;
use coppice_testbed::MemoryDisk;
use coppice_worker::{Content, Failure, Finding, Needs, Order, Worker};
use futures::future::join_all;
use tokio::time::{Duration, sleep, timeout};

use crate::scene::{CHECK, local, order, pattern, proof};

fn needs(seconds: u64, blobs: &[&[u8]]) -> Needs {
    let blobs = blobs.iter().map(|bytes| Digest::of(bytes)).collect();
    Needs { now: LeaseTime(seconds * 1_000), blobs }
}

#[tokio::test(start_paused = true)]
async fn a_finding_comes_only_once_the_bytes_would_survive_a_power_cut() {
    let disk = MemoryDisk::default();
    disk.with(|disk| disk.sync_delay = 10 * CHECK);
    let (worker, (task, bytes)) = (local(&disk).await, proof(0, 20_000));
    let finding = worker.store(order(&bytes, Some(task)), Some(Content::new(bytes.clone()))).await;
    let Ok(Finding::Valid { seal, .. }) = finding else { panic!("{finding:?}") };
    assert!(!seal.is_empty() && bytes.starts_with(&seal));
    assert_eq!(local(&disk.backup()).await.sweep(needs(0, &[&bytes])).await, Ok(vec![true]));
}

#[tokio::test(start_paused = true)]
async fn a_forgery_is_kept_only_if_there_is_space_for_evidence() {
    let (worker, (task, _), junk) =
        (local(&MemoryDisk::default()).await, proof(0, 0), pattern(999));
    let store = async |keeps_forgery| {
        let order = Order { keeps_forgery, ..order(&junk, Some(task.clone())) };
        (worker.store(order, Some(Content::new(junk.clone()))).await, worker.status().blobs)
    };
    assert_eq!(store(false).await, (Err(Failure::Discarded), 0));
    assert_eq!(store(true).await, (Ok(Finding::Forged), 1));
    assert_eq!(worker.store(order(b"absent", None), None).await, Err(Failure::NoBytes));
}

#[tokio::test(start_paused = true)]
async fn a_long_queue_reads_its_proofs_back_and_no_sweep_takes_them_meanwhile() {
    let disk = MemoryDisk::default();
    let worker = local(&disk).await;
    let stores =
        join_all((0..180).map(|number| proof(number, 1 << 20)).map(|(task, bytes)| {
            worker.store(order(&bytes, Some(task)), Some(Content::new(bytes)))
        }));
    let sweeps = async {
        for turn in 0..20 {
            worker.sweep(needs(turn * 100, &[])).await.unwrap();
            sleep(CHECK).await;
        }
        assert!(worker.status().check_backlog > 50);
    };
    let (findings, ()) = tokio::join!(stores, sweeps);
    assert!(findings.iter().all(|finding| matches!(finding, Ok(Finding::Valid { .. }))));
    assert!(disk.with(|disk| disk.bytes_read) > 0);
}

#[tokio::test(start_paused = true)]
async fn a_check_that_is_given_up_while_queued_is_skipped() {
    let worker = local(&MemoryDisk::default()).await;
    let stores = (0..50)
        .map(|number| proof(number, 0))
        .map(|(task, bytes)| worker.store(order(&bytes, Some(task)), Some(Content::new(bytes))));
    assert!(timeout(CHECK / 2, join_all(stores)).await.is_err());
    sleep(100 * CHECK).await;
    assert_eq!((worker.status().checks, worker.status().check_backlog), (3, 0));
}

#[tokio::test(start_paused = true)]
async fn rot_is_reported_at_once_after_a_restart_and_otherwise_by_the_scrub() {
    let (disk, [a, b, c]) = (MemoryDisk::default(), [5_000, 5_001, 5_002].map(pattern));
    let worker = local(&disk).await;
    for bytes in [&a, &b, &c] {
        worker.store(order(bytes, None), Some(Content::new(bytes.clone()))).await.unwrap();
    }
    disk.with(|disk| disk.flip(1_000));
    let restarted = local(&disk.backup()).await;
    assert_eq!(restarted.sweep(needs(0, &[&a, &b])).await, Ok(vec![false, true]));
    restarted.sweep(needs(60, &[&b])).await.unwrap();
    assert_eq!(restarted.status().blobs, 1);

    sleep(Duration::from_secs(60)).await;
    assert_eq!(worker.sweep(needs(0, &[&a, &b])).await, Ok(vec![false, true]));
}

#[tokio::test(start_paused = true)]
async fn the_holder_that_is_asked_first_serves_one_read_from_memory() {
    let disk = MemoryDisk::default();
    let (worker, blobs) =
        (local(&disk).await, Vec::from_iter((0..10).map(|n| pattern((4 << 20) + n))));
    for (number, bytes) in blobs.iter().enumerate() {
        let order = Order { is_read_first: number == 0, ..order(bytes, None) };
        worker.store(order, Some(Content::new(bytes.clone()))).await.unwrap();
    }
    let reads_the_disk = async |bytes: &Bytes| {
        let before = disk.with(|disk| disk.bytes_read);
        assert!(worker.read(Blob::of(bytes), 0..usize::MAX).await.as_ref() == Some(bytes));
        disk.with(|disk| disk.bytes_read) > before
    };
    assert!(!reads_the_disk(&blobs[0]).await);
    assert!(reads_the_disk(&blobs[0]).await && reads_the_disk(&blobs[1]).await);
}
