//! Some nodes' lines, or all, carry less than the load needs. Whatever they send and get then queues.

use std::time::Duration;

use rand::Rng;

use super::Strike;
use crate::network::{Link, Place};
use crate::plot::pick;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = if strike.draws.random() { strike.line_up() } else { strike.victims() };
    let bytes_per_second = pick(&mut strike.draws, [60_000, 200_000, 600_000]);
    let (world, places) = (strike.world, Vec::from_iter(nodes.iter().copied().map(Place::Node)));
    world.network.thin(&places, bytes_per_second, strike.length);
    let is_struck = |(from, to): &Link| places.contains(from) || places.contains(to);
    strike.impair(&nodes, is_struck, 0.0, Duration::ZERO).await;
}
