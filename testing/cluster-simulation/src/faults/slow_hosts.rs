//! Slow is not dead: hosts whose syncs are slow for the whole run count as sound, and lose their leader.

use std::time::Duration;

use futures::future::join;
use rand::Rng;

use super::Strike;
use super::strike::DISTURBANCE;
use crate::plot::{CHAOS, pick};

/// Longer than a sound majority may be idle, on the slowest hosts.
const ABSENCE: Duration = Duration::from_secs(26);

pub(super) async fn inflict(mut strike: Strike<'_>) {
    let world = strike.world;
    let nodes = if strike.draws.random() { strike.line_up() } else { strike.victims() };
    let slowness = Duration::from_millis(pick(&mut strike.draws, [300, 700, 1_100, 1_500, 1_500]));
    let (wait, is_killed) =
        (strike.draws.random_range(CHAOS / 6..CHAOS * 2 / 5), strike.draws.random::<bool>());
    strike.each(&nodes, |host| host.ail(|ailments| ailments.slowness = slowness));
    let lose_leader = async {
        world.sleep(wait).await;
        let Some(leader) = world.leader() else { return };
        tracing::info!("slow hosts lose their leader");
        if is_killed {
            world.host(leader).kill();
        }
        world.host(leader).ail(|ailments| ailments.pauses += 1);
        world.sleep(ABSENCE).await;
        world.host(leader).ail(|ailments| ailments.pauses -= 1);
    };
    join(strike.last(DISTURBANCE, &nodes), lose_leader).await;
    strike.each(&nodes, |host| host.ail(|ailments| ailments.slowness = Duration::ZERO));
}
