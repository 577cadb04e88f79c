//! Moments that last milliseconds, and that a fault drawn at random would nearly always miss.

use std::time::Duration;

use coppice_lab::cast::Draws;
use rand::Rng;

use crate::world::World;

/// Waits for one such moment, or for none, until `latest`.
pub(super) async fn wait(world: &World, latest: Duration, draws: &mut Draws) {
    let has_come: &mut dyn FnMut() -> bool = match draws.random_range(0..8) {
        0 => &mut on_change(|| world.leader()),
        1 => &mut on_change(|| latest_term(world)),
        2 => &mut on_change(|| world.hosts().filter(|host| host.node().is_some()).count()),
        3 => &mut on_change(|| world.hosts().filter(|host| host.is_sound()).count()),
        4 => {
            &mut || world.hosts().any(|host| host.disks.storage.with(|it| it.has_unsynced_blobs()))
        }
        _ => return,
    };
    let latest = latest.min(world.now() + Duration::from_secs(5));
    world.until(|| has_come() || world.now() >= latest).await;
    world.sleep(world.plot.tick * draws.random_range(0..4)).await;
}

fn latest_term(world: &World) -> Option<u64> {
    world.hosts().filter_map(|host| Some(host.node()?.status().term)).max()
}

fn on_change<T: PartialEq>(read: impl Fn() -> T) -> impl FnMut() -> bool {
    let before = read();
    move || read() != before
}
