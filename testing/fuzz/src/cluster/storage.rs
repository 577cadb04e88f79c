//! Blob segments and history rows: a real node's disk, damaged and opened again.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coppice_coordinator::machine::ThreadPool;
use coppice_coordinator::machine::disk::{Change, Disk};
use coppice_coordinator::storage::{Needs, Peers, Settings, Storage};
use coppice_market::{Blob, LeaseTime, Span};
use coppice_proof::Address;
use coppice_testbed::MemoryDisk;
use tokio::time::{sleep, timeout};

use super::{NOON, RECORDING, key, simulate, story};
use crate::dice::Dice;

/// Nothing panics, neither the node nor a wiped one that repairs itself from it, and neither serves
/// a wrong blob. Rows are let off that test, since the real table checksums them beneath this seam.
pub(crate) fn damaged_disk(input: &[u8]) {
    let original = RECORDING.disk.open();
    simulate(async {
        let copy = damaged_copy(original, &mut Dice(input)).await.expect("memory does not fail");
        let Some(damaged) = open(copy, None).await else { return };
        let wiped = open(MemoryDisk::default().open(), Some(damaged.clone())).await;
        for storage in [damaged, wiped.expect("an empty disk opens")] {
            _ = timeout(Duration::from_secs(5), read_everything(&storage)).await;
            sleep(Duration::from_secs(2)).await;
        }
    });
}

async fn damaged_copy(original: Disk, dice: &mut Dice<'_>) -> io::Result<Disk> {
    let copy = MemoryDisk::default().open();
    for (segment, length) in original.segments.list().await? {
        let mut bytes = original.segments.read(segment, 0..length).await?.to_vec();
        (0..dice.below(3)).for_each(|_| dice.damage(&mut bytes));
        copy.segments.append(segment, vec![bytes.into()]).await?;
    }
    let rows = original.table.scan(Vec::new()..vec![u8::MAX], usize::MAX).await?;
    let mut rows: Vec<_> = rows.into_iter().map(|(key, value)| (key, value.to_vec())).collect();
    for _ in 0..dice.below(4) {
        let row = dice.below(rows.len());
        let (key, value) = &mut rows[row];
        let part = if dice.one_in(4) { key } else { value };
        dice.damage(part);
    }
    let changes = rows.into_iter().map(|(key, value)| Change::Put(key, value.into()));
    copy.table.write(changes.collect()).await?;
    Ok(copy)
}

async fn open(disk: Disk, peer: Option<Arc<Storage>>) -> Option<Arc<Storage>> {
    let (systems, span) = (RECORDING.genesis.systems(), Span::seconds(60));
    let settings = Settings { systems, retention: span };
    let opened =
        Storage::open(disk, settings, Arc::new(Neighbour(peer)), ThreadPool::inline()).await;
    let (storage, upkeep) = opened.ok()?;
    storage.skip_to(RECORDING.story.applied, LeaseTime::default(), RECORDING.story.head);
    let needs = Needs {
        now: LeaseTime(NOON.0),
        blobs: blobs().map(Blob::of).collect(),
        ..Needs::default()
    };
    tokio::spawn(upkeep.run(move || Some(needs.clone())));
    Some(storage)
}

fn blobs() -> impl Iterator<Item = &'static [u8]> {
    let story = &RECORDING.story;
    story.proofs.iter().map(|proof| &proof.bytes[..]).chain([&story.data[..]])
}

async fn read_everything(storage: &Storage) {
    for bytes in blobs() {
        let blob = Blob::of(bytes);
        assert!(storage.read_range(blob, 1..9).await.ok().is_none_or(|read| read == bytes[1..9]));
        assert!(storage.read(blob).await.ok().is_none_or(|read| read == bytes));
    }
    let (slash, batch) = (&RECORDING.slash().slash, story::batch());
    _ = storage.ledger(0, None, 100).await;
    _ = storage.ledger(1, Some(slash.prover), 2).await;
    _ = storage.rollup_events(batch.rollup, 0, 100).await;
    _ = storage.order(slash.prover, 0).await;
    _ = storage.lease(slash.lease).await;
    _ = storage.slash(slash.lease).await;
    _ = storage.batch(batch).await;
    _ = storage.final_proof(batch).await;
}

struct Neighbour(Option<Arc<Storage>>);

#[async_trait]
impl Peers for Neighbour {
    fn others(&self) -> Vec<Address> {
        vec![key(0).address()]
    }

    async fn ask(&self, _: Address, request: Bytes) -> Option<Bytes> {
        Some(self.0.as_ref()?.answer_peer(request).await)
    }
}
