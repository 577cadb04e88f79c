//! The real disk, with its files damaged behind its back.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::ErrorKind,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use coppice_coordinator::machine::disk::{Change, Disk};
use coppice_market::{Blob, Event};
use coppice_testbed::tear;
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::{
    history::check_ledger,
    story::{Batch, commit_payments, noise},
    world::{Conduct, World, while_not},
};

/// Waits for the last user of the directory, whose threads may still be finishing, to let go.
async fn start_in(world: &mut World, directory: &Path) {
    let disk = std::cell::OnceCell::new();
    while_not(|| Disk::open(directory).is_ok_and(|opened| disk.set(opened).is_ok())).await;
    world.start_on(0, disk.into_inner().expect("it opened")).await;
}

pub(crate) fn files_in(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).expect("it exists");
    let paths = entries.map(|entry| entry.expect("it can be listed").path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

/// Archives enough for history to move from its journal into tables and files of long values.
async fn outgrow_the_journal(world: &mut World, directory: &Path) -> Vec<Bytes> {
    let forgeries: Vec<Bytes> = (1..=5).map(|seed| noise(seed, 4 << 20)).collect();
    for (sequence, forgery) in (1..).zip(&forgeries) {
        let slash = Batch::prove(sequence).forgery(world.vet(&[0, 1], forgery).await);
        world.commit(vec![Event::Slashed(Box::new(slash))]);
    }
    let is_long = |path: &PathBuf| fs::metadata(path).is_ok_and(|file| file.len() > 10 << 20);
    while_not(|| files_in(&directory.join("history/keyspaces")).iter().any(is_long)).await;
    forgeries
}

/// Stops a node on real files, lets `damage` at each of them, and demands that it recovers all.
async fn recovers_from(damage: fn(&mut Vec<u8>)) {
    let (directory, mut world) = (TempDir::new().expect("there is room"), World::stopped(2));
    start_in(&mut world, directory.path()).await;
    world.start(1).await;
    let (batch, data) = (Batch::prove(0), noise(0, 1_100_000));
    let blob = world.vet(&[0, 1], &data).await;
    world.need(&[blob]);
    batch.vet(&world, &[0, 1]).await;
    world.commit(batch.finality());
    commit_payments(&mut world, 0..30);
    batch.check_on(&world, 0).await;
    let forgeries = outgrow_the_journal(&mut world, directory.path()).await;
    world.node(0).flush().await.expect("it is running");
    world.cut_power(0).await;
    while_not(|| Disk::open(directory.path()).is_ok()).await;

    for path in files_in(directory.path()) {
        let mut bytes = fs::read(&path).expect("it can be read");
        damage(&mut bytes);
        fs::write(&path, bytes).expect("it can be written");
    }

    start_in(&mut world, directory.path()).await;
    world.install_snapshot(0);
    for forgery in &forgeries {
        assert_eq!(world.node(0).forged_proof(Blob::of(forgery)).await.as_ref(), Ok(forgery));
    }
    check_ledger(&world, 0, 30).await;
    batch.check_on(&world, 0).await;
    world.until_whole(0).await;
    world.set_conduct(&[1], Conduct::Unreachable);
    assert_eq!(world.node(0).read(blob).await, Ok(data));
    check_ledger(&world, 0, 30).await;
    batch.check_on(&world, 0).await;
}

#[tokio::test]
async fn a_node_recovers_whatever_happens_to_its_files() {
    let damages: [fn(&mut Vec<u8>); 5] = [
        |_intact| {},
        Vec::clear,
        |bytes| bytes.truncate(bytes.len() / 2),
        |bytes| bytes.iter_mut().skip(1500).take(1).for_each(|byte| *byte ^= 1),
        |bytes| bytes.iter_mut().step_by(97).for_each(|byte| *byte ^= 1),
    ];
    join_all(damages.map(recovers_from)).await;
}

#[tokio::test]
async fn a_thousand_power_cuts_cost_the_blob_store_nothing_that_it_confirmed() {
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..100 {
        let (directory, mut world) = (TempDir::new().unwrap(), World::stopped(1));
        let disk =
            Disk { table: world.disks[0].open().table, ..Disk::open(directory.path()).unwrap() };
        world.leave_service();
        world.start_on(0, disk.clone()).await;
        let (mut confirmed, mut torn) = (Vec::new(), Vec::new());
        for _ in 0..10 {
            let mut fresh = || noise(random.random(), random.random_range(32..5_000));
            // What the last cut tore is sent again.
            confirmed.extend(torn.pop().into_iter().chain([fresh()]));
            torn = vec![fresh(), fresh()];
            for bytes in confirmed.iter().rev().take(2) {
                world.vet(&[0], bytes).await;
            }
            let segment = files_in(&directory.path().join("blobs")).into_iter().max().unwrap();
            let synced = fs::metadata(&segment).unwrap().len();
            join_all(torn.iter().map(|bytes| world.vet(&[0], bytes))).await;
            world.cut_power(0).await;
            tear(&segment, synced, &mut random);

            world.start_on(0, disk.clone()).await;
            for bytes in &confirmed {
                assert_eq!(world.node(0).read_own(Blob::of(bytes)).await.as_ref(), Some(bytes));
            }
            let found = world.node(0).read_own(Blob::of(&torn[0])).await;
            assert!(found.is_none_or(|found| found == torn[0]));
        }
    }
}

#[test]
fn two_nodes_cannot_share_a_directory() {
    let directory = TempDir::new().unwrap();
    let _first = Disk::open(directory.path()).unwrap();
    let refusal = Disk::open(directory.path()).err().unwrap().to_string();
    assert!(refusal.contains("another process is using the data directory"), "{refusal}");
}

#[tokio::test]
async fn a_compaction_that_meets_corruption_is_not_taken_for_a_failed_disk() {
    let directory = TempDir::new().unwrap();
    let table = Disk::open(directory.path()).unwrap().table;
    let is_table =
        |path: &PathBuf| path.parent().is_some_and(|parent| parent.ends_with("1/tables"));
    for round in 0..1000 {
        let rows = noise(round, 1 << 20);
        let puts = rows.chunks(512).map(|row| Change::Put(row[..8].to_vec(), rows.slice_ref(row)));
        if let Err(error) = table.write(puts.collect()).await {
            assert_eq!(error.kind(), ErrorKind::InvalidData, "{error}");
            table.start_afresh().await.unwrap();
            return table.write(vec![Change::Delete(vec![0])]).await.unwrap();
        }
        for path in files_in(directory.path()).into_iter().filter(is_table) {
            // It may have been compacted away since it was listed.
            if let Ok(file) = File::options().write(true).open(path) {
                file.write_all_at(b"rot", 1000).unwrap();
            }
        }
    }
    panic!("no compaction met the corruption");
}

#[test]
fn a_flipped_bit_in_a_manifest_is_noticed_and_a_sound_one_is_left_alone() {
    for offset in (0..100).step_by(10) {
        let directory = TempDir::new().unwrap();
        let is_set_aside_on_opening = || {
            drop(Disk::open(directory.path()).unwrap());
            directory.path().join("history.damaged-1").exists()
        };
        assert!(!is_set_aside_on_opening());
        assert!(!is_set_aside_on_opening());

        let keyspace = directory.path().join("history/keyspaces/0");
        let current = fs::read(keyspace.join("current")).unwrap()[0];
        let manifest = keyspace.join(format!("v{current}"));
        let mut bytes = fs::read(&manifest).unwrap();
        bytes[offset] ^= 1;
        fs::write(&manifest, bytes).unwrap();
        assert!(is_set_aside_on_opening(), "a flip at {offset} went unnoticed");
    }
}

#[test]
fn a_flipped_bit_in_the_number_of_the_history_s_format_is_mended() {
    let directory = TempDir::new().unwrap();
    let version = directory.path().join("history/version");
    drop(Disk::open(directory.path()).unwrap());
    for bit in 0..8 {
        fs::write(&version, [b'F', b'J', b'L', 3 ^ (1 << bit)]).unwrap();
        drop(Disk::open(directory.path()).unwrap());
        assert_eq!(fs::read(&version).unwrap(), b"FJL\x03");
    }
}

#[test]
fn history_of_another_format_is_refused_and_left_untouched() {
    for format in [1, 2, 4, 0x83] {
        let directory = TempDir::new().unwrap();
        (0..2).for_each(|_| drop(Disk::open(directory.path()).unwrap()));
        fs::write(directory.path().join("history/version"), [b'F', b'J', b'L', format]).unwrap();
        fs::write(directory.path().join("history/0.jnl"), "a journal in that format").unwrap();
        let contents = || {
            let files = files_in(directory.path()).into_iter();
            BTreeSet::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)))
        };
        let before = contents();

        assert!(Disk::open(directory.path()).is_err_and(|refusal| refusal.is_unknown_format()));
        assert!(contents() == before);
    }
}

#[tokio::test]
async fn what_is_cut_off_a_journal_or_a_segment_is_kept() {
    let (directory, mut world) = (TempDir::new().unwrap(), World::stopped(1));
    drop(Disk::open(directory.path()).unwrap());
    for file in ["history/0.jnl", "blobs/000000000000.segment"] {
        fs::write(directory.path().join(file), noise(0, 300)).unwrap();
    }
    start_in(&mut world, directory.path()).await;
    for copy in ["history.cut/1-0.jnl.from-0", "blobs.cut/1-000000000000.segment.from-0"] {
        assert_eq!(fs::read(directory.path().join(copy)).unwrap(), noise(0, 300));
    }
}
