//! Real files on the real clock: restarts, compaction and damage.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use coppice_consensus::{Disk, Fatal, MAX_COMMAND_BYTES};
use tempfile::TempDir;

use crate::harness::{Cluster, members};

/// A cluster on real directories.
struct Machines {
    cluster: Cluster,
    root: TempDir,
}

impl Machines {
    async fn launch(size: u64, snapshot_after_bytes: u64) -> Self {
        let mut cluster = Cluster::new(size, Duration::ZERO, 0);
        cluster.config.snapshot_after_bytes = snapshot_after_bytes;
        let mut machines = Self { cluster, root: TempDir::new().expect("a directory") };
        for id in 1..=size {
            machines.open(id).await.found(&members(1..=size)).await.expect("it is empty");
            machines.start(id).await;
        }
        machines.cluster.settle().await;
        machines
    }

    fn directory(&self, id: u64) -> PathBuf {
        self.root.path().join(id.to_string())
    }

    async fn open(&self, id: u64) -> Disk {
        Disk::open(&self.directory(id)).await.expect("the directory opens")
    }

    async fn start(&mut self, id: u64) {
        self.cluster.start_on(id, self.open(id).await).await;
    }

    async fn stop(&mut self, id: u64) {
        self.cluster.replica(id).shutdown().await;
        self.cluster.kill(id);
    }

    /// Oldest first.
    fn log_files(&self, id: u64) -> Vec<PathBuf> {
        let entries =
            fs::read_dir(self.directory(id).join("format-1/log")).expect("there is a log");
        let mut files: Vec<_> = entries.map(|entry| entry.expect("it lists").path()).collect();
        files.retain(|file| file.extension().is_some_and(|kind| kind == "wal"));
        files.sort();
        files
    }

    fn snapshot_file(&self, id: u64) -> PathBuf {
        self.directory(id).join("format-1/snapshot")
    }

    async fn write_until(&self, done: impl Fn() -> bool) {
        while !done() {
            self.cluster.write(1, 20).await;
        }
    }
}

fn edit(file: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file).expect("the file reads");
    change(&mut bytes);
    fs::write(file, bytes).expect("the file writes");
}

