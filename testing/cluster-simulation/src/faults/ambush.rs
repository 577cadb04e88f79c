//! A fault that waits for one step of a change of members, and strikes just after it.

use std::time::Duration;

use coppice_market::Stage;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::{
    Fault, Strike, casualty, crash, half_disk, one_way, partition, pause, restart, rollback, wipe,
};
use crate::plot::{CHAOS, pick};
use crate::world::World;
use futures::FutureExt;

const FAULTS: [(&str, Fault); 12] = faults![
    casualty, crash, crash, crash, crash, half_disk, one_way, partition, pause, restart, rollback,
    wipe
];
/// More than a run has faults, so that each ambush has a number of its own.
const NUMBERS: usize = 100;

pub(super) async fn lie(change: &Strike<'_>, turn: usize) {
    let Strike { world, record, number, .. } = *change;
    let number = number + turn * NUMBERS;
    let mut draws = world.plot.seed.draws("fault", number as u64);
    let &(name, inflict) = FAULTS.choose(&mut draws).expect("there are kinds");
    let length = Duration::from_millis(pick(&mut draws, [30, 300, 1_500, 6_000, 15_000]));
    let Some(steps) = pick(&mut draws, [None, None, Some(1), Some(2), Some(2), Some(3), Some(3)])
    else {
        return;
    };
    let is_too_late = || world.now() + length >= CHAOS;
    for _ in 0..steps {
        let before = step(world);
        world.until(|| step(world) > before || is_too_late()).await;
    }
    let longest = Duration::from_millis(pick(&mut draws, [20, 150, 600]));
    world.sleep(draws.random_range(Duration::ZERO..longest)).await;
    if !is_too_late() {
        inflict(Strike { world, record, name, number, length, draws }).await;
    }
}

/// How far any replica has got: the latest proposal, and its stage.
fn step(world: &World) -> Option<(u64, u8)> {
    let nodes: Vec<_> = world.hosts().filter_map(|host| host.node()).collect();
    let steps = nodes.iter().map(|node| {
        node.inspect(|market, _| {
            let stage = match market.membership().stage() {
                Some(Stage::Learning) => 0,
                Some(Stage::Joint) => 1,
                None => 2,
            };
            (market.membership().latest().serial, stage)
        })
    });
    steps.max()
}
