//! Links are cut in one direction: a node goes deaf, or dumb, or links fail at random.

use rand::Rng;

use super::Strike;
use crate::network::{Link, Place};

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let node = strike.line_up()[0];
    let (place, mut draws) = (Place::Node(node), strike.draws.clone());
    match draws.random_range(0..3) {
        0 => strike.cut(&[node], |&(_, to): &Link| to == place).await,
        1 => strike.cut(&[node], |&(from, _): &Link| from == place).await,
        _ => strike.cut(&[], |_| draws.random_ratio(1, 4)).await,
    }
}
