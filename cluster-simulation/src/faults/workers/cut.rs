//! Workers are cut off from their coordinators or from clients, in one direction or in both.

use super::Strike;
use crate::network::{Link, Place};
use crate::plot::pick;

/// Clients go on reaching them.
pub(in crate::faults) async fn cut_worker_link(strike: Strike<'_>) {
    cut_from(strike, |place| matches!(place, Place::Node(_))).await;
}

/// They stay in the directory, since their coordinators go on hearing from them.
pub(in crate::faults) async fn cut_worker_port(strike: Strike<'_>) {
    cut_from(strike, |place| matches!(place, Place::Site(_))).await;
}

async fn cut_from(mut strike: Strike<'_>, is_far: fn(Place) -> bool) {
    let nodes = strike.victims();
    let seats = strike.workers_of(&nodes);
    let is_struck = |it| seats.iter().any(|&(node, index)| it == Place::Worker(node, index));
    let (outwards, inwards) =
        pick(&mut strike.draws, [(true, true), (true, true), (true, false), (false, true)]);
    let is_cut = |&(from, to): &Link| {
        (outwards && is_struck(from) && is_far(to)) || (inwards && is_far(from) && is_struck(to))
    };
    strike.cut(&nodes, is_cut).await;
}
