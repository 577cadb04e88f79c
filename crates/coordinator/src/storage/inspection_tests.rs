//! The check of a data directory, on the files that real storage has left.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coppice_market::{AcceptedProof, Blob, Event, LeaseTime, ProvedBatch, Span};
use coppice_proof::{Address, BatchId, Digest, Profile, ProofId, Systems, Tree};
use coppice_protocol::{Key, NetworkId};
use object_store::memory::InMemory;
use tempfile::{TempDir, tempdir};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::artifact::Artifact;
use super::history::Key as Row;
use super::{Alone, Chapter, Content, Contents, Link, Needs, Settings, Storage};
use crate::machine::disk::{Change, DiskFailure, HistoryStore};
use crate::machine::{Disk, ThreadPool};

fn batch(index: u64) -> BatchId {
    format!("kestrel/{index}").parse().unwrap()
}

fn proof(index: u64) -> Bytes {
    index.to_le_bytes().repeat(1_000).into()
}

/// The entry at `index` makes a batch final, whose root is on no disk.
fn chapter(index: u64) -> Chapter {
    let (root, depth) = (Blob::of(b"root"), Tree::new(1).unwrap().depth());
    let proved = ProvedBatch {
        batch: batch(index),
        profile: Profile { system: "any".parse().unwrap(), depth, settings: <_>::default() },
        data: Blob::of(b"data"),
        proofs: vec![AcceptedProof { prover: Address::ZERO, id: ProofId(root.digest), blob: root }],
        final_proof: Some(Blob::of(&proof(index))),
    };
    let mut chapter = Chapter::default();
    chapter.note(&Event::Proved(Box::new(proved)), &Bytes::new());
    chapter
}

fn head_before(end: u64) -> Link {
    (0..end).fold(Link::default(), |head, index| head.after(index, chapter(index)))
}

struct Run {
    storage: Arc<Storage>,
    upkeep: JoinHandle<DiskFailure>,
    folder: TempDir,
}

impl Run {
    async fn start(history_store: Option<HistoryStore>) -> Run {
        let folder = tempdir().unwrap();
        let disk = Disk { history_store, ..Disk::open(folder.path()).unwrap() };
        let settings = Settings { systems: Systems::default(), retention: Span::ZERO };
        let opened = Storage::open(disk, settings, Arc::new(Alone), ThreadPool::inline()).await;
        let (storage, upkeep) = opened.unwrap();
        Run { storage, upkeep: tokio::spawn(upkeep.run(|| Some(Needs::default()))), folder }
    }

    /// Records these entries, with their proofs in the archive.
    async fn archive(&self, entries: std::ops::Range<u64>) {
        for index in entries {
            let (artifact, bytes) = (Artifact::FinalProof(batch(index)), proof(index));
            let digest = coppice_protocol::codec::encode(&Digest::of(&bytes));
            let rows = [(Row::Kept(artifact), bytes), (Row::Held(artifact), digest)];
            let rows = rows.map(|(key, value)| Change::Put(key.encode(), value));
            self.storage.history.view().await.unwrap().change(rows.into()).await.unwrap();
            self.storage.record(index, LeaseTime::default(), chapter(index));
        }
    }

    async fn stop(self) -> TempDir {
        assert_eq!(self.storage.flush().await, Ok(true));
        self.upkeep.abort();
        drop(self.storage);
        let lock = fs::File::open(self.folder.path().join("history/lock")).unwrap();
        while lock.try_lock().is_err() {
            sleep(Duration::from_millis(10)).await;
        }
        lock.unlock().unwrap();
        self.folder
    }
}

/// The log has a snapshot of the entries before `snapshot`, and then those before `end`.
async fn inspect(folder: &Path, has_store: bool, snapshot: u64, end: u64) -> Contents {
    let chapters = (snapshot..end).map(|index| (index, chapter(index))).collect();
    Contents::of(folder, has_store, (Some(head_before(snapshot)), chapters), None).await.unwrap()
}

fn missing(contents: &Contents) -> Vec<Artifact> {
    assert_eq!((&contents.damage[..], &contents.missing_history[..]), (&[][..], &[][..]));
    contents.missing_proofs.iter().map(|(artifact, _)| *artifact).collect()
}

#[tokio::test]
async fn a_proof_that_only_the_log_calls_for_is_missed_and_then_taken_from_a_later_history() {
    let (early, late) = (Run::start(None).await, Run::start(None).await);
    early.archive(0..3).await;
    early.storage.put(Content::new(proof(3)), LeaseTime(u64::MAX)).await.unwrap();
    late.archive(0..5).await;
    let (early, late) = (early.stop().await, late.stop().await);

    assert_eq!(missing(&inspect(early.path(), false, 2, 4).await), []);
    let mut contents = inspect(early.path(), false, 2, 6).await;
    assert_eq!(missing(&contents), [4, 5].map(|it| Artifact::FinalProof(batch(it))));
    assert!(contents.complete(early.path(), late.path()).await.unwrap());
    for contents in [contents, inspect(early.path(), false, 2, 6).await] {
        assert_eq!(missing(&contents), [Artifact::FinalProof(batch(5))]);
    }
}

#[tokio::test]
async fn pages_and_proofs_that_repair_has_yet_to_fetch_are_missed() {
    let run = Run::start(None).await;
    run.archive(0..2).await;
    run.storage.skip_to(4, LeaseTime::default(), head_before(5));
    run.storage.record(5, LeaseTime::default(), chapter(5));
    let contents = inspect(run.stop().await.path(), false, 8, 8).await;
    assert_eq!(contents.missing_history, [(1, 4), (5, 7)]);
    assert_eq!(contents.missing_proofs.len(), 1);
}

#[tokio::test]
async fn the_history_of_another_log_does_not_count() {
    let run = Run::start(None).await;
    run.archive(1..3).await;
    assert_eq!(inspect(run.stop().await.path(), false, 3, 3).await.damage.len(), 1);
}

#[tokio::test]
async fn what_has_moved_to_the_history_store_counts_only_while_the_node_has_one() {
    let store = HistoryStore {
        objects: Arc::new(InMemory::new()),
        place: "memory".into(),
        bucket: "bucket".into(),
        local_bytes: 400_000,
        key: Key::from_secret(&[1; 32]).unwrap(),
        network: NetworkId(Digest::ZERO),
    };
    let run = Run::start(Some(store)).await;
    run.archive(0..100).await;
    while run.storage.history.coverage().await.unwrap().gaps.is_empty() {
        sleep(Duration::from_millis(20)).await;
    }
    let folder = run.stop().await;
    let with_store = inspect(folder.path(), true, 100, 100).await;
    assert!(missing(&with_store).is_empty() && with_store.history_store_bytes > 0);
    assert_ne!(inspect(folder.path(), false, 100, 100).await.missing_history, []);
}
