//! One node's path to its peers drops long packets and passes short ones, in either direction or both.

use std::time::Duration;

use itertools::Itertools;

use super::Strike;
use crate::network::{Link, Place};
use crate::plot::pick;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let node = strike.line_up()[0];
    let (inwards, outwards) = pick(&mut strike.draws, [(true, false), (false, true), (true, true)]);
    let (world, place) = (strike.world, Place::Node(node));
    let is_struck = |&(from, to): &Link| inwards && to == place || outwards && from == place;
    let links = world.places().cartesian_product(world.places()).filter(is_struck);
    world.network.drop_long_packets(strike.number, links.collect());
    strike.impair(&[node], is_struck, 0.0, Duration::ZERO).await;
}
