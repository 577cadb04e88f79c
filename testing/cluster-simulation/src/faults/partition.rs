//! The network splits in two. Each site of clients takes a side or reaches both, and sometimes one
//! node reaches both as well.

use std::collections::BTreeMap;

use rand::Rng;

use super::Strike;
use crate::network::{Link, Place};
use crate::plot::pick;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.line_up();
    let Strike { world, draws, .. } = &mut strike;
    let apart =
        &nodes[..draws.random_range(1..=world.plot.largest_minority().clamp(1, nodes.len()))];
    let bridge = nodes.last().filter(|_| draws.random_ratio(1, 4));
    let side_of = |place| match place {
        Place::Node(node) if bridge == Some(&node) => None,
        Place::Node(node) => Some((place, apart.contains(&node))),
        Place::Worker(..) => None,
        Place::Site(_) => Some((place, pick(draws, [Some(true), Some(false), None])?)),
    };
    let sides: BTreeMap<_, _> = world.places().filter_map(side_of).collect();
    let crosses =
        |(from, to): &Link| sides.get(from).zip(sides.get(to)).is_some_and(|(a, b)| a != b);
    strike.cut(apart, crosses).await;
}