/// In a command if the file has any, since a damaged length can pass for a torn tail.
fn flip_a_bit(file: &Path) {
    edit(file, |bytes| {
        let command = bytes.windows(16).position(|run| run == [0xc0; 16]);
        let place = command.map_or(bytes.len() / 2, |start| start + 8);
        bytes[place] ^= 1;
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_is_compacted_and_a_restart_begins_from_the_snapshot() {
    let mut machines = Machines::launch(1, 1 << 20).await;
    let first_file = machines.log_files(1).remove(0);
    while first_file.exists() {
        machines.cluster.replica(1).propose(vec![0; MAX_COMMAND_BYTES].into()).await.unwrap();
        machines.cluster.write(1, 10).await;
    }
    machines.stop(1).await;
    machines.start(1).await;
    machines.cluster.settle().await;
    assert_eq!(*machines.cluster.running[&1].journal.installs.lock(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_log_or_snapshot_is_set_aside_and_fetched_again() {
    let mut machines = Machines::launch(3, 20_000).await;
    machines.write_until(|| machines.snapshot_file(3).exists()).await;
    for (id, file) in [(2, machines.log_files(2).remove(0)), (3, machines.snapshot_file(3))] {
        machines.stop(id).await;
        flip_a_bit(&file);
        machines.start(id).await;
        assert!(machines.directory(id).join("damaged").exists());
        machines.cluster.settle().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_never_sends_a_snapshot_that_has_rotted() {
    let mut machines = Machines::launch(3, 20_000).await;
    for _ in 0..30 {
        machines.cluster.write(1, 20).await;
    }
    machines.write_until(|| (1..=2).all(|id| machines.snapshot_file(id).exists())).await;
    machines.stop(3).await;
    machines.cluster.settle().await;
    fs::remove_dir_all(machines.directory(3)).unwrap();
    (1..=2).for_each(|id| flip_a_bit(&machines.snapshot_file(id)));
    machines.start(3).await;
    machines.cluster.settle().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_that_tears_every_log_loses_nothing_that_was_synced() {
    let mut machines = Machines::launch(3, u64::MAX).await;
    machines.cluster.write(1, 100).await;
    machines.cluster.settle().await;
    for id in 1..=3 {
        machines.stop(id).await;
    }
    // The start of an append, then a sector or two that never landed, then one that did.
    let torn = [vec![0, 0, 0, 1, 0, 0, 0, 3, 1], vec![0; 1024], vec![0xc0; 512]].concat();
    for (id, landed) in [(1, 6), (2, 1000), (3, torn.len())] {
        edit(&machines.log_files(id).pop().unwrap(), |bytes| bytes.extend(&torn[..landed]));
        machines.start(id).await;
        assert!(!machines.directory(id).join("damaged").exists());
    }
    machines.cluster.settle().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_one_that_tears_the_start_of_a_new_file() {
    let mut machines = Machines::launch(3, u64::MAX).await;
    machines.cluster.write(1, 100).await;
    machines.cluster.settle().await;
    for id in 1..=3 {
        machines.stop(id).await;
    }
    for id in 1..=3 {
        // A file is named after the place in the log at which it starts.
        let first = machines.log_files(id).remove(0);
        let end = fs::metadata(&first).unwrap().len();
        let name = format!("r-00_000_000_000_000_{:03}_{:03}.wal", end / 1_000, end % 1_000);
        fs::write(first.with_file_name(name), [[0; 4096], [0xc0; 4096]].concat()).unwrap();
        machines.start(id).await;
        assert!(!machines.directory(id).join("damaged").exists());
    }
    machines.cluster.settle().await;
}

/// A lone node, stopped, whose log has `count` files with commands in each.
async fn with_log_files(count: usize) -> Machines {
    let mut machines = Machines::launch(1, u64::MAX).await;
    while machines.log_files(1).len() < count {
        let command = vec![0xc0; MAX_COMMAND_BYTES];
        machines.cluster.replica(1).propose(command.into()).await.expect("it leads");
    }
    machines.cluster.write(1, 100).await;
    machines.stop(1).await;
    machines
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_later_file_is_cut_exactly_where_it_was_torn() {
    let mut machines = with_log_files(2).await;
    let newest = machines.log_files(1).pop().unwrap();
    let synced = fs::read(&newest).unwrap();
    edit(&newest, |bytes| bytes.extend([[0; 4096], [0xc0; 4096]].concat()));
    drop(machines.open(1).await);
    assert_eq!(fs::read(&newest).unwrap(), synced);
    machines.start(1).await;
    machines.cluster.settle().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hole_in_a_file_that_was_synced_is_damage() {
    let machines = with_log_files(3).await;
    edit(&machines.log_files(1)[1], |bytes| bytes[4096..8192].fill(0));
    machines.open(1).await;
    assert!(machines.directory(1).join("damaged").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_that_has_lost_its_first_file_is_set_aside() {
    let mut machines = Machines::launch(1, u64::MAX).await;
    while machines.log_files(1).len() < 2 {
        machines.cluster.replica(1).propose(vec![0; MAX_COMMAND_BYTES].into()).await.unwrap();
    }
    machines.stop(1).await;
    fs::remove_file(&machines.log_files(1)[0]).unwrap();
    machines.open(1).await;
    assert!(machines.directory(1).join("damaged").exists());
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_snapshot_with_no_room_stops_the_node_and_says_why() {
    let machines = Machines::launch(1, 1 << 20).await;
    std::os::unix::fs::symlink("/dev/full", machines.snapshot_file(1).with_extension("draft"))
        .unwrap();
    _ = machines.cluster.replica(1).propose(vec![0; MAX_COMMAND_BYTES].into()).await;
    let fatal = machines.cluster.replica(1).failed().await;
    assert!(fatal.to_string().contains("No space left on device"), "{fatal}");
}

#[tokio::test]
async fn a_directory_in_use_or_of_another_version_is_refused_and_left_alone() {
    let directory = TempDir::new().unwrap();
    let open = Disk::open(directory.path()).await.unwrap();
    assert!(matches!(Disk::open(directory.path()).await, Err(Fatal::InUse(_))));
    drop(open);
    fs::create_dir(directory.path().join("format-2")).unwrap();
    assert!(matches!(Disk::open(directory.path()).await, Err(Fatal::UnknownFormat(_))));
    assert!(!directory.path().join("damaged").exists());
}
