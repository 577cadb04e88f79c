//! A coordinator is added, replaced or removed, while the other faults go on.

use std::collections::BTreeSet;

use rand::Rng;

use super::strike::DISTURBANCE;
use super::{Strike, churn};
use crate::clients::administrator::Change;
use crate::plot::CHAOS;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let (world, last_chance) = (strike.world, CHAOS - strike.length);
    // A newcomer is catching up, so it counts towards the minority like any other empty node.
    let is_ripe = || !world.is_changing_members() && world.hosts().all(|it| it.is_reliable());
    world.until(|| is_ripe() || world.now() >= last_chance).await;
    let Some(members) = is_ripe().then(|| choose(&mut strike)).flatten() else {
        return strike.crash_instead().await;
    };
    let nodes = Vec::from_iter(members.iter().copied());
    world.change_members(Change { members, has_false_start: strike.draws.random_ratio(1, 4) });
    strike.last(DISTURBANCE, &nodes).await;
}

/// The cluster never gets smaller than it began, so the wrong clocks stay a minority.
fn choose(strike: &mut Strike<'_>) -> Option<BTreeSet<usize>> {
    let present = strike.line_up();
    let mut members = BTreeSet::from_iter(present.iter().copied());
    let newcomer = strike.world.spare();
    members.extend(newcomer);
    if members.len() > strike.world.plot.size()
        && (newcomer.is_none() || strike.draws.random_bool(0.6))
    {
        members.remove(&present[0]);
    } else {
        newcomer?;
    }
    // Only churn and casualties can take away so many founders.
    let world = strike.world;
    let keeps_a_founder = !world.plot.is_wide() || churn::keeps_a_founder(world, &members);
    (keeps_a_founder && world.may_change_to(&members)).then_some(members)
}
