//! Random faults under load. `CHAOS_SEEDS=1000..2000` runs other seeds than the usual few.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coppice_consensus::{NodeId, SimulatedDisk};
use futures::FutureExt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use crate::harness::{Cluster, LAN, SECOND, WAN, simulate};

const FAULTS: usize = 60;

struct Chaos {
    cluster: Cluster,
    size: u64,
    chance: ChaCha8Rng,
    backups: BTreeMap<u64, SimulatedDisk>,
    /// Nodes that have lost data and not passed the gate since. Never more than a minority.
    damaged: BTreeSet<u64>,
    /// Whether a machine keeps its memory, and so its watermark, when its process dies.
    stays_up: fn(&mut ChaCha8Rng) -> bool,
}

impl Chaos {
    async fn strike(&mut self) {
        let Self { cluster, size, chance, backups, damaged, stays_up } = self;
        damaged.retain(|id| !cluster.is_open(*id));
        let (id, other) = (chance.random_range(1..=*size), chance.random_range(1..=*size));
        let kill = |cluster: &mut Cluster, chance: &mut _, id| match stays_up(chance) {
            true => cluster.kill_process(id),
            false => cluster.kill(id),
        };
        let most_damaged = cluster.config.old_disks.map_or(*size / 2, u64::from);
        match chance.random_range(0..24) {
            0..3 => kill(cluster, chance, id),
            3 => (1..=*size).for_each(|id| kill(cluster, chance, id)),
            4..8 if damaged.contains(&id) || (damaged.len() as u64) < most_damaged => {
                damaged.insert(id);
                kill(cluster, chance, id);
                match backups.get(&id).filter(|_| chance.random()) {
                    Some(backup) => cluster.roll_back(id, backup),
                    None => cluster.wipe(id),
                }
                cluster.start(id).await;
            }
            8 => _ = backups.insert(id, cluster.disk(id).backup()),
            9 | 10 => cluster.isolate(id),
            11 | 12 => _ = cluster.network.lock().cut.insert((NodeId(id), NodeId(other))),
            13 => {
                cluster.disk(id).set_sync_time(Duration::from_millis(chance.random_range(1..300)))
            }
            14 if cluster.running.contains_key(&id) => _ = cluster.replica(id).hand_over().await,
            15..19 => cluster.heal(),
            _ => self.restart_all().await,
        }
    }

    async fn restart_all(&mut self) {
        for id in 1..=self.size {
            if !self.cluster.running.contains_key(&id) {
                self.cluster.start(id).await;
            }
        }
    }
}

/// Returns what was acknowledged.
async fn endure(
    seed: u64,
    stays_up: fn(&mut ChaCha8Rng) -> bool,
    allows_fewer: bool,
) -> BTreeMap<usize, u64> {
    let mut chance = ChaCha8Rng::seed_from_u64(seed);
    let size = [3, 5][chance.random_range(0..2)] + if allows_fewer { 2 } else { 0 };
    let mut cluster = Cluster::new(size, [LAN, WAN / 5, WAN][chance.random_range(0..3)], seed);
    (cluster.load_every, cluster.config.snapshot_after_bytes) = (Some(SECOND / 10), 10_000);
    cluster.config.old_disks = allows_fewer.then(|| size as u8 / 2 - 1);
    let cluster = cluster.launch().await;
    let mut chaos = Chaos {
        cluster,
        size,
        chance,
        backups: BTreeMap::new(),
        damaged: BTreeSet::new(),
        stays_up,
    };
    for _ in 0..FAULTS {
        chaos.strike().await;
        let longest = [10, 300, 3000][chaos.chance.random_range(0..3)];
        sleep(Duration::from_millis(chaos.chance.random_range(0..longest))).await;
        for node in chaos.cluster.running.values() {
            assert_eq!(node.replica.failed().now_or_never(), None);
        }
    }
    chaos.cluster.heal();
    chaos.restart_all().await;
    chaos.cluster.settle().await;
    chaos.cluster.write(1, 1).await;
    chaos.cluster.record.lock().acknowledged.clone()
}

fn run(seed: u64) -> BTreeMap<usize, u64> {
    println!("seed {seed}");
    simulate(endure(seed, |_| false, false))
}

fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("CHAOS_SEEDS").unwrap_or("0..20".into());
    let (first, end) = seeds.split_once("..").expect("CHAOS_SEEDS is a range");
    first.parse().expect("a number")..end.parse().expect("a number")
}

#[test]
fn nothing_acknowledged_is_lost_and_the_cluster_always_recovers() {
    seeds().map(run).for_each(drop);
}

#[test]
fn nothing_is_lost_when_most_restarts_keep_their_watermarks() {
    for seed in seeds() {
        println!("seed {seed}");
        simulate(endure(seed, |chance| chance.random_ratio(3, 4), false));
    }
}

#[test]
fn nothing_is_lost_with_as_many_old_disks_as_were_allowed_for() {
    for seed in seeds() {
        println!("seed {seed}");
        simulate(endure(seed, |chance| chance.random_ratio(1, 4), true));
    }
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(7), run(7));
}
