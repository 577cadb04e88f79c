//! A member fails for good, in one of several ways. The others must finish the run without it.
//! It then comes back, and must catch up.

use std::time::Duration;

use rand::Rng;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::host::Ailments;
use crate::network::{Impairment, Link, Place};
use crate::plot::pick;
use crate::world::World;

const SLOW_SYNC: Duration = Duration::from_secs(3);

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    let Some(node) = strike.line_up().into_iter().find(|node| may_fail(world, *node)) else {
        return strike.crash_instead().await;
    };
    let ways = ["off", "off", "off", "killed", "paused", "full", "slow", "deaf", "dumb", "alone"];
    let way = pick(&mut strike.draws, ways);
    tracing::info!("a casualty is {way}");
    let (place, number) = (Place::Node(node), strike.number);
    let reaches_clients: bool = strike.draws.random();
    let cut = |is_cut: &dyn Fn(&Link) -> bool| {
        let places = world.places().filter(|it| !reaches_clients || matches!(it, Place::Node(_)));
        let links = places.clone().flat_map(|from| places.clone().map(move |to| (from, to)));
        let links = links.filter(is_cut).collect();
        world.network.impair(number, Impairment { links, loss: 1.0, delay: Duration::ZERO });
    };
    match way {
        "off" => world.host(node).cut_power(),
        "killed" => world.host(node).kill(),
        "deaf" => cut(&|&(_, to)| to == place),
        "dumb" => cut(&|&(from, _)| from == place),
        "alone" => cut(&|&(from, to)| from == place || to == place),
        _ => {}
    }
    world.host(node).ail(|ailments| ail(way, ailments, true));
    world.add_casualty(node, move |world| {
        world.network.mend(number);
        world.host(node).ail(|ailments| ail(way, ailments, false));
    });
    strike.last(DISTURBANCE, &[node]).await;
}

fn ail(way: &str, ailments: &mut Ailments, begins: bool) {
    let count = match way {
        "off" | "killed" => &mut ailments.outages,
        "paused" => &mut ailments.pauses,
        "full" => &mut ailments.full_disks,
        "slow" if begins => return ailments.sync_delay += SLOW_SYNC,
        "slow" => return ailments.sync_delay -= SLOW_SYNC,
        _ => return,
    };
    *count = if begins { *count + 1 } else { *count - 1 };
}

/// A present member that the others can spare, and not the last founder that clients could call.
fn may_fail(world: &World, node: usize) -> bool {
    let sets = world.member_sets();
    let is_guide =
        |it: &usize| *it != node && *it < world.plot.size() && !world.host(*it).is_casualty;
    let is_casualty = world.host(node).is_casualty;
    !is_casualty
        && sets[0].contains(&node)
        && sets.iter().all(|set| set.iter().any(is_guide))
        && world.can_spare(node)
}
