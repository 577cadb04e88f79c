//! A node restarts with a wrong clock, and keeps it until it next restarts after the fault.

use coppice_lab::scenario::FaultKind;
use rand::Rng;

use super::Strike;
use crate::plot::pick;

const DAY: i64 = 86_400_000;

pub(super) async fn inflict(mut strike: Strike<'_>) {
    // A reading of a wrong clock outlives the fault, so it is always the same minority.
    let node = strike.draws.random_range(0..strike.world.plot.largest_minority());
    let most = pick(&mut strike.draws, [2_000, 60_000, 400 * DAY]);
    let skew = strike.draws.random_range(-most..=most);
    strike.world.host(node).kill();
    strike.world.host(node).ail(|ailments| ailments.skew += skew);
    strike.last(FaultKind::Skew, &[node]).await;
    strike.world.host(node).ail(|ailments| ailments.skew -= skew);
}
