//! The wall clocks of running nodes step together, and step back afterwards. Any number may.

use coppice_lab::scenario::FaultKind;
use rand::Rng;

use super::Strike;
use crate::plot::pick;

const DAY: i64 = 86_400_000;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let nodes = strike.victims();
    let most = pick(&mut strike.draws, [2_000, 60_000, 400 * DAY]);
    let skew = strike.draws.random_range(-most..=most);
    strike.each(&nodes, |host| host.step_clock(skew));
    if strike.draws.random_ratio(1, 4) {
        strike.world.host(nodes[0]).kill();
    }
    strike.last(FaultKind::Skew, &nodes).await;
    strike.each(&nodes, |host| host.step_clock(-skew));
}
