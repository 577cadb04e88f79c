//! Up to two members come and two go at once, as soon as the last change is complete. Those that it
//! removed may still be running, and a minority may be dead or repairing.

use std::collections::BTreeSet;

use futures::future::{join, join_all};
use rand::Rng;

use super::strike::DISTURBANCE;
use super::{Strike, ambush};
use crate::clients::administrator::Change;
use crate::plot::{CHAOS, pick};
use crate::world::World;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let (world, last_chance) = (strike.world, CHAOS - strike.length);
    let is_ripe = || world.member_sets().len() == 1;
    world.until(|| is_ripe() || world.now() >= last_chance).await;
    let Some(members) = (0..8).filter(|_| is_ripe()).find_map(|_| choose(&mut strike)) else {
        return strike.crash_instead().await;
    };
    let nodes = Vec::from_iter(members.iter().copied());
    world.change_members(Change { members, has_false_start: strike.draws.random_ratio(1, 8) });
    let ambushes = (1..=3).filter(|_| world.plot.wide.ambushes).map(|it| ambush::lie(&strike, it));
    join(strike.last(DISTURBANCE, &nodes), join_all(ambushes)).await;
}

pub(super) fn choose(strike: &mut Strike<'_>) -> Option<BTreeSet<usize>> {
    let world = strike.world;
    let present = world.member_sets().remove(0);
    let mut leavers = strike.line_up();
    leavers.retain(|node| present.contains(node));
    if strike.draws.random() {
        leavers.sort_by_key(|node| !world.host(*node).is_casualty);
    }
    let [coming, going] = [(); 2].map(|()| pick(&mut strike.draws, [0, 1, 1, 2]));
    let stayers = leavers.into_iter().skip(going);
    let members: BTreeSet<_> = stayers.chain(world.spares().into_iter().take(coming)).collect();
    let stay = members.iter().filter(|it| present.contains(it) && world.host(**it).is_reliable());
    let is_safe = 2 * stay.count() > members.len() || present.len() < 3;
    (members != present
        && is_safe
        && keeps_a_founder(world, &members)
        && world.may_change_to(&members))
    .then_some(members)
}

/// A sound founder stays, since the founders' addresses are all that a new client knows.
pub(super) fn keeps_a_founder(world: &World, members: &BTreeSet<usize>) -> bool {
    members.iter().any(|it| *it < world.plot.size() && world.host(*it).is_reliable())
}
