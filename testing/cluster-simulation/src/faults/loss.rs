//! Some nodes' links lose packets, hold them up and so reorder them.

use std::time::Duration;

use super::Strike;
use crate::network::{Link, Place};
use crate::plot::pick;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let loss = pick(&mut strike.draws, [0.0, 0.05, 0.2, 0.5]);
    let delay = Duration::from_millis(pick(&mut strike.draws, [20, 200, 1_500]));
    let is_struck = |place| matches!(place, Place::Node(node) if nodes.contains(&node));
    strike.impair(&nodes, |&(from, to): &Link| is_struck(from) || is_struck(to), loss, delay).await;
}
