//! One file of each kind in one node's data directory is damaged, one after another.
//!
//! Set `DAMAGE_SEED` to try other files and bits.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use coppice_coordinator::machine::disk::{Change, Disk};
use coppice_proof::{BatchId, Position, Sequence};
use coppice_protocol::JobInputs;
use coppice_testbed::{Cluster, eventually};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::{files_in, ledger, world::World};

/// A file's path in the data directory, without the numbers in its name.
fn kind(data_dir: &Path, file: &Path) -> PathBuf {
    let name = file.file_name().unwrap().to_string_lossy().replace(char::is_numeric, "");
    file.strip_prefix(data_dir).unwrap().with_file_name(format!("~{name}"))
}

/// Moves a stopped node's history into tables and files of long values, as time would.
async fn age_history(data_dir: &Path) {
    let table = Disk::open(data_dir).unwrap().table;
    table.write(vec![Change::Put(vec![0xf0], vec![0; 17 << 20].into())]).await.unwrap();
    let current = data_dir.join("history/keyspaces/1/current");
    eventually("a flush", async || fs::read(&current).ok().filter(|it| it[0] > 0)).await;
}

/// Where a file is worth damaging: in `samples` of what will be read back, if it holds any. Failing that,
/// in any byte but a zero, since journals are made at their full length.
fn targets(bytes: &[u8], samples: &[Bytes]) -> Vec<usize> {
    let used = || (0..bytes.len()).filter(|place| bytes[*place] != 0);
    let is_sample = |place: &usize| samples.iter().any(|it| bytes[*place..].starts_with(it));
    let found = Vec::from_iter(used().filter(is_sample));
    if found.is_empty() { used().collect() } else { found }
}

async fn recovers_from(damage: fn(&Path, &[Bytes], &mut StdRng)) {
    let builder = Cluster::builder(3).config(|config| config.snapshot_after_bytes = 8 << 10);
    let mut cluster = builder.start().await;
    let (data_dir, node) = (cluster.config(0).data_dir.clone(), cluster.client_of(0));
    let mut world = World::new(&cluster, 3).await;
    world.hire(&cluster, 2).await;
    world.prove().await;
    cluster.whole(0).await;
    cluster.stop(0);
    age_history(&data_dir).await;
    cluster.restart(0);
    world.prove().await;
    world.dismiss().await;
    let open_job = world.submit().await.job(Position::leaf(0));
    let (entries, inputs) = (ledger(&node).await, node.inputs(open_job).await.unwrap());
    let JobInputs::Leaf(data) = &inputs else { unreachable!("it is a leaf") };
    world.check_final_proofs(&node, 2).await;
    let batches = [0, 1].map(|it| BatchId { sequence: Sequence(it), ..open_job.batch });
    let proofs = try_join_all(batches.map(|batch| node.final_proof(batch))).await.unwrap();
    let samples =
        [data, &proofs[0]].map(|it| it.slice(it.iter().position(|byte| *byte != 0).unwrap()..));
    let snapshot = data_dir.join("log/format-1/snapshot");
    eventually("a snapshot", async || snapshot.exists().then_some(())).await;
    cluster.whole(0).await;
    cluster.stop(0);

    let sound = files_in(&data_dir).into_iter().map(|file| (fs::read(&file).unwrap(), file));
    let sound = Vec::from_iter(sound);
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    sound.iter().for_each(|(_, file)| kinds.entry(kind(&data_dir, file)).or_default().push(file));
    let seed = std::env::var("DAMAGE_SEED").map_or(0, |seed| seed.parse().unwrap());
    let mut random = StdRng::seed_from_u64(seed);
    for files in kinds.values() {
        fs::remove_dir_all(&data_dir).unwrap();
        for (bytes, file) in &sound {
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, bytes).unwrap();
        }
        let file = files.choose(&mut random).unwrap();
        println!("damaging {}", file.display());
        damage(file, &samples, &mut random);

        cluster.restart(0);
        cluster.ready().await;
        // A client that has once asked a majority knows the other nodes, and would turn to them.
        let node = cluster.client_of(0);
        for _while_it_repairs_and_after in 0..2 {
            assert!(ledger(&node).await.starts_with(&entries));
            assert_eq!(node.inputs(open_job).await.unwrap(), inputs);
            for (batch, proof) in batches.iter().zip(&proofs) {
                assert_eq!(node.final_proof(*batch).await.unwrap(), proof);
            }
            cluster.whole(0).await;
        }
        cluster.kill(0);
    }
}

#[tokio::test]
async fn a_node_repairs_a_flipped_bit_in_any_kind_of_file() {
    recovers_from(|file, samples, random| {
        let mut bytes = fs::read(file).unwrap();
        if let Some(&place) = targets(&bytes, samples).choose(random) {
            bytes[place] ^= 1 << random.random_range(0..8);
            fs::write(file, bytes).unwrap();
        }
    })
    .await;
}

#[tokio::test]
async fn a_node_repairs_any_kind_of_file_that_is_emptied() {
    recovers_from(|file, _, _| fs::write(file, []).unwrap()).await;
}

#[tokio::test]
async fn a_node_repairs_any_kind_of_file_that_is_deleted() {
    recovers_from(|file, _, _| fs::remove_file(file).unwrap()).await;
}

/// Reading the start of this process's memory gives `EIO`, as a dead sector does.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_does_without_a_log_and_a_history_that_it_cannot_read() {
    let mut cluster = Cluster::builder(3).start().await;
    let data_dir = cluster.config(0).data_dir.clone();
    let _world = World::new(&cluster, 1).await;
    let entries = ledger(&cluster.client()).await;
    cluster.whole(0).await;
    cluster.stop(0);
    for file in ["log/format-1/snapshot", "history/version"] {
        _ = fs::remove_file(data_dir.join(file));
        std::os::unix::fs::symlink("/proc/self/mem", data_dir.join(file)).unwrap();
    }
    for node in [1, 2] {
        cluster.whole(node).await;
    }
    cluster.restart(0);
    cluster.whole(0).await;
    assert!(ledger(&cluster.client_of(0)).await.starts_with(&entries));
    assert!(["log/damaged/1", "history.damaged-1"].iter().all(|it| data_dir.join(it).is_dir()));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_node_whose_every_read_fails_for_a_while_keeps_its_log_and_its_history() {
    let mut cluster = Cluster::builder(3).start().await;
    let data_dir = cluster.config(0).data_dir.clone();
    let _world = World::new(&cluster, 1).await;
    let entries = ledger(&cluster.client()).await;
    cluster.whole(0).await;
    cluster.stop(0);
    let (files, shelf) = (files_in(&data_dir), data_dir.with_extension("shelf"));
    let shelved = |number: usize| shelf.join(number.to_string());
    fs::create_dir(&shelf).unwrap();
    for (number, file) in files.iter().enumerate() {
        fs::rename(file, shelved(number)).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
    }
    for node in [1, 2] {
        cluster.whole(node).await;
    }
    cluster.restart(0);
    cluster.ended(0).await;
    assert!(!["log/damaged/1", "history.damaged-1"].iter().any(|it| data_dir.join(it).exists()));

    // The fault passes, and the network now needs this node's vote.
    cluster.kill(1);
    files.iter().enumerate().for_each(|(number, file)| fs::rename(shelved(number), file).unwrap());
    cluster.restart(0);
    assert!(ledger(&cluster.client_of(0)).await.starts_with(&entries));
}
