//! Workers of one coordinator come back with empty or old disks.

use std::collections::BTreeMap;
use std::time::Duration;

use coppice_lab::scenario::FaultKind;
use coppice_testbed::MemoryDisk;
use rand::Rng;

use super::Strike;
use crate::host::{Disks, Host};
use crate::plot::{CHAOS, pick};

/// Half the time this waits until the last loss counts as repaired, to test that it is.
pub(in crate::faults) async fn wipe_worker(mut strike: Strike<'_>) {
    let (world, last_chance) = (strike.world, CHAOS - strike.length);
    if strike.draws.random() {
        let all_are_whole = || world.hosts().all(|host| host.has_everything());
        world.until(|| all_are_whole() || world.now() >= last_chance).await;
    }
    let node = strike.spare_node();
    let seats = strike.workers_of(&[node]);
    world.host(node).note_worker_loss();
    strike.each_worker(&seats, |worker| worker.swap_disk(MemoryDisk::default()));
    strike.keep_workers_down(&seats, &[node]).await;
}

pub(in crate::faults) async fn roll_worker_back(mut strike: Strike<'_>) {
    let world = strike.world;
    let mut backups = BTreeMap::from_iter(world.workers().map(|it| (it.place(), it.disk.backup())));
    let oldest = Duration::from_millis(pick(&mut strike.draws, [300, 3_000, 20_000]));
    let age = strike.draws.random_range(Duration::ZERO..oldest);
    world.sleep(age.min(CHAOS.saturating_sub(world.now() + strike.length))).await;

    let node = strike.spare_node();
    let seats = strike.workers_of(&[node]);
    world.host(node).note_worker_loss();
    strike.each_worker(&seats, |it| it.swap_disk(backups.remove(&it.place()).unwrap_or_default()));
    strike.keep_workers_down(&seats, &[node]).await;
}

/// A coordinator loses its own disks and those of all its workers.
pub(in crate::faults) async fn wipe_site(mut strike: Strike<'_>) {
    let (world, node) = (strike.world, strike.spare_node());
    strike.each(&[node], Host::note_worker_loss);
    world.host(node).swap_disks(Disks::default());
    for mut worker in world.workers_of(node) {
        worker.swap_disk(MemoryDisk::default());
        worker.outages += 1;
    }
    strike.keep_down(FaultKind::Wipe, &[node]).await;
    world.workers_of(node).for_each(|mut worker| worker.outages -= 1);
}
