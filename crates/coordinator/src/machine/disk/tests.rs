//! Real files, on a disk of which another program takes every byte that comes free.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use coppice_market::Span;
use coppice_proof::{Address, Systems};
use futures::future::join_all;
use rand::prelude::*;

use super::*;
use crate::machine::ThreadPool;
use crate::storage::{Content, Peers, Settings, Storage};
use coppice_worker::disk::{SPARE_BYTES, SPARE_PAYLOAD_BYTES};

struct Alone;

#[async_trait]
impl Peers for Alone {
    fn others(&self) -> Vec<Address> {
        Vec::new()
    }

    async fn ask(&self, _: Address, _: Bytes) -> Option<Bytes> {
        None
    }
}

fn open(folder: &Path) -> (Disk, Arc<Ballast>) {
    let ballast = Arc::new(Ballast::of(folder, true));
    (Disk::open_lazily(folder, ballast.clone()).unwrap(), ballast)
}

fn files(folder: &Path) -> impl Iterator<Item = fs::Metadata> + use<> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().metadata().unwrap())
}

#[tokio::test]
async fn blobs_go_into_the_ballast_s_own_files_and_are_found_there_after_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let storage = async |disk| {
        let settings = Settings { systems: Systems::default(), retention: Span::ZERO };
        Storage::open(disk, settings, Arc::new(Alone), ThreadPool::inline()).await.unwrap()
    };
    let (disk, ballast) = open(folder.path());
    let (first, upkeep) = storage(disk.clone()).await;
    let upkeep = tokio::spawn(upkeep.run(|| None));
    let put = |content: &Content| first.put(content.clone(), Default::default());
    let lengths = [100].into_iter().chain([600 << 10; 12]).chain([SPARE_PAYLOAD_BYTES as usize; 2]);
    let contents = (0..).zip(lengths).map(|(byte, length)| Content::new(vec![byte; length].into()));
    let contents = Vec::from_iter(contents);
    put(&contents[0]).await.unwrap();
    ballast.resize(8 * SPARE_BYTES).unwrap();
    let spares = BTreeSet::from_iter(files(&folder.path().join("ballast")).map(|it| it.ino()));

    ballast.most_unused.store(0, Relaxed);
    assert!(join_all(contents.iter().map(put)).await.iter().all(Result::is_ok));
    let is_in_own_space = |it: &fs::Metadata| spares.contains(&it.ino()) && it.len() < SPARE_BYTES;
    let elsewhere = files(&folder.path().join("blobs")).filter(|it| !is_in_own_space(it));
    assert!(elsewhere.map(|it| it.len()).sum::<u64>() < 200, "it has written into free space");

    upkeep.abort();
    let (second, _upkeep) = storage(disk).await;
    for content in &contents {
        assert_eq!(second.read_own(content.blob()).await.as_ref(), Some(content.bytes()));
    }
}

/// Checks every kind of read, over some range.
async fn compare(table: &dyn Table, model: &BTreeMap<Vec<u8>, Bytes>, dice: &mut StdRng) {
    let start = dice.random_range(0..40);
    let (keys, limit) = (vec![start]..vec![dice.random_range(start..42)], dice.random_range(1..9));
    let rows = Vec::from_iter(model.range(keys.clone()).map(|(k, v)| (k.clone(), v.clone())));
    assert_eq!(table.get(vec![start]).await.unwrap().as_ref(), model.get(&keys.start));
    assert_eq!(table.scan(keys.clone(), limit).await.unwrap(), rows[..limit.min(rows.len())]);
    assert_eq!(table.last(keys).await.unwrap().as_ref(), rows.last());
}

#[tokio::test]
async fn history_is_read_from_memory_and_not_called_synced_until_the_disk_has_room() {
    let (folder, mut dice) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
    let ((mut disk, mut ballast), mut model) = (open(folder.path()), BTreeMap::new());
    let mut synced = model.clone();
    for (is_full, recovers) in [(false, true), (true, false), (true, true)] {
        disk.table.sync().await.unwrap();
        ballast.most_unused.store(if is_full { 0 } else { u64::MAX }, Relaxed);
        for _ in 0..200 {
            let key = vec![dice.random_range(0..40)];
            let value = Bytes::from(vec![dice.random(); dice.random_range(0..2_000)]);
            let change = match dice.random_ratio(1, 3) {
                true => (model.remove(&key), Change::Delete(key)).1,
                false => (model.insert(key.clone(), value.clone()), Change::Put(key, value)).1,
            };
            disk.table.write(vec![change]).await.unwrap();
            compare(&*disk.table, &model, &mut dice).await;
        }
        if is_full {
            assert_eq!(disk.table.sync().await.unwrap_err().kind(), io::ErrorKind::WouldBlock);
        }
        if recovers {
            ballast.most_unused.store(u64::MAX, Relaxed);
            while let Err(error) = disk.table.sync().await {
                assert_eq!(error.kind(), io::ErrorKind::WouldBlock);
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            synced.clone_from(&model);
        }
        drop(disk);
        ((disk, ballast), model) = (open(folder.path()), synced.clone());
        let rows = disk.table.scan(vec![0]..vec![42], usize::MAX).await.unwrap();
        assert_eq!(BTreeMap::from_iter(rows), model);
    }
}
